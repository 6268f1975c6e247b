# Equal latency to all workers failed long queries

- **Found by.** A model that tested the rules on pausing workers independently. No release had this bug.
- **Symptom.** With a constant round trip of 350 ms, a query of 60 s moved between two workers every 17 s, and then failed with 08006.
- **Cause.** Only consecutive long round trips add up, and an idle worker was probed once a second. So the busy worker was always the intermittent one.
- **Fix.** A probe follows a long round trip at once. Equally delayed workers then get the same verdict, and none is avoided.
- **Cost.** Up to three probes a second for a delayed idle worker. A query can start again once, in the second in which only some workers have the verdict.
- **Test.** `MembershipTest.judgesBusyAndIdleWorkersAlikeUnderUniformLatency`. The finder's script takes over a minute, and is not in CI.
