# A compaction of the disk log failed an export of another table

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `compacted_disk_log_fails_export.py`.
- **Symptom.** A cursor over a wide table failed with 53200 after 400,000 of 800,000 rows, once a file of another table was deleted.
- **Cause.** The scan took its moved records for lost ones, and its repair loaded all columns of the segment at once.
- **Fix.** A failed read looks its records up again. A repair loads only the columns that are still missing, and the scan reads the others from disk.
- **Not covered.** Lost columns of one segment that exceed the pool were [fixed later](repair-of-wide-segment-exceeds-pool.md).
- **Cost.** One more lookup after a failed read; not measured.
- **Test.** `StoredReadTest.loadsOnlyLostColumnsIfRecordsMoveWithinASegment`.
