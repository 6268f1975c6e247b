# A switched link gave a file another version's bytes

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** After a table's link was switched quickly between two versions, queries kept failing with 58P01 for an unchanged file.
- **Cause.** A file was opened, and then the status of its path was read, which by then led to the other version.
- **Fix.** The status is [that of the descriptor](exchanged-directories-mix-versions.md).
- **Cost.** One more `open` for each opened file. Not timed.
- **Test.** `regression/errors/switched_link_misidentifies_file.py`.
