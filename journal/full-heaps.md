# Light queries in a heap that the cache fills

## Problem

With data three times the memory, the production benchmark had 944 light queries a second alone, and 204 beside heavy clients and arrivals. No cluster had been profiled in that state.

All figures here are of half that benchmark: 225 million rows, two workers of 990 MB and their coordinator on 4 cores, 32 light clients, reuse off, filled disk tiers. They are single runs of 12 to 25 s.
The machine's other 27 cores were busy, and one build's rate varied by 20% from one interval to the next. Shares of the CPU time and byte counts are steadier, so they decided.

## Profile

| Cores, before any change | Light | And 2 heavy clients | And arrivals |
|---|---|---|---|
| Light queries a second | 1,372 to 1,666 | 857, 961 | 381 |
| Compute threads | 2.3 | 1.8 | 0.9 |
| Collector | 0.48 | 0.73 | 0.67 |
| Its pauses, of the wall time | 10% | 15% | 12% |
| Disk threads | 0.40 | 0.42 | 0.25 |
| Loads, extracts and spills | 0 | 0.27 | 0.94 |
| Idle | 0.13 | 0.08 | 0.43 |

A light query allocated 0.9 MB, and read 0.45 MB in 10 calls: 78% rows, 14% dictionaries, 4% heads and 4% admitted columns.

**The largest cost was in none of those rows.** Relative to kernels that do the same work with any memory, the compute threads took 57% more time than on workers of 5.5 GB.
Flat state was limited to a 512th of the pool, 1 MB, to keep it out of G1's humongous regions. Large tenants exceeded that, and fell from the dense aggregation to the hash table. Only the difference of two profiles showed it.

## Roofline

The kernel copies about 3.7 GB/s from its page cache here, and the checksum and the copy to the heap add 40% to that. So 0.45 MB cost 0.17 ms, beside 1.7 ms for the rest of a query on all nodes: at this hit rate, 91% of the rate in memory is the limit.
The disk threads take 0.24 ms and the collector 0.07 ms, which gives 85%.

## Changes

Each row includes those above it.

| Change | Its own effect |
|---|---|
| Free pages are weakly referenced, **together with** the parallel collector | Collector 0.48 to 0.14 cores alone, and 0.73 to 0.26 beside heavy clients |
| Flat state up to a 64th of the pool | Compute time as on 5.5 GB. But a full collection each second instead of every sixth, and 0.34 cores in the collector: no clear gain in the rate |
| Caches stay out of the queries' recent peak | One full collection in 12 s, 0.12 cores; 1,445 to 1,770 queries a second |
| The state cache too | It had taken that room, up to a quarter of the pool. A limit of a twelfth gave 0.38 MB of reads for each query instead of 0.52 |
| A wait for storage admits no further readers | 0 and 7% in two pairs of intervals, by the coordinator's share of the CPU time |
| No arbitration round for each release while admissions only exceed their share | Control threads 0.27 to 0.20 cores, with a share of 8% to provoke it |
| Columns are valued by their decoded rows | `event_id`, which only a top-N reads, left the cache: 7% of its segments. No change of the rate or the bytes read beyond the noise |
| A scan's next read stays on its disk thread | 2 to 5% of the CPU time more for the compute threads, in four alternating pairs |

**Free pages.** They used to be reserved like a cache. The segment cache kept the ledger full, so few could return, and 31% of all allocation was new pages. A weakly referenced page is garbage that can be reused until the collector wants its space.
Young ones vanish at the next collection without being copied, and promoted ones circulate until a full collection. That removed the pool's limits and its eviction.

**The recent peak.** Those pages still need room in the old generation, or each full collection drops them and they are promoted again. The room is the difference between the queries' peak and their present use.
A cache that grows into it has to evict at the next peak anyway. In the mixed phase, leaving only 30% of it read a quarter less, and raised the collector from 0.26 to 0.40 cores. Leaving 80 MB more gained nothing.

**The collector.** The heap is a few large arrays. G1 marked it three times a second, and still ran full collections. ZGC is unchanged from 2 GB.

## Result

One build with these changes, self-contained small groups and cheaper spills, one run each. 60 sampled answers of the last run equal DuckDB's.

| Light queries a second | Workers of 5.5 GB | Of 990 MB | Share |
|---|---|---|---|
| Alone | 2,264 | 1,594 | 70% |
| Beside heavy clients and arrivals | 1,486 | 1,031; p99 0.46 s | 69% |

The build before it had 1,890 alone, so much of the distance to 85% may be the machine. In the mixed phase the collector still takes 0.27 cores and pauses for 12% of the time, with a full collection every 2 s.

## Load

With a light share of 8% left over from an experiment, which refused 4% of the starts:

| Load | Light queries a second, including the time to finish the backlog |
|---|---|
| 32 clients | 1,679 |
| 4,000 clients | 1,548; p99 23 s |
| Open loop of 9,000 a second for 12 s | 1,719 |
| 32 clients right afterwards | 1,682; p99 0.3 s |

Workers of 490 MB, which is a sixth of the data, served 1,014, 1,081 and 923 a second to 32, 96 and 512 clients with the default share.

## Direct reads

They gave 1,427 a second alone and 829 beside heavy clients, at 0.6 and 0.8 GB/s. A read costs about 30 µs of CPU time in this virtual machine, so the disk threads took 0.73 cores instead of 0.43, and the count of reads matters more than their size.

## The order of waiting requests

A change elsewhere made `AdmissionTest` fail: beside one tenant's 20 cursors in a nearly full pool, another tenant's 50 light queries took 3 s instead of just under 2. A trace of the first waiting request showed three causes.
The cursors' requests passed every admission. Stalled cursors did not count as their tenant's memory. And each request began its 0.2 s before a revocation only at the head of the queue.

| Fixed | Mean and worst virtual seconds of 12 seeds |
|---|---|
| The first two | 1.45, 2.25 |
| **All three** | 1.18, 2.0 |
| And spooling even if the victims hold too little | 1.66, 2.5 |

The test's own seed is the worst one, and passes by less than 50 ms. The oldest light attempt still goes first, and that is a cursor until it stalls.

## Wrong guesses and rejected options

- **Admission churn was not the garbage.** Admitted columns were 0.2% of the allocation and a tenth of the surviving bytes. A cache of pages, on or off the heap, would have saved little, so I did not build it.
- **A smaller share for light queries,** 8% instead of 25%, lowered their memory from 100 to 67 MB and the reads by a tenth, but left more cores idle: 1,770 a second against 1,816.
- **Read buffers of 256 KB** instead of 1 MB, to stay in the core's cache, raised the disk threads' time by 5 to 10%.
- **Charging heavy queries' reads to their floor** was not tried. With their I/O they get 12% of the cores, which is already less than the seventh that they must keep.

## Next

- Beside heavy joins, queries held 250 MB of a worker instead of 100, and its segments shrank to 100 MB. Partitioned joins now spill sooner, which these runs do not include.
- Slot tables have the size of a tenant's whole dictionary, although a window uses a few ranges of it. They were 57% of the surviving bytes.
- Caching heads, and one read for a small segment's adjacent columns, would each save about a quarter of the direct reads, by estimate.
- Workers up to 512 MB pause for 18% of the time in the serial collector, with their second core idle. The parallel one is untried there.
- Footers of a pinned group and dictionary indexes are freed only by timers of 15 and 30 s. In a test's pool of 6 MB, a read waited for such a timer.
