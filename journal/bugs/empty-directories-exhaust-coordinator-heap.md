# Empty directories ended a coordinator at every start

- **Found by.** A model that tested the system independently. The finder's script is `empty_directories_exhaust_coordinator_heap.py`.
- **Symptom.** A table of 550 files in 200,000 directories exhausted the heap at `--memory 64MB`.
- **Cause.** A pass and a watch keep a status, a path and map entries for each directory, and only files were reserved.
- **Fix.** Both report that memory before it grows. It is reserved until the listing ends, and a table that does not fit fails with 53200.
- **Rejected.** Counting it as pinned memory would more than halve the number of files that a table with a directory for each can have.
- **Cost.** One reservation for each 16 kB. The 448 bytes for a directory are an estimate from the objects' fields.
- **Test.** `SchemaMemoryTest.refusesDirectoriesThatDoNotFitUntilTheyLeave`.
