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

Before the arbitrator, the property fails at its first seed. On real nodes without spool space, each request waited 2 s again for cursors that had long failed to spool, and a light query behind a queue of such requests timed out. Those are now aborted after 0.2 s.

Spooling also whenever all queries hold 80% of the pool was tried and dropped: in `AdmissionTest`, 50 light queries on a worker that services fill to 87% then took over 2 s. The cause was not found.

## Load from 32 to 4,000 clients

One worker of 987 MB and its coordinator on two cores, 112 million dashboard rows (three times the memory), reuse off. Six such clusters ran side by side on an otherwise idle machine, with 10 to 30 s for each phase.
Cells have light queries a second in two runs with filled disk tiers, and the mean memory of queries in the second. The first phase still includes compilation, so it understates the peak.

| Admission | 32 clients | 512 | 4,000 | 4,000 while the disk tier fills, one run |
|---|---|---|---|---|
| A quarter for each priority; small light minimums exempt | 542, 652 | 680, 872 | 669, 769; 93 MB | No report within 60 s; 487 MB |
| A tenth | 496, 626 | 626, 870 | 676, 769; 96 MB | No report; 489 MB |
| A tenth, no exemption | 542, 591 | 639, 840 | 639, 685; 74 MB | 101; 88 MB |
| 4%, no exemption, a quarter of the state in the minimum | 520, 600 | 639, 800 | 645, 727; 38 MB | 66; 37 MB |
| The first, with a tenth of the state in the minimum | 509, 676 | 686, 836 | 709, 767; 60 MB | No report; 202 MB |
| The first, with 8 slots for a tenant instead of 28 | 550, 699 | 676, 762 | 691, 722; 42 MB | 56; 73 MB |

With filled disks no attempt was revoked, and no variant collapsed. The guess that light attempts with small minimums end too soon to add up was wrong for cold ones, so the exemption is gone.
The quarter stays, because a lower limit gained nothing; that combination was not timed. Fewer slots lowered p99 at 32 clients from 679 and 803 ms to 578 and 694. They were not tried in memory or on several workers, for which the 28 were chosen.

## Heavy state against the light queries' cache

The same clusters, with 32 light clients and one heavy one.

| Heavy state | Light queries a second | Memory of queries |
|---|---|---|
| Spills at 55%, and evicts protected entries up to 40% | 629, 729 | 296, 255 MB |
| Evicts them only up to 15% | 653, 677 | 259, 270 MB |
| Spills at 25% | 743, 843 | 134, 142 MB |
| Spills at 15% | 757, 908 | 106, 103 MB |

Three other clusters with the first setting had 566 to 781, so differences under 10% are noise. Protecting entries does nothing: a cache that misses keeps freeing memory, which heavy state then takes.

The commit "Keep the cache of light queries from heavy state and from bursts" lowered the threshold to 25% while light queries miss (`MissRate`). The next but one removes that again.
On a worker of 370 MB, two heavy clients alone completed 12 and 12 queries a minute at 55%, but 4.8 and 2.4 at 25% (25 s each, on a saturated machine). Heavy queries get only 14% of the CPU time beside light ones, so a sixth more light queries is not worth that.

## Next

- Spills were [made cheap](spill-by-key.md) later, and `MissRate` returned.
- Unread results still take about 300 kB of a coordinator's memory for each cursor, and beyond half of its pool statements fail with 53200.
- A step that exhausts the reserve guesses its retry's minimum, 8 times the last. The worker knows what it needed.
- A preempted heavy query repeats all its work, and its waits count toward `--queue-timeout`.
