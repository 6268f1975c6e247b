# The verification of bounds read about one S3 file a second

- **Found by.** A model that tested the clients and tables independently.
- **Symptom.** In 1,000 files of 20 rows behind 20 ms of latency, a wrong time bound still hid a row after 90 s, in which 70 files were read. The README stated [that bug](tenant-and-time-bounds-are-not-verified.md) only for over 2 million rows.
- **Cause.** Each background read was followed by a pause of 15 times its duration, which was mostly latency.
- **Fix.** The pause is 15 times the thread's CPU time. The finder's script now passes within its 90 s. The README also names the 128 files that a refresh waits for.
- **Cost.** The pass sends its requests sooner, still one at a time, and no longer slows down as much on busy cores.
- **Limit.** A wrong bound in a later file still hides rows until the pass has reached it.
- **Test.** `regression/wrong_answers/latency_delays_verification.py`.
