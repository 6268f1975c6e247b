# Paged reads from the disk tier

## Problem

With three times more data than memory, commit 0d8e8795 collapsed although its disk tiers were filled. Two workers of 920 MB on 4 cores, 200 million rows, no reuse, single runs on a busy machine:

| Clients | Light queries a second | p99 | Read from Parquet |
|---|---|---|---|
| 32 light | 560 | 0.4 s | 0.01 GB in 30 s |
| 32 light, 2 heavy, two runs | 105, 363; no heavy query ended | 4.4, 0.6 s | 6.7, 1.6 GB in 60 s |
| 512 light, two runs | 31, 39 | 79, 77 s | 10 GB |

A load from disk that was refused memory streamed Parquet instead. A stream holds more memory for longer, so more loads were refused.

**The lost workers** have the same cause. In the first run with 512 clients, one ended with `OutOfMemoryError`. In the second, a class histogram showed 793 streams and 140,787 parsed row groups.
The data has about 6,600, so those were 21 copies of all footers, and over 190 MB.

## Design

There were four routes for a row on disk: a load into the cache, transient columns beside a loaded time column, the loads of a heavy scan, and the stream. Now there is one.

| Class | Job |
|---|---|
| `MorselQueue` | Divides runs among cursors |
| `ReadScheduler` | Runs a scan's cold tasks while few runs are ready, and parks those that wait for a grant |
| `StoredReadPlan`, `StoredReadTask` | Read one tenant's segments after another, in windows of blocks |
| `StoredSegment` | Pins resident columns and dictionaries, and offers the other columns to the cache |
| `ReadBuffer` | Owns pooled arrays, and detaches its columns before it returns them |
| `MissResolver` | Gets only what the disk tier lacks |
| `RepairTask` | Loads a segment whose record is lost halfway. A stream has another row order, so it cannot continue |

Admission is optional and never waits: a column that the cache does not take is read like any other. Streams wait in the arbitrator too, which replaced their own queue and its time slices.

## Steps

One worker of 1 GB and its coordinator on 2 cores, 112 million rows (3 GB), 8 light clients: a quarter of the production benchmark. Single runs of 30 to 80 s on a busy machine; runs of one build differ by about 10%.

| Build | Light alone | Beside 1 heavy client | Beside 2 | Read for each light query |
|---|---|---|---|---|
| 0d8e8795, half of the cluster above | 280 | | 52, 181 | 1.1 MB |
| Misses wait; new arrays; half of the same cluster | 275 | | 172, 195 | 1.1 MB |
| Pooled buffers, **together with** bit-packed codes, dense aggregation and the arbitrator | 995 | 750, 846 | | 0.20 MB |
| The same with 7 GB | 1,467 | 1,229 | | 0 |
| The pool keeps its circulating pages | 1,082 | 718 | | 0.25 MB |
| Dictionaries valued by their restores; run beside the previous row | 1,134 | 739 | | 0.21 MB |
| Admission by value also while memory is free | | | 623 | |
| No reads of undecoded time columns or beyond a top-N's bound, **together with** a smaller index and faster kernels | 1,092 | | 787 | 0.18 MB |
| The same with direct reads, run beside the previous row | 848 | | 719 | 0.17 MB |

Waiting ended the collapse and gained nothing else: the collector still took 23% of the CPU time. With pooled buffers it takes 9%, and 15% beside heavy queries. I did not measure pooling without the other three changes.

Beside two heavy clients, direct reads took 0.3 GB/s of a virtual disk that gives four readers 1.8 GB/s, and 8 KB in 37 µs; its host may cache it. The last two rows read no Parquet, and their p99 was 0.15 s.
Two heavy clients completed 6.7 queries a minute alone, and 0.9 to 2.6 beside the light ones. Those are one to five queries a run, too few to tell a seventh.

## Heap arrays or pages outside the heap

Java reads a file only into native memory, so a heap array costs one more copy, from a buffer in the core's cache. Beside two heavy clients, a worker's CPU time was:

| Step | Share |
|---|---|
| The read system calls, from the kernel's page cache | 7.1% |
| CRC-32C | 2.0% |
| The copy to the heap, which pages outside it would save | 1.4% |
| Restoring dictionaries, with their reads | 3.6% |
| All work of the disk threads | 19% |

So pages outside the heap could save 1.4%, while every kernel would read a `MemorySegment` of two kinds. That is a bound from a profile: I did not build them.
What could repay them is a whole cache outside the heap, whose evictions would cost the collector nothing.

## Wrong guesses

- **Pinning a group** keeps a merge from deleting its records under a long scan, but it also kept the group's footers, and small pools ran out. Scans now only count themselves as readers.
- **A grant of the whole buffer** before each read evicted cached columns for a megabyte that most light scans never use. The grant grows instead, and a task waits only after a refusal.
- **Sampling the admission threshold at each miss** locked it: the least valuable cached column was always above the one that was missing. Only evictions raise it now, and misses lower it slowly.
- **Halving the share in which heavy state displaces the cache**, to 20%, gave 631 light queries a second beside 623.

## Full scale

**The target is missed, and the single worker above does not predict the cluster.** One run of `bench production` on commit a6a7b7c2, on an idle machine, after the fill had ended, gave 321 light queries a second
beside heavy clients and arrivals, with a p99 of 1.3 s, and one heavy query in 60 s. Commit 0d8e8795 gives 88 to 161. The workers read 1 GB/s from disk, which is 3.3 MB for each light query instead of 0.5, and 1.6 GB of Parquet.

There is no profile of it yet. Unlike the runs above, it has arrivals, exchanges, and tenants that are four times as large. The first suspect is that arrivals and merges restore and hold the dictionaries of all tenants.

## Next

- Dictionaries are restored whole, into new arrays, also for `count(DISTINCT)`, which needs no value. They are the largest garbage of reads.
- G1 marks continuously in a heap of 1 GB, and beside heavy queries runs a full collection of 0.14 s every few seconds.
- A light query's reads are sequential. With direct reads, submitting those of one window together would shorten it.
