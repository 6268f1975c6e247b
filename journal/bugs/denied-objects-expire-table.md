# One tenant's unreadable objects expired the table for all

- **Symptom.** An object that answered 403 arrived in one partition every 5 s. Other tenants saw no new file, and got 72000 after 35 s.
- **Cause.** A refresh failed while any file's first read error was younger than 10 s, so each arrival restarted the period. With a short `--max-staleness`, one error sufficed.
- **Fix.** The period starts at the oldest error that would fail further queries. An error with the partition values and bounds of a published defect starts none.
  The refresh builds a partial state, which replaces the previous one if that would expire.
- **Rejected.** Treating 403 as permanent leaves 500, timeouts and local errors as they were, and a new grant takes seconds to propagate. Publishing every error at once fails all queries of an unpartitioned table for one lost reply.
- **Limit.** A footer read that gets no reply still prolongs each refresh of its table, by up to 25 s for every 96 such files.
- **Test.** `DirectoryTableTest.publishesFilesWhileUnreadableOnesKeepArriving`.
