# Spilling in a small footprint

Unless stated otherwise: 112 million dashboard rows (3 GB), two workers of 500 MB and their coordinator on 4 cores of a busy AMD EPYC virtual machine, filled disk tiers, spill files in the kernel's page cache.
Each figure is one warm run. The four results had the same checksums in every version.

## Problem

In the production benchmark, two heavy clients completed one query in 75 s, where commit 0d8e8795 had completed four. Beside light clients none ended. [With half the memory](memory-arbitrator.md#heavy-state-against-the-light-queries-cache), spills were several times slower.

| Seconds: alone; beside a second heavy client | `attribution` | `company_usage` | `export` | `page_reach` |
|---|---|---|---|---|
| 0d8e8795 | 6.1; 8.4, 10.1 | 12.6; 28, 26 | 8.4; 9.9, 12.3 | 30; 64, 63 |
| 75164fda | 2.5; 3.8, 4.2 | 2.6; 23, 24 | 2.1; 2.3, 1.7 | 18.9; 39, 38 |
| Spill by key, and groups below the join | 3.4 | 4.5 | 3.1 | 7.6 |
| And a partitioned join, with state limited to 15% of the pool | 2.4 | 3.9 | 2.5 | 5.7 |
| 9866a507, which also has the parallel collector and weak page pool | 2.2; 5.1 | 2.4 | 2.1; 2.9 | 5.6; 9.7 |

**Wrong guess.** I expected a regression, by preemptions or retries. At this scale 75164fda was faster than 0d8e8795 in every cell, and revoked nothing. The production count was not reproduced.
Both commits have two cliffs, and a count over 75 s mostly shows which queries the two clients started with.

| Cliff | Cause |
|---|---|
| `page_reach`: 50 s in the final step, for 21 million rows | A row entered up to four tables beyond the CPU caches: the first, the one that removes duplicate pairs, the one that folds them, and the merge. Each DISTINCT value was spilled with its string key, and the key was hashed again each time |
| `company_usage`: 2.6 s, or 23 s | Once its broadcast table spilled, all 74 million probe rows did too, and lost the codes and the order from which the partial step gains |
| Less memory, by reading the code | The log of unique keys stays reserved until its end, so the table that it entered spilled at every 1 MB |

## Design

| Question | Choice | Rejected |
|---|---|---|
| What is spilled | The first table, and then the input rows as they are, all partitioned by the key alone. DISTINCT values stay lists | Keeping the first table and spilling only its misses: it needs lookups without insertion, and that table could not be revoked |
| For how long | 32 times the rows of the table; then a table of 8 MB is tried | For the whole input: a brief shortage would write a billion rows of a few groups |
| Few, large groups | Under 1,024 groups, the former partitioning by key and value | |
| Fan-out | 16 to 64, with blocks of 16 or 32 KB, by the query's memory. Blocks share reused buffers of four | A write for each block: waking the I/O threads took 5% of the profile |
| The large join | Group by the join key and the counted identifier first, and partition both inputs by the join key. An eighth of the rows remains | A smaller table, which only moves the cliff |
| Tenant by tenant | Not built: none of the four queries has the tenant among its keys | |
| Codes in spills | Not built: each tenant has its own dictionaries, which a spill would have to keep pinned | |

The rejected options were reasoned about, not built. The rewrite of the join costs CPU time where the broadcast table would have fitted: 11.5 against 7.4 s with spills, and 8.4 s in the last row.

**Roofline.** `page_reach` writes and reads about 1.2 GB, at about 1.5 ns a byte through the page cache: 2 s. With a cached insertion of 50 ns a row, its final step could take 3 s. It takes 11 s, in a flat profile of copies of short strings, three hashes of each key, and the lists.

## Heavy state and the cache

Since 15% of the pool was faster than 55%, `MissRate` is back, but as a limit for each operator and not for the sum of all queries. Loads and light queries alone can exceed such a sum, which would leave heavy ones tables of 1 MB.
Aggregations, sorts and partitioned joins keep a 24th of the pool while light queries miss. Broadcast and shared joins are exempt, because of the second cliff. The gain for light queries was not measured by itself.

Beside 16 light clients that saturated the cores, before joins had that limit, `export`, `attribution` and `page_reach` took 9.8, 21 and 49 s: 30, 24 and 20% of their speed beside each other. Queries held 100 MB of a pool of 390 in one sample.

A partial table had been limited to a quarter only under `--max-query-memory`. With larger flat arrays it took two thirds of a 16 MB pool, and its consumer could not spill. I first blamed the larger fan-out; bounding that did not fix the test.

## What late light queries wait for

One light client, workers of 520 MB on three cores, 10 to 12 s for each phase:

| Collector | Within 3 times: 0, 4, 32 heavy clients | Late requests beside heavy ones | Pauses in those phases and their warm-up |
|---|---|---|---|
| G1, one thread a worker | 99.4, 98.0, 97.2% | 223 | 173 on one of the two workers, 7% of its time |
| Parallel, two threads | 99.2, 94.7, 95.6% | 410 | 535 on both, 12% of the time; 41 were full collections of 100 ms |

The rows are different builds, with idle medians of 1.8 and 0.9 ms, so they do not rank the collectors. In both, the pauses are numerous enough to explain the late requests; requests were not matched with pauses one by one.
99% needs about a fifth of the allocation, or a concurrent collector. A worker allocates 3.2 GB for the four queries, from 5.2 before the weak page pool, and no site dominates:

| Site | Share |
|---|---|
| Exchanges: frames 14%, and vectors that the recycler lacks | about 30% |
| Small arrays and output vectors of the partial tables, one for each tenant and file group | about 25% |
| Restoring dictionaries | about 15% |
| Spill readers and builders | about 8% |

## Next

- Reuse a partial table's arrays for the next section, and pool the frames.
- A spilled broadcast join without an aggregation above it still has the cliff, and each instance loads every partition.
