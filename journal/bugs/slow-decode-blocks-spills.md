# An unanswered read of S3 stopped the spills of other tables

- **Found by.** A model that tested hangs independently.
- **Symptom.** A query of 1.3 s had no result after 40 s.
- **Cause.** A chunk's expiry timer waited for the monitor that its decoder held during the read, in the only I/O slot for long work.
- **Fix.** The timer only tries the lock, since a chunk that is being read is not idle.
- **Cost.** None.
- **Test.** `regression/hangs/slow_decode_blocks_spills.py`.
