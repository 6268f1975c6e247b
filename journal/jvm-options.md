# JVM options

A node must keep resident memory under 1.1 times its cap plus 200 MB, pause briefly, reach full
speed soon, and start cheaply enough that hundreds fit on a machine. All figures come from a 32-core
virtual machine that other work shared, with load averages of 10 to 60. They are single runs unless
several are listed, so trust counts and memory sizes more than times.

## Dividing the cap

The heap gets the cap, and the pool 75% of it. Three workers with `--memory 256MB` (limit 481 MB)
ran four heavy and two light dashboard clients on 200 million rows with no error, and peaked at 392,
399 and 392 MB. Native memory tracking showed 25 MB of metaspace, 21 MB of code and a 31 MB peak in
compiler arenas. A 4 GB node peaked at 4,335 MB (limit 4,705), and a 1 GB node at 1,242 (limit 1,326).

## Collector

Heaps from 2 GB have since moved to ZGC; see garbage-collector.md.

Light mix, 20 million rows, 4 GB, two threads, 15 s after 40 s of warm-up:

| Collector | Compute time per query | Pauses | Median, longest |
|---|---|---|---|
| G1, 20 ms goal | 462 µs | 11 | 10.0, 17.1 ms |
| Parallel, 256 MB young | 489 µs | 36 | 9.9, 17.9 ms |
| ZGC | 606 µs | 6 | 0.3, 9.4 ms |

The machine's load changed between these runs and C2 was still compiling, so they show only that
nothing clearly beats G1. ZGC's pauses make it worth another look on a quiet machine.

At 256 MB, with eight heavy clients on 20 million rows, one worker had:

| Collector | Full collections | All pauses | Peak resident |
|---|---|---|---|
| Serial | 71, median 146 ms | 15.1 s | 395 MB |
| G1 | 17, median 130 ms | 9.4 s | 400 MB |

G1 pauses less, but I kept the serial collector up to 512 MB. G1 rounds each large array up to whole
regions, the pool does not count that waste, and an exhausted heap ends the node.

That waste is real. A 1 GB node with the default 1 MB regions and six heavy clients had up to 481
humongous regions and repeated evacuation failures. With 8 MB regions it had at most 13 such regions
(104 MB), and 67 marking cycles instead of 121. Regions are now 1/128 of the heap, at most 32 MB.

## Young generation

I expected a large young generation to be free. But G1 spreads it over up to 60% of the heap, and the
first touch of a page is slow in a virtual machine: page zeroing was 11% of the I/O threads' samples
in a cold start. First 40 s of the light mix, 8 GB, four threads, two runs each:

| | System CPU time, of about 158 s in all | Peak resident | Best 5 s |
|---|---|---|---|
| Default | 39.4, 35.7 s | 6.8, 7.7 GB | 5,815, 6,675 queries/s |
| `-XX:MaxNewSize=1g` | 15.3, 21.5 s | 3.2, 3.1 GB | 7,610, 7,439 queries/s |

The young generation is now 256 MB per thread, at most 4 GB and a quarter of the heap.

## Compilation

C2 spends 33 s on 2,340 compilations in the first 30 s of the light mix, spread over all packages;
the largest single method takes 7%. `-XX:InlineSmallCode=1000`, alone or with
`-XX:FreqInlineSize=150 -XX:MaxInlineLevel=8`, changed the ramp by less than the noise. Not adopted.

Each JVM compiles for itself, so a cluster on few cores starts slowly. With a coordinator, three
workers and the load generator on two cores, one worker spent 9.5 s in C2 and 4.8 s on queries. Queries
per second with four light clients and a heavy one on 2 million rows, from a cold start:

| | 10 to 15 s | 25 to 30 s | 45 to 50 s |
|---|---|---|---|
| Default | 1 | 4 | 47 |
| Ten times higher C2 thresholds | 2 | 4 | 68 |
| Compiler threads at nice 6 | 5 | 67 | 162 |
| C1 only | 71 | 395 | 399 |

The demo therefore uses C1 alone below eight cores. Nodes keep the default: I did not measure how
much a lower priority delays full speed on a busy machine, and C1 does not vectorize.

## Direct memory

Netty's default adaptive allocator keeps chunks per thread and size class. With 32 network threads,
64 clients and results of varied sizes it reached the 83 MB limit of a 1 GB node, and the failed task
left its client waiting. The pooled allocator with 1 MB chunks sizes its arenas from the limit, and
used 29 MB in the same test. An `Error` in a connection's task now closes that connection.

## Start-up

