# After one slow read, I/O threads had the lowest CPU priority

- **Found by.** A model that tested the fixes of blocked reads independently.
- **Symptom.** They stayed at nice 19 instead of 10. No release had this.
- **Cause.** A [detached operation](blocked-reads-hang-spill.md) started its replacement, which inherited its priority and lowered it again.
- **Fix.** Such a thread keeps the inherited priority.
- **Cost.** None.
- **Test.** `regression/operation/replaced_io_threads_keep_lowest_priority.py`.
