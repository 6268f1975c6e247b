# The bounds in a deleted file's footer stayed in memory

- **Found by.** A model that tested the erasure fixes independently.
- **Symptom.** 35 s after a file of one row was deleted, the worker and the coordinator both had its email address in their live heaps.
- **Cause.** `FooterCache` evicted only by size, and a footer has the minimum and maximum of every column.
- **Fix.** A cached footer knows a part of its file, and leaves with that part on both kinds of node. One without a part leaves at every deletion.
- **Cost.** The footers of delete files are read again after a deletion.
- **Test.** `regression/lost_changes/deleted_values_stay_in_cached_footers.py`.
