# Concurrent scans of a long value ended the worker

- **Found by.** A model that tested the system independently.
- **Symptom.** 60 concurrent scans of a table with one string of 10 MB gave an `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** A scan reserved its buffers by the mean length of a value. Each instance that waited for a long step held an unreserved copy.
- **Fix.** The string vectors of `ColumnDecoder` reserve before they grow beyond that estimate, and `Driver` reserves a part before it waits.
- **Cost.** A scan reserves its longest batch of strings until it ends, in addition to what its consumer reserves. The time was not measured.
- **Test.** `regression/crashes/scans_of_long_value_exhaust_worker_heap.py`.