| Node without TLS, 96 MB | Ready after | First query | Private memory |
|---|---|---|---|
| No cache | 2.2 s | 0.88 s | 106 MB |
| AOT cache | 1.2 s | 0.60 s | 96 MB |
| And no relocation of the archive | 1.1 s | 0.60 s | 81 MB |
| And without the Vector API's module | 1.0 s | 0.36 s | 67 MB |

Scans need that module. Training takes 12 to 15 s, more than a few starts save, so only
`--profile small` and `bin/sluice aot-cache` create the cache.

With TLS a small worker took 6.4 s of CPU time to start and join. Netty initializes Bouncy Castle
whenever it is on the class path, where it was only to generate certificates; with keytool instead,
the start took 4.8 s. Netty also passes each key through an in-memory PKCS #12 store with 10,000
PBKDF2 rounds; with one round, 3.6 s. Ten times higher compile thresholds saved another 12%, and I
left them out because they delay full speed. Forty small workers started and joined over TLS in 11 s.

## Method profiles in the AOT cache

I expected profiles to shorten the ramp, because C2 could start without waiting for counters. `experiments/warm-up/run` trains on the
`observability` workload, then starts a coordinator and four workers on 4 cores with 20 million dashboard rows. Queries per second
in consecutive runs of 10 s, two starts each:

| Cache | First | Second | Third | Fourth | Fifth |
|---|---|---|---|---|---|
| None | 7, 6 | 84, 105 | 541, 528 | 2,378, 2,663 | 5,579, 5,008 |
| Classes | 8, 9 | 160, 201 | 1,086, 1,257 | 3,586, 4,052 | 5,474, 6,432 |
| Classes and profiles | 8, 9 | 114, 184 | 690, 1,159 | 3,292, 4,261 | 5,756, 6,153 |

Classes bring the ramp forward by about half a run, and profiles add nothing. Five JVMs that each need about 30 s of C2 time keep four cores busy
for 40 s, whenever they start. The cache stays without profiles. Only cached machine code would help, which JDK 25 does not have.

## Less inlining on nodes with few threads

The earlier trial of inlining limits was too mild. With four JVMs on the same cores, in single runs on a busy machine:

| Options | C2 time, before and after | Ramp | Warm speed |
|---|---|---|---|
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 46 s, 19 s | Twice the queries | Light mix -1% and +7%; TPC-H 1 took 6% and 21% more CPU |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=800 -XX:MaxInlineLevel=5` | 81 to 87 s, 54 s | 2,423 queries/s in the fifth 10 s, against 820 to 1,593 | Not measured |

Nodes of one or two threads use the first. Larger nodes have the cores to compile soon, and keep the faster code.

## Restarting a node of four threads

The aim is 80% of full speed 15 s after a restart with the disk cache. Queries a second in each 5 s, 50 million rows, single runs.

| Options, on a slow host | 10 s | 15 s | 20 s | 25 s | 30 s | 45 s |
|---|---|---|---|---|---|---|
| Default | 163 | 563 | 835 | 1,200 | 1,127 | 3,472 |
| `CICompilerCount=8` | 78 | 312 | 698 | 955 | 2,258 | 3,672 |
| And `InlineSmallCode=1000` | 115 | 452 | 698 | 1,810 | 2,226 | 3,685 |
| And instead `InlineSmallCode=600`, `MaxInlineLevel=6` | 143 | 738 | 1,145 | 2,581 | 3,218 | 4,204 |
| Only `FreqInlineSize=100`, `InlineSmallCode=1000` | 225 | 980 | 1,824 | 2,740 | 3,154 | 3,562 |
| **On a fast host** | | | | | | |
| Default | 2,491 | 4,261 | 6,202 | 8,195 | 7,622 | 9,084 |
| An AOT cache with profiles, trained on this workload | 2,788 | 6,094 | 7,990 | 7,723 | 8,370 | 8,194 |

The AOT cache does work with ZGC, if it is created with it. Even with ideal training it gains only about 4 s, so nodes do not record their own.

`FreqInlineSize` is what matters. Measured side by side, as in garbage-collector.md:

| Options | CPU time for each row in the first 110 s | Warm light mix | Warm heavy query |
|---|---|---|---|
| `FreqInlineSize=100`, `InlineSmallCode=1000` | -51% on the slow host, -18% on the fast one | +2% | +2% |
| **`FreqInlineSize=150`** | -34% on the slow host | -1% | +1% |

Nodes of three to eight threads use the second.

It has a price that those workloads did not show. A method of 150 to 325 bytes that returns a record is no longer inlined, so the record is allocated: a query that multiplies an interval in each row took 81 ms instead of 50, until that helper was split.
Over the 57 `families` queries of one run on busy cores, the geometric mean did not change (0.96), and six took over 1.25 times as long, as did eight with a limit of 220.
