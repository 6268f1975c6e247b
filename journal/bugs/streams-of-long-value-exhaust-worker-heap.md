# Concurrent scans of a value of 40 MB ended a worker

- **Found by.** A model that looked for crashes independently.
- **Symptom.** Six clients with a timeout of 3 s ended a worker of 256 MB on an I/O thread, after 4 to 12 rounds. One run of 15 rounds passed.
- **Cause.** An idle foreground thread of `ThreadPoolIoExecutor` kept a list of queued requests in a local variable. Another thread had long run one of them, a step of a stream that was closed since.
  The closed `RowGroupStream` had released its budget but kept its readers. A heap dump at the crash showed that path to two arrays of 40 MB, beside 104 MB of the running stream.
- **Fix.** A closed stream drops its readers, and a waiting thread refers to no request. The first change came before the cause was known. Without it, the script crashed in its 10th round, which gave the dump. With both changes, three runs of 12 rounds passed.
- **Cost.** None.
- **Test.** `ThreadPoolIoExecutorTest.idleForegroundThreadRetainsNoFinishedOperation`, which fails without the second change, and `regression/crashes/streams_of_long_value_exhaust_worker_heap.py`.
