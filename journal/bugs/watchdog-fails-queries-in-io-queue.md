# The progress watchdog failed queries that queued for an I/O thread

- **Found by.** A model that tested [the watchdog](waits-add-up-across-attempts.md) independently. No release had this.
- **Symptom.** After one of two workers was killed, 90 of 250 cold queries on slow S3 failed with 08006, although the other worker answered several a second.
- **Cause.** Only the queue of the compute threads counted as progress.
- **Fix.** A scan's task that waits for an I/O thread or for memory counts too, while its worker keeps reading and has no stalled read. A queue that does not advance is still a wait.
- **Cost.** A query in a long queue that advances is not moved to another worker.
- **Test.** `regression/errors/watchdog_fails_queries_in_io_queue.py`.
