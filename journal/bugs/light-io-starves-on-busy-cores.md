# Light queries' reads starved on busy cores

- **Found by.** The [soak](../memory-under-load.md#soak), as requests without progress for 30 to 45 s.
- **Symptom.** On five otherwise idle cores, 40 faults gave 52 such requests. Light queries of 40 ms of CPU time took up to 27 s, and so occupied all 16 clients. One used its 13 attempts on changing files and failed with 58P01.
- **Cause.** They waited in the I/O queue, one for 24.6 of its 25.6 s. Both I/O threads of that worker were always in an operation, but together got as little as 13% of a core. They have nice 10, while the compilers of restarted nodes, the collector and the loads of arrivals saturated the cores at normal priority.
- **Fix.** As many threads of normal priority take the operations of light queries while one of those has waited for 100 ms. A light query's operations keep level 4 when a cold JVM raises its CPU time.
- **Cost.** One more thread for each I/O thread. While the I/O queue is that long, cold light queries compete for the cores with cached ones. That was not measured.
- **Open.** In a soak of 20 faults the light p99 fell from 13 to 7 s, but a later one of 40 faults was [worse than before](../memory-under-load.md#soak).
- **Test.** `ThreadPoolIoExecutorTest.runsOperationsOfLightQueriesWhileTheOrdinaryThreadsMakeNoProgress`.
