# One refused table kept all deleted rows on a returning worker's disk

- **Found by.** A model that tested the system independently.
- **Symptom.** Beside a Delta Lake table, the values of a dropped table were still in the disk tier 75 s after the worker's restart.
- **Cause.** A coordinator sent no list of live parts while any table had a failure, and never sent one later. An empty list, as after dropping the last table, also deleted nothing.
- **Fix.** Only a failure that may pass, such as an outage of the store, holds the list back, and the workers get it once that has ended.
- **Cost.** A table that is refused from a coordinator's start loses its cached data on joining workers.
- **Test.** `regression/lost_changes/deleted_rows_stay_on_disk.py`.
