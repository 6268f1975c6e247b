# Cold queries waited for a lock that the disk fill held

- **Found by.** A model that tested hangs independently.
- **Symptom.** Beside a pausing worker, dozens of light queries had no result after 35 s.
- **Cause.** The fill held `FileGroup.directoryLock` while it waited for background extracts.
- **Fix.** Queries and background loads each have their own `ExclusiveRead`, so no query waits for the fill.
- **Cost.** A group's tenant column may be read twice.
- **Test.** `regression/hangs/fill_holds_directory_lock_against_queries.py`.
