# After a compaction, an Iceberg upsert showed its new rows but not its deletes

- **Found by.** A model that tested the system independently.
- **Symptom.** For three refreshes a key had both its old and its new row.
- **Cause.** `CompactionDelay` serves the inputs of a compaction beside later files, and relied on `operation=append` to mean that a later commit has no deletes. Readers need not depend on that label, and a writer may get it wrong.
- **Fix.** The inputs serve only while the current snapshot has each file of the compacted one, with the same delete files.
- **Cost.** One comparison of the two lists of files in each such refresh.
- **Test.** `regression/wrong_answers/deletes_after_compaction_are_ignored.py`.
