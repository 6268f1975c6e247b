# Admission on the coordinator, by CPU time and memory

## Problem

With 400 clients of queries that take 0.36 core-seconds, four workers on 8 cores served 2.4 a second, and with 16 clients 19. A worker admitted up to 112 attempts of a class on a minimum of a few megabytes, and their state evicted the cache.
On 32 machines, 256 clients got 117 queries a second where 40 got 200, with 45% of the cores idle. A refused attempt queued for its 31 workers one after the other, and kept each slot meanwhile.

## Options

| Option | Verdict |
|---|---|
| Fewer slots on the workers | Not built. One count cannot suit queries of 0.3 ms and of 3 s, and wide attempts would still hold slots while they wait. |
| A queue on one worker for each attempt, and overdrafts on the others | Not built. It sees all coordinators exactly, but each wait costs a refused start on every worker, and a queued query could not change its workers without a message. |
| One limit that adapts to latency | Not built. Latency varies ten thousand times among queries, so its mean follows the mix rather than the load. |
| A queue on each coordinator for each worker and fourfold range of CPU time | Chosen. [The manual](../docs/guarantees.md#admission) has the rules. |

[An earlier entry](overload.md) rejected fourfold ranges, because in a closed loop the backlog gathers in the largest one. That is now the aim: small queries pass large ones.

The limit of CPU time is the interval of the workers' reports. What is admitted without news can thus be finished before the next news, and a wide query's round trips leave no thread idle.

## On one machine

Two workers of 2 threads and 3 GB shared four cores with their coordinator and the clients. The table had only the eight tenants of the shuffling queries, a larger one and the small ones. Each figure is from one run of 25 s, with unchecked answers.
Rows are a fairer measure than queries, because fair queueing favours the cheaper ones.

| | Release 0.5.0 | This queue |
|---|---|---|
| 8 clients of queries of 0.4 core-seconds, million rows a second | | 8.6, with 23% idle |
| 400 clients | 5.1, and 134 failed | 13.1, and none failed |
| Other tenants' p99 beside those, and alone | 490 and 26 ms | 21 and 27 ms |
| 4,000 clients | | 15.3, and 3 failed |
| Tiny queries a second, 16 and 400 clients | 1,938 and 3,836 | 2,056 and 3,804 |

The three failures were not examined. At 12 queries a second, 4,000 clients wait longer than the default queue timeout of 5 minutes, so a predicted timeout is the likely cause. A prediction now extends to twice the age of its backlog, instead of ten times.

## Attempts on many workers

No moment may come at which all of 31 saturated workers have room, so the limits are soft.

| In its turn at the most loaded worker, an attempt | Queries a second of two coordinators with 300 and 100 clients |
|---|---|
| Starts, unless another worker is at twice its limit | 27.7 and 10.0 |
| Moves once if any other worker lacks room, and later only to one at twice its limit | 18.3 and 17.0 |

Those are single runs of `OverloadTest`, with eight simulated workers, where four clients get 35. With the first rule, a backlog that waited at several workers was admitted by the fastest of them.

The later moves were first limited to three. A backlog moves as a whole, so between two slow workers it had used them up within seconds, and one worker then ran 14 attempts instead of 3.
They are now unlimited, but only to a worker whose load its own queue cannot explain. Attempts on one worker therefore never cause them.

## Wrong predictions

An attempt that outlasts its range frees it. A backlog of heavy queries that were predicted to be light would therefore all start within seconds. So a running attempt raises the prediction for its tenant and statement, and a query checks its range again in its turn.

That still let about 90 of 100 simulated queries start, whose first prediction was 3,000 times too low: each range admits its share before they reach it. They then exceed the limits of the heavier ranges many times.
The room for other tenants was at first a higher limit, which such a burst took. It is now a reserve with its own account.

## On 32 machines

One run with 256 clients on two coordinators served 554 queries a second, against 517 with 40 clients; the release had 117 and 200. Queries of under 100,000 rows had a p99 of 0.18 s, and those of up to a million 0.53 s. The largest waited up to 45 s, beside 21% of idle cores.

Memory, not CPU time, seems to have held them. Workers had about 120 MB of query memory, with peaks at the arbitrator's share of a quarter of the pool, and even the largest tenant's tiny queries queued for 70 ms at the median.

| Cause | Change |
|---|---|
| Workers refused 14% of the largest tenant's queries for their priority's share, each time after all others had set it up. | That share no longer applies to wide queries that are known to be light. |
| While one query waited for memory, the tenant's next ones reserved theirs first. Their own round trips then counted as such a wait. 78% of its queries were queued for some reason. | Only a refused query has that effect. |
| Each worker was charged the greatest peak of any, usually that of the final stage. | It is charged the mean. |

## Tests that pass by their seed

`AdmissionTest.admitsALightQueryWhileOthersHoldThePoolAboveTheAdmissionLimit` gives 50 queries 2 s, of which 1.5 s are simulated CPU time. It failed and passed as unrelated commits changed the sequence of random numbers.

| Time until the last query ends, with that sequence shifted | Release 0.5.0 | This queue |
|---|---|---|
| Random turns, 24 runs | 1.54 to 2.24 s, mean 1.87; 5 too slow | 1.64 to 2.31 s, mean 1.96; 10 too slow |
| Steady turns of the same mean, 6 runs | 1.55 to 1.73 s | 1.51 to 1.83 s |

The means differ by 1.5 standard errors. The times stayed without the demotion of backlogs, with a revocation delay of 50 ms, and with the least charge for all short attempts.
For the first second, the queries wait behind cursors that count as light until they are 3 s old, and so cannot be preempted. A query that is known to be light should probably outrank those.
Steady turns would make the test reliable, but hide that variance, so it is unchanged.

`returnsALargeResultBesideTheCursorsOfManyTenants` depends on its seed too: its bound on memory failed for three of four shifts in the release, and for all four now.
