# The shared configuration was read from S3 under a monitor

- **Found by.** The tests' check for blocking calls under a lock.
- **Symptom.** Only that report. No other thread waited for the monitor.
- **Cause.** `S3Source` was synchronized, although each part has one thread.
- **Fix.** It is confined to that thread, and has no lock.
- **Cost.** None.
- **Test.** `regression/connections/shared_config_reaches_all_nodes.py`, which fails without the fix.
