# A cold scan waited without limit for a worker with a blocked read

- **Found by.** A model that tested hangs independently.
- **Symptom.** Queries had no reply while files arrived in other tables.
- **Cause.** Each extract of an arriving file renewed the timeout of all requests to that worker.
- **Fix.** Those extracts renew nothing, and a scan's request has a deadline of 15 s that no reply renews. After it, the scan reads all its remaining chunks itself. A request that fails with an unexpected exception now gets a reply.
- **Cost.** On an overloaded cold cluster, such a scan decodes chunks that another worker decodes too; not measured.
- **Test.** `regression/hangs/scan_waits_for_blocked_decoder.py`.
