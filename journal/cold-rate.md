# The rate of cold queries, and source reads when workers change

Continues [cold-overload.md](cold-overload.md) and [routing-by-unit.md](routing-by-unit.md). Unless stated otherwise: 450 million events in 13 sorted files, two workers of 987 MB and two threads,
empty disks, 16 closed-loop light clients for 40 s, reuse off, no answer checked. Workers, coordinator and clients share 4 cores of a busy virtual machine, without steal time.
Each figure is one run, and runs of one build differ by about a tenth. DuckDB answered 13.8 queries a second on the same files and cores, with four one-thread clients; its slowest took 1.4 s.

## Problem

The cluster answered 15 queries a second, and the slowest took 14 s. Of the workers' 140 core-seconds the decoders took 62, the compilers 30, operators 17 and the collector 9.
Only a quarter of the decoders' time was decompression.

## Steps

| Build, each on top of the previous | Queries/s | Slowest | Median of scans under 100,000 rows |
|---|---|---|---|
| Before | 15.3 | 14.3 s | 412 ms |
| A sorted chunk's slices are its runs of one tenant | 18.3 | 14.4 s | 378 ms |
| Deadlines instead of the oldest scan first; one request for a chunk at a time | 19.3 | 15.5 s | 353 ms |
| Chunks end between tenants, from 32,768 rows on | 24.9, 26.1 | 16.4, 12.2 s | 233, 251 ms |
| Decoding runs at nice 10 | 34.0 | 10.7 s | 177 ms |
| Arrivals, copies and decoded extracts keep the normal priority | **31.2** | **11.8 s** | 176 ms |

On 112 million events and workers of 600 MB, the last build answered 98 queries a second in its first 40 s, the slowest in 7.1 s. The fill proceeded beside the clients, and read 1.01 times the data.

Files in arrival order gained nothing. On 40 million events and workers of 300 MB, the first 35 s had 38.7 queries a second instead of 39.3, and the slowest took 11.7 s instead of 11.2.

- **Runs.** Each further column of a chunk restored the order of its rows from the spool, and gathered them through it, although that order was the identity.
- **Deadlines.** The gain in rate is within the noise. The slowest small scan fell from 9.7 to 6.8 s. In an open loop of 8 queries a second, both orders were overloaded for the first 20 s, and deadlines were no better:
  the slowest query took 23.5 s instead of 20.3, with a compiler running on the same cores for a part of that run. They stay because the oldest scan could otherwise take all decoders for as long as it runs.
- **Chunks.** A small tenant lies in one row group, and its query waited for four. The spool now bounds the memory that chunks pin, since a sorted table has nearly three times as many.
- **Priority.** The decoders outranked the threads that send and scan their replies, and took half of what the compilers could have had. The time that those waited for a core fell from 51 to 34 s for the compilers,
  from 53 to 32 s for the network and from 39 to 16 s for operators. The price is that beside cores full of cached queries, cold ones get about a sixth of the CPU time, by the kernel's weights. I did not measure that case.

## What failed

| Option | Queries/s | Slowest | Verdict |
|---|---|---|---|
| Before, for comparison | 15.3 | 14.3 s | |
| Every row group is a chunk | 16.5 | 15.6 s | The shards of a large tenant send four times the requests, which takes back most of the gain. |
| A scan streams the row groups of a chunk of which it needs at most half | 17.0 | 20.2 s | Reads the source again, and is more code to compile. |
| One optimizing compiler thread instead of two, and a larger initial metaspace | 11.6 | 20.8 s | |
| Four of them, with the same metaspace | 14.5 | 16.4 s | |
| Five times the thresholds of the optimizing compiler | 16.2 | 14.7 s | Within the noise. |
| No tiered compilation | 8.4 | 16.2 s | |
| Nice 10 instead of `SCHED_IDLE` for long queries, on the build of 26.1 | 27.4 | 15.8 s | |

**Wrong guesses.** I expected streams to win by far for small tenants, and `SCHED_IDLE` to be what starves the largest tenant. I also expected interning to be wasted on extracts, but it saves 20 bytes of each page path, which are then written, read and sent.

## Ample memory

With memory for all columns, the cluster reached its full rate a minute later than release 0d8e8795. Queries scanned extracts until the disk fill had stored their bucket, the fill evicted what it stored, and loads into memory waited for it.
112 million events, four workers of 4 GB on 8 cores, 32 clients on other cores, single runs:

| Build | Queries/s in the first 40 s | From 30 to 35 s | Slowest | Source reads by then, times the data |
|---|---|---|---|---|
| 0d8e8795 | 947 | 1,691 | 14 s | 3.9 |
| Before; in the first run other programs probably shared the cores | 146, 273 | 284, 489 | 9, 7 s | 0.8, 0.9 |
| Scans wait for loads from extracts; the same caveat | 56 | 91 | 31 s | 0.9 |
| The same, and loads into memory precede the fill | 233 | 488 | 21 s | 1.0 |
| Only that order | 228 | 375 | 6 s | 0.9 |
| That order, and each scan requests a load of its tenant | 210 | 415 | 7 s | 0.8 |
| That order, and loads ahead decode the files themselves; 35 s | 122 | 386 | 8 s | 3.3 |
| The loads of queries do so too | 725 | 2,194 | 22 s | 3.1 |
| The same, with loads ahead at nice 10 | **862** | 1,888 | **19 s** | 3.0 |

