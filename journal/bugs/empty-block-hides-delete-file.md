# An empty Avro block hid the rest of a delete manifest

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** Deleted rows returned if a block of 0 objects preceded the entry of their delete file. No writer is known to emit such a block.
- **Cause.** Avro's reader takes an empty block for the end of the file.
- **Fix.** A manifest or manifest list that has entries after an empty block is refused with 58030. Skipping the block would lose entries if its count is damaged. Empty blocks at the end are accepted.
- **Cost.** Such a file is valid Avro, but its table is unreadable.
- **Test.** `regression/wrong_answers/empty_block_hides_delete_file.py`.
