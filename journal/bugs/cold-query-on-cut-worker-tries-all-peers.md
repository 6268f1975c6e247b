# A cold query on a worker without peers tried all of them in turn

- **Found by.** A model that tested hangs independently.
- **Symptom.** Among 32 workers, a light query had no result after 45 s.
- **Cause.** Each chunk waited 8 s for each of two peers, and the scan never gave up on all.
- **Fix.** A scan that has waited over 5 s for a request that ends without an extract uses no peer any more. The [deadline of 15 s](scan-waits-for-blocked-decoder.md) alone did not fix it.
- **Cost.** As there.
- **Test.** `regression/hangs/cold_query_on_cut_worker_tries_all_peers.py`.
