# One blocked file kept a coordinator from starting

- **Found by.** A model that tested hangs independently.
- **Symptom.** The node opened no port and logged nothing.
- **Cause.** The start waited for every table's first refresh without a limit, before the first log line.
- **Fix.** The node logs its start, and every 5 s the tables that it waits for. After 15 s in which no read has ended, it starts without them. Their queries fail with 72000 until their refresh ends. A fixed deadline was rejected, because a large healthy table would then fail after each restart.
- **Cost.** None for healthy tables.
- **Test.** `regression/hangs/blocked_file_prevents_start.py`.
