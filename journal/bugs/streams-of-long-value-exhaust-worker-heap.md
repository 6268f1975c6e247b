# Concurrent scans of a value of 40 MB ended a worker (open)

- **Found by.** A model that looked for crashes independently.
- **Symptom.** Six clients with a timeout of 3 s ended a worker of 256 MB on an I/O thread, after 4 to 12 rounds. One run of 15 rounds passed.
- **Cause.** Not established. A closed `RowGroupStream` released its budget but kept its readers, and so their dictionary pages.
- **Attempt.** It now drops them. Two runs of 100 s then had no crash, which does not prove the cause: no heap dump was taken.
- **Cost.** None.
- **Test.** `regression/crashes/streams_of_long_value_exhaust_worker_heap.py`, an expected failure with a race.