I expected the order to suffice. But a load from extracts waits for round trips on one of two threads, and competes with the scans that it would end. Decoding the files three times is faster than decoding them once and exchanging the rows.
So this **trades source reads and the slowest query for the rate**, and only for up to four workers, sorted local files and pools that hold all columns. Larger clusters, S3 and files in arrival order keep the slow start.
In the run of 725, 30 sampled answers equalled DuckDB's, and the fill ended after 62 s. The case at the top of this entry then gave 25.8 queries a second beside a test suite, and still scanned extracts.

`RetainedDictionaries` summed the sizes of all its dictionaries after each load, which was 3% of such a worker's profile. It now keeps a total; that was not measured by itself.

## Cost of a row

One thread decodes and spools the 14 columns of a file, one request for each column, in ns for each row. Decompression, the roofline, is about 75 of those of the sorted file.

| Files | Before | After | Allocated bytes, before and after |
|---|---|---|---|
| Sorted | 423 to 484 | 282 to 382; 21% less relative to decompression | 342, 145 |
| Arrival order, beside a test suite | 723 to 841 | 675 to 696 | 582, 412 |

A third of the sorted figure is `page_path`. In arrival order, a fifth is restoring the order for a further request, and a seventh the reads of 256 small blocks.

The fill of 112 million events took 206 instead of 220 core-seconds, and 68 instead of 71 s. Its roofline is 25, so it **reaches an eighth, not half**. Its profile before these changes:

| Step | Share |
|---|---|
| Decompressing and decoding Parquet | 10% |
| Partitioning, encoding and spooling extracts | 16% |
| Building segments, of which shared dictionaries are 8 | 18% |
| Writing them | 7% |
| Exporting and importing the second copy | 13% |
| Compilers | 12% |
| Collector | 9% |
| Network | 6% |

No method has over 5%. A row is packed up to four times and its strings are hashed up to four times, so only a design without extracts and translation would come near the roofline.

## Source reads when workers change

40 million events (1.09 GB), eight one-thread workers of 220 MB on the same 4 cores, and 5,000 arriving rows a second, which are 0.65 MB. Each load, stream and decoded chunk was logged with its cause.

| Symptom | Cause | Change |
|---|---|---|
| A replacement read 93 MB beyond the arrivals, beside 396 copied | One late reply for an arriving file excluded its worker from all requests for 30 s, so that queries decoded what they could have copied | A timeout excludes a worker only from requests with one that is no longer, and arrivals come first. Then 15 MB beside 402, or 4%. That run also had fewer stalls, so the gain is not the change's alone. |
| Removing four of twelve workers read 495 MB, and copied nothing | The first workers of a cluster report nearly all units before they load any. Such a "former holder" replaced two absent owners with an empty disk | Reports from before a worker's first load are forgotten. Then 6 MB beside 309, at a lower query rate. |
| Not observed by itself | A suspicion of 300 ms moved a worker's chunks to other decoders | The fill keeps them with a suspected worker. |
| With a heavy client, 1.7 to 2.6 MB a second after the fill | About 80% of the decoded values were of arriving files: after timeouts of 1 s on saturated cores, and for scans that need buckets or columns which the arrival had not loaded. Each worker reads a small group of up to 32 files itself. The rest were loads of old files that got no copy | **Not changed** |

Join keys are no cause: in that run no stored column was discarded.

### Changes of workers at 60% of the peak

That was 323 queries a second in the first run and 280 in the second, both with arrivals. The first build lacks the decoders' lower priority and the fix for former holders; the second is the final one.
The added workers share the same 4 cores. No query failed, and 12 sampled answers of each run equal DuckDB's.

| Event | Worst p99 of 5 s, in ms: first run | Second run | Source reads beyond arrivals, and copied MB: first run | Second run |
|---|---|---|---|---|
| The first 20 s of arrivals, which add a partition column | 4,831 | 3,758 | 12 | 11 |
| Kill | 94 | 126 | 0 | 0 |
| Empty disk | 1,434 | 162 | 15, 402 | 4, 345 |
| Old disk | 162 | 193 | 4, 31 | 0, 31 |
| Add four | **21,340**; over 1 s for 45 s | **24,293**; over 1 s for 100 s | **262, 1,182** | **1,245, 1,118** |
| Remove them | 267 | 67, of which only 6 s had load | **484**, 0 | 0, 0 |

Four more JVMs overload the cores. Holders are then suspected, 61 and 80 times, and their queries go to workers that must decode. The second run also had 16 ejections for slow round trips, and the first none.
I did not find out whether those, the decoders' lower priority or chance made it so much worse. A load that waits 5 s for a decoder reads the files itself, which a lower priority makes more likely.
Repeat this with cores for the added workers, and with `sluice-decoder` at both priorities.

## Many workers

32 workers of 160 MB on the 4 cores filled in 218 s, and read 1.05 times the data, with 34 suspicions. The cores were idle for 0.4 s of it. Of 910 core-seconds, the compilers took 347 and the network 119.
So the earlier run lacked only CPU time. I did not run 200 workers again. Their 1.45 is consistent with the timeouts and suspicions above, but that is not shown.

## Missed

- The slowest cold query takes over 10 s at 112 million rows for each core. It is one of the largest tenant that starts in the first seconds, when the compilers take half of the CPU time.
- Under a closed loop that saturates the decoders, the fill stores almost nothing until the scans have decoded most hot columns.
- Each worker of a cold cluster parses all footers, which takes its first second or two.
