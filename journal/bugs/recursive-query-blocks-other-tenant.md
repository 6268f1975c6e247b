# A recursive query kept another tenant's light query queued

- **Found by.** A model that tested hangs independently.
- **Symptom.** The light query had no reply until its `statement_timeout`.
- **Cause.** The oldest attempt is never preempted, and its rows could not spill. The raised minimum of the light retry waited for its end.
- **Fix.** A light or short request that only the end of a heavier oldest attempt could satisfy has a deadline. A minimum is reduced to 1 MB after 4 s, and a read fails after 10 s.
- **Cost.** The light query gets 53200 instead of a late result. The rows of a recursive query still do not spill.
- **Test.** `regression/hangs/recursive_query_blocks_other_tenant.py`; `MemoryArbitratorTest.lightRetryStartsWithLessThanAMinimumThatTheOldestAttemptHolds`.
