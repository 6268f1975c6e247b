# A spill waited for I/O threads that blocked reads held

- **Found by.** A model that tested hangs independently.
- **Symptom.** A sort that read no table had no reply.
- **Cause.** The I/O pool had a fixed number of threads, whatever they waited for.
- **Fix.** While operations are queued, a watchdog detaches each one that has waited for a second without using CPU time. A new thread takes its place.
- **Cost.** Up to 512 further threads. Loads that wait over a second for peers or S3 now overlap with more other work; not measured.
- **Test.** `regression/hangs/blocked_reads_hang_spill.py`; `ThreadPoolIoExecutorTest.runsBackgroundOperationsBehindThoseThatStayBlocked`.
