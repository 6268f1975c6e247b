# A switched link gave a file another version's bytes

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** After a table's link was switched quickly between two versions, queries kept failing with 58P01 for an unchanged file.
- **Cause.** A file was opened, and then the status of its path was read, which by then led to the other version.
- **Fix.** Links are resolved once, and the inode must be the same before and after opening. Java cannot read the status of a descriptor, so two renames of directories within one `open` would still escape.
- **Cost.** A `realpath` and a status read for each opened file. Not timed.
- **Test.** `regression/errors/switched_link_misidentifies_file.py`.
