# Audit of the promises after the rewrites

The segment cache, catalog refresh, query state machines, admission, exchanges, parallelism and reuse of partial results had all been rewritten since the first release.
A model that wrote none of that code checked the promises against recorded histories. Runs used one virtual machine of 8 cores each, once each.

## Promises

| Promise | Check | Result |
|---|---|---|
| Complete or an error; order; damage costs no wrong row | The fault runs below | No wrong answer |
| Freshness; one version of each file | `LEDGER` probes in those runs | At most 6.0 s stale, of 7 s. A run prints only its first 20 violations, so only those with fewer show that no answer mixed states. |
| Failover within 30 s | The same | 8.5 s at most |
| No query hangs | The same | Holds on static files. **Still fails** while 200,000 rows a second are replaced: light queries fall behind the open loop, whose backlog counts as their time. Fixed later: [replaced-files.md](replaced-files.md). |
| Memory cap | `bench cap`: 50 million rows, 3 workers of 256 MB, alone, eight at once, and with a client that stalls for 30 s | Correct; 403 of 482 MB resident |
| Nothing crashes | `bench burst` on that cluster | **Failed** in 2 of 6 clusters, and fixed. Then 24 of 24 bursts passed. |
| Cancellation within 2 s | `bench cancel` there | 124 cancellations: p50 16 ms, maximum 381 ms; 504 ms during warm-up. With `--copies 12`, 15: 378 ms at most |
| Stalled queries take no thread or CPU | `bench stall` | 1,000 correct; 262,232 live instances; 55 threads, and 54 when idle. A worker used 42% of a core in that run, and 1.6% with 67,340 instances in another. The cause was the thread that backs the heap with pages, not the queries: without it, 2%. |
| No deadlock or leak; a tenant's concurrency limit | 40,000 simulator seeds from 1,000,000 | Seed 1,010,558 **failed**, and is fixed. The first 20,000 then passed. |
| Reuse gives the same answer | 51 statements over 8 windows each, on and off: sorted and shuffled files, NULL times, -0.0, equal intervals, outer, semi and anti joins; 1 and 3 workers | 3 statements **failed** with an internal error, and are fixed. No wrong row |
| Reuse keeps tenants apart | Equal statements under three values of `sluice.tenant` | Equal to the answers without reuse |

Not checked: isolation within 3 times the idle latency, faults between separate machines, Iceberg and S3 under faults, and the refusals of the security page.
`bench reuse` under kills and pauses ended after 3 faults, at a permitted 08006 of an unordered result: it tolerates no error.
So only the small `ledger` table checks reuse with rows that change during faults.

## Fault runs

`bench faults` with TLS and 2 coordinators. Files change unless the row says otherwise.

| Rows | Faults, seed | Workers | Reuse | Light queries/s, of 100 | Longest time without progress | Violations |
|---|---|---|---|---|---|---|
| 10 million, static | 40, 3 | 8 | Off | 101 | 8.1 s | None |
| 10 million | 40, 3 | 8 | Off | 12; after the fix 101 | 336 s; 78 s | 2,517; 10,882 |
| 10 million | 40, 2 | 4 of 3 threads | On | 26; after the fix 79 | 269 s; 74 s | 7,557; 7,632, among them two `LEDGER` probes with 58P01 and a query with 16 attempts |
| 10 million | Rolling restart | 6 | On | 15; after the fix 95 | 178 s; 5.4 s | 1,612; 1, the long query with 58P01 |
| 10 million, static | Rolling restart | 6 | On | 99 | 1.6 s | None |
| 10 million, for 30 minutes, before the fixes | 210, 1 | 5 of 2 GB | On | 85 | 304 s | 33,230: backlog, `LEDGER` probes with 58P01, up to 17 attempts |

In that soak, the worker that was never restarted had these medians by third. Its disk cache and descriptors were **not flat**. The cache stayed below its limit of 8 GB,
and I did not find out whether it was only waiting for delayed rewrites of groups. The coordinator was flat.

