# One unreadable table kept the deleted rows of all others

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `broken_table_blocks_erasure_of_others.py`.
- **Symptom.** Beside an Iceberg table without its manifest list, a restarted worker kept all 140,000 values of a table that was dropped while it was down.
- **Cause.** One flag told whether the parts of the whole catalog were known, and a worker deleted nothing without it.
- **Fix.** The complete hint always lists the known parts, and names the tables that may have others. A stored group has a record with its table. A worker gets the hint again when one of those tables recovers or leaves.
- **Also fixed.** A sweep considered only the parts that were in memory at the first of several joins, so a part that came and left between two stayed. A stored group whose list of parts is lost is deleted at the start, since no deletion would find it.
- **Cost.** The hint has a new field, and each stored group one more record.
- **Test.** `regression/lost_changes/deleted_rows_stay_on_disk.py`, `CacheAgentTest` and `DiskTierTest`.
