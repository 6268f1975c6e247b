# A scan that never got an I/O thread had no timeout

- **Found by.** A model that tested hangs independently.
- **Symptom.** Cold queries of every table hung beside one blocked file.
- **Cause.** A scan joined the `StallMonitor` only when its first task ran.
- **Fix.** It joins when the task is queued. [Detached operations](blocked-reads-hang-spill.md) also give it a thread. A task whose condition fails is now resumed too.
- **Cost.** None.
- **Test.** `regression/hangs/queued_scan_is_not_monitored.py`.