| Resource | Medians |
|---|---|
| Resident memory | 2,269, 2,237, 2,227 MB |
| Heap outside the cache | 102, 166, 167 MB |
| Threads | 41 |
| File descriptors | 136, 142, 170 |
| Disk cache | 472, 801, 1,862 MB |

The same soak on 6 workers of 256 MB served 6 light queries a second, with 10,653 violations and no crash. Its disk cache was flat, but the heap outside the cache **grew**: 38, 75, 93 MB.
That build still retained released runs, which may be the cause. Neither soak was repeated after the fixes.

Repeated after the fixes below:

| Rows | Faults, seed | Reuse | Result |
|---|---|---|---|
| 2 million | 25, 1 | On | No violation among 49,434 requests; light p99 8.4 s |
| 10 million, static | 20, 3 | On | No violation among 24,578 requests |
| 10 million | 40, 3 | Off | **Fails** with 4,212 violations, of which the printed ones are hangs; the longest light query took 46 s. No request had two different answers. |
| 2 million, a soak of 19 minutes | | | The heap is flat. **Fails** because a disk cache grew from 136 to 453 MB. |

The simulator passed 100,000 further seeds, and 100,000 random queries had no mismatch with PostgreSQL, DuckDB or each other's plans.

### Retention for each replaced file

Two clusters of two workers, of 256 MB and of 2 GB, read 2 million rows with `--refresh-interval 100ms` and an offered load of 50 light queries a second. A random file was
replaced by rename about four times a second, 877 times. The class histograms of one worker of each show, before the fix below:

| | 241 replacements | 679 | 869 | 30 s after the last |
|---|---|---|---|---|
| File groups, 256 MB / 2 GB | 65 / 66 | 61 / 56 | 84 / 65 | **38** for 15 files / 14 for 14 files |
| Disk cache, MB | 75 / 51 | 77 / 62 | 124 / 59 | 44 / 15 |
| Descriptors | 124 / 121 | 122 / 122 | 123 / 121 | 120 / 121 |
| Footers | 175 / 178 | 511 / 517 | 668 / 677 | 675 / 682 |
| Manifests | 30 / 19 | 46 / 49 | 109 / 55 | 54 / 51 |

The heap outside the pool ended at 19 and 45 MB; the 2 GB worker began with a heap of 43 MB. So the soaks' growth of heap and descriptors was **not reproduced** and is unexplained.
These runs had no faults and took four minutes. Up to 11 MB of the small worker's histogram are the collector's filler objects, which the soak also counts as live heap.

**One leak, fixed.** If a part became obsolete while its group was being merged, the rewrite was retried on the merge's input, and ended when that was retired. The merged
group kept the rows, in memory until eviction and on disk until the log wrapped. The retry now looks up the part's current group.
`ChangingTableTest.removesPartsThatBecomeObsoleteDuringMerge` fails without that. With the fix and 746 replacements, both workers returned to 14 groups for 14 files and 14 MB on disk, and no query failed.
That is no controlled comparison: only in the first run had the small worker served a `SELECT *`, which made it load all columns of arriving files. The leak may explain the soak's disk cache; the soak was not repeated.

From reading the code, and left as it is:

- Footers of replaced files stay, up to a sixteenth of the pool, and are accounted for. Manifests of start messages stay until the session's dictionary reaches its limit.
- A group that is evicted while its rewrite waits keeps its disk records until the log wraps. `StoredGroups` keeps its part ids, unaccounted, until the worker restarts or joins a coordinator again.
- A scan or load that uses a manifest more than 15 s after one of its files has left forms a group for that file again. The group is accounted for, and only eviction removes it.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| Two of three workers exited with `OutOfMemoryError` in a burst | A scan that waited for storage still referred to its last run, whose pin had ended. In two heap dumps, 110 MB or more hung from such scans. | The scan drops the run when it blocks. A later burst takes 9 to 17 s, and took 21 to 53 s. |
| Light throughput fell from 100 to 2 queries a second while files of 770,000 rows were replaced every 4 s | Each replacement rewrote a whole merged group. A sorted file of 6 row groups counted as unclustered, so light queries waited for loads of all tenants, which occupied the I/O threads. | Large files stay apart while they are replaced, and such files count as clustered. That raises the mean to 79 and 101 a second, but the check still fails. |
| An aggregation over an outer or anti join failed from its second run on, if the other table had no splits | A state's computation opened a scan without splits. Found by reading. | Such a scan is an empty source. |
| A tenant exceeded its concurrency limit after the only worker's restart | The transfer delay was skipped after an empty list of workers. | It is skipped only for the first worker. |
| A node logged errors when it stopped | Its links reported their failure after the control event loop had terminated. | A closed transport reports none. |
| `bench stall` stalled nothing | A `UNION ALL` with an ordered branch now has a blocking sort above it. | Its query has no ordered branch. The sort remains for users' queries. |

