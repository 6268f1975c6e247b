# A cold query on a worker without peers tried all of them in turn

- **Found by.** A model that tested hangs independently.
- **Symptom.** Among 32 workers, a light query had no result after 45 s.
- **Cause.** Each chunk waited 8 s for each of two peers, and the scan never gave up on all.
- **Fix.** The [deadline of a scan's request](scan-waits-for-blocked-decoder.md) covers both peers, and ends the scan's use of all.
- **Cost.** As there.
- **Test.** `regression/hangs/cold_query_on_cut_worker_tries_all_peers.py`.
