# Blocked files of one table expired all tables

- **Found by.** A model that tested hangs independently.
- **Symptom.** With as many leased files as cores, no table was refreshed any more.
- **Cause.** Footers are read on virtual threads, and a blocked `open` keeps its carrier.
- **Fix.** A virtual thread runs every call that can block, on a leased file or a network file system, on a platform thread.
- **Cost.** One thread switch for each such call. Listings [followed later](blocked-listings-take-all-carriers.md).
- **Test.** `regression/hangs/blocked_files_stop_all_refreshes.py`.