Wrong guesses:

- I took the stuck `bench stall` for execution slots that were not given up. On 50 million rows, the minimums of about 130 stalled queries had filled their tenant's memory budget, and the
  command's own queries of `system.queries` queued behind the rest.
- I expected a filter on grouping keys to merge -0.0 with 0.0 when it moves above a state. Such keys are normalized in a projection, which prevents the move.
- Heap dumps of live workers showed 26 MB of released runs among much else. Only `-XX:+HeapDumpOnOutOfMemoryError` identified the cause.

Open:

- In that stuck run, about 140 queries scanned 6.8 billion rows although their `LIMIT` of 20,000 rows was satisfied. With a reading client, one scans 500,000. The cause was found and fixed later ([exchange.md](exchange.md#a-closed-exchange-did-not-reach-the-scans)).
- Without memory, each stream keeps its own parsed footers outside the pool: about 15 MB on a worker of 256 MB in a burst.

## Fault runs on 4895b1ac

| Data | Faults | Requests | Violations |
|---|---|---|---|
| 2 million rows, changing files | 25 | 49,054 | 0 |
| 10 million rows, static | 20 | 24,577 | 0 |
| 10 million rows, changing files | 40 | 61,186 | 0 |

The last row is no evidence of a fix: its slowest light request took 24.3 s of the permitted 30, and runs of that size just before that commit had 4,212 and 6,378 violations.

## Changes of fault tests and checkers since the release

| Change | As strict? |
|---|---|
| `HistoryChecker` accepts 58P01 of a heavy request while files change | No: it returned before it consulted `--reliable`. It now does. All time limits and the bound on attempts are unchanged. |
| `bench faults` changes files by default | Stricter, except that heavy requests now often end with 58P01 before a fault reaches them. `--no-changing-files` is the earlier workload, so run both. |
| `RandomScenario` draws tenant limits and bursts, so a seed means another scenario | Yes: the same faults, timeouts and 300 seeds, and one more invariant. 53200 is also accepted for wide values under the new memory limit of a tenant. |
| `MemoryCapTest` expects a stalled query to spill without a competitor, also in an aggregation | Stricter |
| `DiskTierTest` lets dictionaries remain after a deletion, up to a quarter of the bytes | Weaker, as [storage.md](../docs/storage.md#limits) states. Its test of damaged files has the same assertions. |
| `RefreshingCatalogTest` lets a worker answer an old snapshot from its cache | Yes: it checks those rows, and still expects the error from a cold worker. |
| `AdmissionTest`, `FailureHandlingTest`, and the tests of the transport, scheduler and semaphore | Yes: additions and renames |

# Second audit: after shards, the new disk tier and the new operators

Another model, which wrote none of that code, reviewed the changes since 61a7ec11 and repeated the checks. Each run used one virtual machine of 8 cores, once.
Results are those of 5a65a026 unless a row names another commit. Reuse is on unless a row says otherwise.

## Promises

| Promise | Check | Result |
|---|---|---|
| Complete or an error; order; damage | The fault runs below. A separate script also compared all answers to each request in their histories. | No wrong answer, and no request with two answers |
| Same result everywhere | Random queries against 61a7ec11, below | **Failed** on c00c1a27, and fixed. Then no mismatch |
| Freshness; one version of each file | `LEDGER` probes; `bench live --iceberg` with deletes and compactions, while a worker was killed or paused every 14 s | At most 6.2 s stale, of 7 s. None of 3,351 Iceberg answers was wrong. |
| Failover within 30 s; no hang | The fault runs | 8.2 s on a failed worker. The longest time without progress, 23.5 s, is about the 8 s and 15 s that a coordinator without workers waits before 57P03. |
| Memory cap | `bench cap`: 50 million rows, 3 workers of 256 MB | Correct; 410 of 482 MB resident |
| Nothing crashes | `bench burst` there, cold and warm | 4,096 correct and 5,904 refused, in 63 s and 14 s |
| Cancellation within 2 s | `bench cancel` there, also with `--copies 12` | 136 cancellations: 116 ms at most, and 198 ms during warm-up |
| Stalled queries take no thread or CPU | `bench stall`, 2 million rows | 1,000 correct; 262,436 instances; 79 threads, and 78 when idle. A worker used **14%** of a core, and 4.5% on c00c1a27. I did not profile that. |
| Reuse gives the same answer | `bench reuse` on one node and on two workers | No mismatch in 10,000 sequences. Nor in 3,000 under 14 kills and pauses, on 067a11f1 with a client that retried 08006 and 40001 |

Not checked: isolation, faults between separate machines, coordinators that plan different maps across a long partition, cancellation of long steps on saturated cores, and security.

## Fault runs

`bench faults` with TLS and 2 coordinators, on 2 million rows and 8 workers of 512 MB unless the row says otherwise.

| Run | Files | Faults, seed | Requests | Light p99 | Violations |
|---|---|---|---|---|---|
| Soak, 6 workers of 256 MB | Changing | 210, 2 | 310,964 | 829 ms | 0 |
| Soak, 5 workers of 2 GB | Changing | 210, 1 | 342,849 | 1.5 s | 0 |
| Defaults | Changing | 40, 14 | 79,122 | 177 ms | 0 |
| 10 million rows | Static | 40, 15 | 44,109 | 102 ms | 0 |
| Rolling restart, 10 million rows, 6 workers | Static | 8, 1 | 26,596 | 100 ms | 0, and no error |
| 12 tenants, 11 shards | Static | 40, 12 | 51,544 | 1.5 s | 0 |
| The same with 4 million rows, 256 MB and 50 queries a second | Static | 40, 16 | 25,898 | 1.5 s | 0 |
| 12 tenants, 6 to 11 shards, no long query | Changing | 25, 11 | 42,661 | 3.4 s | 0 |

Ten runs on c00c1a27 and 067a11f1, two of them soaks and one without reuse, had no violation either.

### Soaks

Medians by third, of the worker that was never restarted:

| | 2 GB, c00c1a27 | 256 MB, c00c1a27 | 256 MB | 2 GB |
|---|---|---|---|---|
| Resident memory, MB | 2,259, 2,276, 2,274 | 419, 422, 423 | 415, 419, 420 | 2,242, 2,277, 2,277 |
| Heap outside the cache, MB | 89, 103, 85 | 30, 26, 31 | 24, 26, 34 | 84, 100, 92 |
| Threads | 47 | 33 | 33 | 47 |
| File descriptors | 130, 133, 134 | 130, 131, 131 | 131 | 130, 131, 131 |
| Disk cache, MB | **157, 304, 346** | 189, 163, 165 | 138, 206, 158 | 138, 169, 178 |

**The checker passed the first column although its disk cache grew steadily**, from 85 to 431 MB in 15 intervals. It compares only the last two thirds, and permits 64 MB. So read the series too. After the fix, all but the first interval lie between 138 and 198 MB, with a slight upward drift.
The soak that the manual calls spilling hardly spills on 2 million rows: 17 MB at most. On a coordinator of 2 GB, the heap outside the cache comes out negative, so only its trend has a meaning.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| `count(DISTINCT (a, b))` without `GROUP BY` was up to 24% too low, and varied | `DependentKeys` assumes that one column determines the others. A batch that refuted this kept its new keys although its call had to be repeated, so the set took them for known values. | A call that must be repeated adds no key. `KeyTableTest.addsNoKeyInACallThatMustBeRepeated` fails without that. |
| The disk cache of a worker with free memory grew throughout a soak | A worker that is paused or cut off misses the advice to delete files. The sweep after its return skipped groups in memory, so only eviction freed them. | The sweep removes them too, if every coordinator has sent its list; see `CacheAgentTest`. |

The wrong count came from a generator of nested joins, aggregations, windows and set operations over the dashboard's tables, with 1 million rows of 12 tenants. It compared checksums with one node of 61a7ec11,
at three partition counts, with and without a limit of 6 MB. Two of about 25,000 queries showed it. The assumption is made only for dictionaries of over 256 entries, so small random tables cannot reach it.
After the fix, 26,853 answers on divided tenants matched, with three shard keys, of which one is 70% NULL. So did 11,241 during 49 schema changes and 11 faults, and 18,162 without shards.

To test the pooled scratch arrays, a build pooled arrays of any size and filled each with a pattern when it was allocated or released. It passed two fault runs, `bench reuse`, the schema changes and the Iceberg run.

Wrong guesses:

- One storage test failed in that build, and I suspected the pool. It failed without the pattern too, and its owner fixed it.
- I believed that my first runs used shards. Their maps had 256 units: tenants are sized by the row groups that they fill, and in small files they filled too few. Row groups of 2,048 rows divided them.
- The wrong count appeared under a memory limit, but did not depend on it.

Open:

- On a directory whose files keep being replaced, a long query now gets 13 attempts, where it got 9. It ran for up to 676 s before its 58P01.
- In both Iceberg runs with shards, light queries nearly stopped once, and the slowest took 14 s and 12 s. In the second, that was the first 20 s of a cold cluster, before any fault.
  With large row groups and at most two shards, on 067a11f1, the slowest took 3.5 s. I did not separate those two causes.
- When its files are rewritten in another order, a divided tenant can lose its shards again. That costs balance, not correctness.
- A query that exceeds `--max-query-memory` sometimes gets the message for the node's limit; its SQLSTATE is right.
- `bench stall` still does not finish on 50 million rows with 4 GB, for the reason above.
- `cluster start` chose ports near 28,630. On a machine whose ephemeral ports start at 16,384, a worker's restart failed twice because its port was in use.

## Changes of fault and memory tests since 61a7ec11

The checkers of `bench faults`, `RandomScenario` and `FailureHandlingTest` are unchanged.

| Change | As strict? |
|---|---|
| `MemoryCapTest` expects 54000 instead of 53200 for a collection that exceeds the pool | Yes: it is still one explicit error, and [documented](../docs/memory.md). |
| `AdmissionTest` orders its large result | Yes for admission. It no longer covers the resumption of an unordered result of one instance, which can now end with the permitted 40001 on a cold scan. |
| `ChangingTableTest` and `TableScanTest` evict directly, not by a query's reservation of the whole pool | Yes for leaks: the first also expects an empty pool, and draws shards. They no longer show that one reservation displaces the whole cache. |
| `DiskTierTest` expects no file after a deletion | Stricter |
| `LocalObjectStoreTest` lets a file's first hard link change its version | Stricter for answers: a write in place to a linked file is now rejected. |
| `KeyUniquenessTest` and a case of `MembershipTest` are deleted with their code | `RandomAggregationTest` and `MapPlannerTest` cover the replacements. |

## Cost of TLS

A coordinator and four workers of 4 GB share four cores, with 50 million rows and without reuse. Clients have the other four. Runs alternate, each on a new cluster after 100 s of load. TLS covers clients and internal links.

| | Plain | TLS |
|---|---|---|
| Queries/s of 64 clients | 5,488; 5,214; 6,004 | 4,308; 4,468; 6,264 |
| p50 of one client, ms | 1.22; 1.08; 0.90 | 1.45; 1.41; 1.09 |

The medians differ by 19%, but the last pair has the opposite sign, so that figure is rough. Latency rose by 0.2 to 0.3 ms in each pair.
