# One arbitrator instead of shares

## Problem

The pool could not take memory back from an attempt. It predicted which queries were light and kept shares for them: two budgets of minimums, three headrooms, a light share, a budget for held-back results, limits on idle attempts, and a sixteenth for dictionaries.
Each share could fill, and each fix added one. Five bugs with idle cursors were open, and their files each conclude that a further share would only need more cursors.

## Design

[docs/memory.md](../docs/memory.md) has the invariants. `MemoryPool` is the ledger, `MemoryArbitrator` orders the requests, `MemoryRevoker` chooses victims, and `UsageSnapshot` is what both decide on.

| Question | Choice | Rejected |
|---|---|---|
| Operators reserve inside a step and cannot wait | The step takes from a reserve, and the driver then stops the attempt's sources until the arbitrator continues it. Operators above a source can still spill | An allowance before each step: nobody knows a step's size, and it would cost a request for each batch |
| Who preempts | The worker asks the coordinator, which queues the attempt again or spools it. The worker aborts it only after 2 s | The worker alone: rows may leave while its decision is in flight, and a harmless restart becomes an error |
| Priority | Cost classes, with light queries above them | The scheduler's eight levels: each new query would outrank, and preempt, light ones that have used 2 ms |
| Unknown statements | Light for 3 s of wall time | CPU time alone: 60 heavy joins on one thread need 32 s to use 0.54 s each |
| Cycles among workers | Wound-wait by the query's start time | Priority or tenant usage: workers disagree about both |
| Dictionaries | A pin on the cache's copy. Arrays that a growing dictionary has replaced stay reserved until their last pin | A second reservation, which was the bug |

The rejected options were reasoned about, not built.

## What the simulator found

`MemoryArbitrationTest` runs 20 to 40 cursors and endless joins in pools of 32 MB, and then three light joins of 3 to 5 MB. Latencies are virtual, of 200 seeds.

| Version | Finding |
|---|---|
| First | Cursors were aborted although the spool had room: they needed memory to finish, and waited behind the request that waited for them. A spooling attempt now goes first, and may preempt attempts that can restart unnoticed |
| | A cursor failed with 53200, because 27 attempts that had started together each took one step from the reserve. Attempts that can restart now leave half of it |
| | A light query waited for spools of cursors that needed seconds of CPU time. After 0.4 s it now preempts other attempts as well |
| Then | Light queries: median 11 ms, 95th percentile 1.2 s, worst 16 s. The slow ones had not waited for memory. They had spilled, because many attempts made the fair share small. That took them from 10 to over 134 ms of CPU time, and so to the background threads |
| Light queries spill only above an eighth of the pool | Median 16 ms, 95th percentile 0.4 s, worst 11 s and then 4.3 s. The worst are first executions that exceed that eighth |
| | A last retry with a minimum of 45% counted as light, and aborted cursors. It no longer does |
