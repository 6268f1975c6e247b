# A Parquet stream took the memory that a spill needed

- **Found by.** The [soak](../memory-under-load.md#soak), as exports that failed with 53200.
- **Symptom.** Under `--max-query-memory 16MB`, 2 of 19 sorts of uncached rows failed, and 3 were retried.
- **Cause.** The sort held three quarters of the limit, and a stream reserved the rest. The spill then had no buffer.
- **Fix.** A stream leaves the last eighth of the limit free if its query can spill that much, and waits for the spill. After 10 s it takes that memory, because a spill can wait for a client. All 83 sorts under 14 and 16 MB then succeeded in their first attempt.
- **Cost.** Such a stream decodes its current pages again. A scan that no spill helps fails after 20 s instead of 2 s. Speed was not measured.
- **Test.** `StreamGateTest.leavesRoomForASlowSpillOfItsQuery`; `usesTheRoomOfASpillThatDoesNotRun` covers the bound.
