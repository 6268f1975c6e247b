# Heavy joins left no memory for a light query's scan

- **Found by.** Repeated runs of `large_light_result_waits_behind_heavy.py`, of which 7 in 18 failed on busy cores.
- **Symptom.** Beside 60 heavy joins, a light query of 50 ms reached its timeout of 8 s.
- **Cause.** The joins were all admitted before any had grown. Their required buffers, and the cache entries that they were reading, then took up to 99% of the pool and evicted the light query's columns. It was admitted in the headroom, but its scan was refused. Its retry had a larger minimum, and queued behind the joins.
- **Fix.** While others hold 80% of the pool, a large attempt that is not predicted to be light leaves a sixteenth free, at most 64 MB. An attempt that has sent a chunk, or has waited 0.5 s for its consumer, is exempt, because it may not be retried. All of 48 runs then passed, with no query above 1 s.
- **Failed attempt.** Counting only the bytes of queries left 2 failures in 24 runs, because cache entries in use cannot be evicted.
- **Cost.** In such a pool, heavy attempts fail and are retried that much earlier. Speed was not measured.
- **Open.** A light query that needs more than that share, or whose statement has never completed, can still wait behind such a burst.
- **Test.** That script, and `MemoryPoolTest.leavesTheLightShareBesideOtherQueriesAndCacheEntriesInUse`.
