# Deleted rows stayed in cached states, join tables and mappings

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** 45 s after a file's deletion, a dump of the worker's live objects still had all its names and addresses.
- **Cause.** Only memory pressure evicted an entry of `StateCache`. The keys name erased segments and dictionaries, so nothing replaced them either.
- **Fix.** An entry knows its file parts: those of the segments in its key, and those of its joined tables. It leaves with any of them. A join table or a mapping that has a whole dictionary leaves at the end of each pass that has not verified that dictionary, and when a sealed one leaves memory. A query that was running then adds none.
- **Cost.** Each deletion visits all entries once. A join table whose dictionary is not shared is built again after a pass, so at most every 5 minutes.
- **Test.** `regression/lost_changes/deleted_rows_stay_in_cached_results.py` and `StateCacheTest`.
