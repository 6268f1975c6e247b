# Memory under ten times the load, and a soak

## The crash scripts at ten times their size

Each script that once ended a node ran with larger constants, while another tenant sent a light query five times a second. The runs shared 4 cores with builds and a soak,
so the times are upper bounds. No node exited, and no light query failed. Resident memory is the peak of the fullest node, beside its bound.

| Script | Size | Outcome | Resident MB | Slowest light query |
|---|---|---|---|---|
| `concurrent_wide_distinct` | 200 clients | Passes | 1,158 of 1,326 | 1.1 s |
| `delta_header` | 10 files, 10 clients | XX001 | 220 of 1,326 | 0.3 s |
| `distinct_schemas` | 78,400 files (4 times) | Passes | 243 of 481 | 0.2 s |
| `humongous_values` | 2,000 documents | 53100, since 8.6 GB exceed the 3 GB of spill space | 1,175 of 1,326 | 2.0 s |
| `jsonb_parameter` | 10 clients | Passes | 238 of 1,326 | 1.7 s |
| `large_footers` | 1,000 files | Passes | 628 of 763 | 6.4 s |
| `large_row` | 10 clients | Passes | 1,152 of 1,326 | 1.4 s |
| `long_values` | 10 clients | Results; 53200 for the list | 628 of 763 | 18.9 s; 4.4 s after the later fixes, without the soak |
| `many_distinct_calls` | 10 clients | Passes | 636 of 763 | 7.4 s |
| `many_wide_files` | 20,000 files | Not listed within 300 s beside the soak; passes in 172 s without it | 641 of 763 | 6.1 s |
| `one_wide_row` | 20 million rows | The result | 999 of 1,326 | 1.2 s |
| `paused_coordinator` | 720 clients | Passes | 355 of 481 | 10.1 s, of which 7 s are the pause |
| `repeated_list_values` | 10 clients | Results | 612 of 763 | 1.5 s |
| `savepoint_names` | 10,000 savepoints | 53200 at the 30th | 207 of 763 | 0.7 s |
| `stalled_clients` | 1,000 clients | Passes | 626 of 763 | 4.2 s |
| `unnamed_portals` | 1,500 and 4,000 connections (6 times) | Passes | 365 of 763 | 0.8 s |
| `unread_results` | Up to 32,000 cursors; 2,000 sockets | Passes | 368 of 481 | 0.7 s |

On commit 34f5ee5e, all 17 scripts passed at ten times their size, including `distinct_schemas` with 196,000 files and `unnamed_portals` with 2,500 and 7,000 connections.
`humongous_values` then had 10 clients and 12 GB of spill space. The table has the figures of the earlier runs.

## Soak

The [soak that spills](../docs/benchmarks.md#faults) ran for 32 minutes with 210 faults and 4 stalled clients, before the fixes of scans. It had up to 129 MB of spill files on a node.

| Medians by third, of the worker that was never restarted | |
|---|---|
| Resident memory, MB | 436, 438, 440 |
| Heap outside the cache, MB | 117, 90, 66 |
| Descriptors | 140, 135, 132 |
| Disk cache, MB | 185, 154, 164 |

Nothing grew or leaked, and no result was wrong, but **the run failed**: 4,686 requests had no progress for 30 s on cores that builds and the scripts above also used, 3 light queries failed with 58P01,
and 14 exports with [53200](bugs/scan-buffers-exceed-query-limit.md). The heap outside the cache varied between 20 and 172 MB with the running queries, so the soak now subtracts all reservations.

A second run of 205 faults had the fixes of scans, up to 301 MB of spill files, and again builds on its cores. Its resources were flat:

| Medians by third, of the same worker | |
|---|---|
| Resident memory, MB | 436, 438, 440 |
| Heap beyond the reservations, MB | 10, 11, 8 |
| Descriptors | 133, 134, 132 |
| Disk cache, MB | 154, 169, 174 |

**It failed too**, with no wrong result or leak: 553 requests without progress for 30 to 45 s, 3 light queries with 58P01, 2 exports with 53200 under the limit of 24 MB, one cancellation of 4.9 s,
and one logged error, of a background step that set a timer after its node's event loop had stopped. Neither run was repeated on idle cores.

Short runs of the same workload and seed had five cores to themselves, on a machine whose other cores were busy. Each ran once.

| Build | Faults | Light p50 | Light p99 | Violations |
|---|---|---|---|---|
| 34f5ee5e | 40 | 0.54 s | 31 s | 52 hangs, one 58P01, one 53200 |
| With the fixes of admission | 20 | 0.57 s | 13 s | None |
| Also with [foreground I/O](bugs/light-io-starves-on-busy-cores.md) and changes of the scheduler | 20 | 0.29 s | 7.0 s | None |
| Also with [room for spills](bugs/stream-takes-memory-of-spill.md) | 40 | 11 s | 43 s | 1,785 hangs, five 58P01 |

In the second run the cores were 76 to 100% busy. While workers restarted, a worker's compute thread had 5 to 30% of a core; compilers, the collector and loads of replaced files took most of the rest.
A request's time includes its wait for one of the 16 clients, so a few slow queries make many late.

**The last run is the worst, and its cause is open.** Light queries were charged 29 ms of CPU time on average, against 17 and 19 ms in the two before, and the machine's load average was about 55. That suggests slower cores,
but the run was not repeated, so a regression from those changes is not excluded. The 53200 and the [logged error](bugs/timer-fails-at-shutdown.md) are fixed. The late cancellation did not recur: the longest took 0.24 s.

Commit 1e7ba8de contains both changes. It ran the same workload and seed on cores that nothing else used, once each.

| Cores | Faults | Light p50 | Light p99 | Longest time without progress | Violations |
|---|---|---|---|---|---|
| 8 | 205 | 5.6 ms | 1.5 s | 23.1 s | One [XX001](bugs/second-damaged-spill-fails-query.md) |
| 4 | 40 | 26 ms | 3.1 s | 13.5 s | None |

Neither had a hang, a light query with 58P01, a wrong result or a leak. The first kept 4.6 cores busy on average, and its resources were flat.
So the two changes do not cause hangs by themselves. Slower or shared cores remain the likely cause, but the failing run has no profile, and no test shows its hangs.

## Leads

| Lead | Result |
|---|---|
| Footers and planning are not reserved | Streams reserve their footers. Eleven statements that expand exponentially or quadratically gave a result, 54001 or 0A000 on a coordinator of 256 MB. That does not prove the planner's charges complete. |
| An attempt keeps the manifests of its start message | It now reserves the message's size: `RetainedManifestsTest.reservesTheManifestsOfAStartMessageOnTheWorker`. |
| Windows, rank filters and collections fail under 16 MB | Not reproduced with nine such queries over a million rows. |
| A query that ends workers is stopped only after two | Unchanged. After one death it cannot be told from the other queries of that worker, which must be retried. |
| A cancelled local read keeps its buffers | Unchanged. A read takes at most 256 kB and the stream stops after its chunk. A thread that the kernel blocks still refers to its buffers, so releasing their reservation would hide live heap. |
| A join under a stalled client keeps its table | Unchanged. Light queries are admitted beside it. |
