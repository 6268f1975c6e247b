# Replacing a file by a rename fails a streaming result

**Found by** the model that listed the known bugs of ab44bb69.

**Symptom.** The manual of 05161f3 says that replacing a file by a rename fails no query. A cursor that has returned rows fails with 58P01 if a file that it has yet to read is replaced.
The promise never held: the test fails in the same way on 05161f3 itself.

**Cause.** The rename destroys the version that the query planned to read. Rows of the new version would give a result that no state of the table has.

**Open.** The changelog has the upgrade step. None of these was built:

| Option | Why it does not keep the promise |
|---|---|
| Open all files before the first row leaves | A scan can have more files than a process has descriptors, and one stalled file would block scans that do not need it. Another NFS client's rename makes the descriptor stale, and a retry on another worker has none. |
| Hard links or copies of the old versions | Sluice never writes to a table, a link needs the same file system, and a copy needs the table's size in space before the first row. |
| Resume on the new snapshot | Right only if the new result begins with the delivered rows. An unordered result need not, even with the same files, and a changed row makes it impossible. |

**Test.** `regression/errors/renamed_file_fails_streaming_result.py`, which is expected to fail.
