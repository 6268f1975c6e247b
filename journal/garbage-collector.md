# Garbage collector and heap pages

## Problem

Once the kernel's run queue was fixed (isolation.md), the trace attributed most remaining slow light queries to G1's pauses: 0.7% and 1.7% of all
requests on four workers with 4 and 32 heavy clients, and 2.3% and 6.2% on 16 cores. An earlier comparison had found no collector better than G1,
because the kernel's waits hid the difference.

## Collectors

One node on 4 cores, 8 GB, 50 million rows, with background threads. Single runs of 8 s on a host with a load average of 20 to 45.

| Collector | Within 3x with 4 and 32 heavy clients | A later series, after 22 s of warm-up | Light queries/s in that series |
|---|---|---|---|
| G1, 20 ms goal (pauses of 9 to 28 ms, 3 a second) | 99.36%, 99.09% | | |
| Generational Shenandoah | 99.52%, 98.84%, with degenerated collections of up to 100 ms | 99.26%, 98.63% | 3,516 |
| Shenandoah | | 99.16%, 98.11% | 3,907 |
| **ZGC** | 99.70%, 99.11% | 98.83%, 98.67% | 4,107 |

One node hardly separates them, because a pause delays only the one request in flight. Four workers with 2.5 GB each do: 98.2% and 97.2% with G1,
99.0% and 98.8% with ZGC. On 16 quiet cores with 200 million rows, single runs:

| | Light queries/s, one node | Four workers | Misses in pauses, one node | Four workers |
|---|---|---|---|---|
| G1 | 7,547 | 6,125 | 0.4%, 0.8%, late by about 200 ms | 2.3%, 6.2% |
| ZGC | 7,674 | 5,845 | none listed | none listed |

ZGC costs no measurable throughput: the engine's data is in primitive arrays, which have no barriers. It has no compressed pointers, so the AOT cache does not apply,
and it needs free heap to run concurrently. Heaps under 2 GB therefore keep their collectors; that threshold was not tuned. An 8 GB node peaked at 8,678 MB resident,
under its limit of 9,211 MB.

## Untouched pages

With ZGC, 32 heavy clients still delayed 8% of the light queries on 16 cores, by 2 ms and while they were running. The heavy queries grow the heap, so light
ones allocate from new pages too. Committing one 2 MB page takes about 1.6 ms in this virtual machine, under a lock of the heap's file.

| Option | Result |
|---|---|
| `-Xms` equal to the cap | Starts 0.8 s per GB later, and the 8% were measured with it |
| And `-XX:+AlwaysPreTouch` | 10 s to start an 8 GB node, with Shenandoah too. The default cap of a 128 GB machine would take over a minute. |
| A thread that allocates garbage | ZGC collects before the heap is full, so it stopped at 84%. The rest delayed 0.6% on 4 cores. |
| Threads that read the heap's file through a mapping | The pages exist, but ZGC still commits and maps them on demand: 5.9% blocked and 3.7% slow on 16 cores. Two threads had also covered only 37 of 60 GB after 45 s. |
| **That, with a thread for 4 cores, and then filling the heap with softly held arrays** | Chosen; the last row of the 16-core table in isolation.md |

It starts when a tenth of the heap is in use, so a node that only ever sees small data stays small. The price is that a busy node holds its whole cap.

## Touching only what is needed

That design had a cost that the isolation runs did not show. On a fresh virtual machine the host provides a page at its first touch, at 3 to 4 s for each gigabyte. The pre-touch took 35 of a new node's first 200 CPU seconds,
and ZGC's garbage, which spreads over the whole heap, still overtook it. The light mix allocates 0.8 GB a second on 4 cores: a node that served 3,821 queries/s served 744 while it allocated from untouched pages.

`HeapSizer` now sets `SoftMaxHeapSize` after each collection, and pre-touches at nice 19. New nodes of 16 GB with 4 cores and 50 million rows, one run on each of two hosts:

| First 50 s | Queries/s | System CPU seconds | Heap in GB |
|---|---|---|---|
| Pre-touch of the whole heap | 346, 645 | 62, 66 | 10.6, 14.4 |
| Soft limit of 1.5 times the live data and 256 MB for each thread | 822 | | 6 |
| **1.1 times and 256 MB** | 909, 2,937 | 23, 33 | 4.7, 5.0 |
| 1.1 times and 100 MB | 1,005, 1,843 | 23, 25 | 4.1, 4.1 |
| G1 with a young generation of 512 MB and huge pages | 647, 1,471 | 40, 40 | 7.4, 7.5 |

The smallest limit doubled the collector's time and gained nothing clear. The 2,937 fell in a quiet minute of that host.

A first version touched pages with a volatile read whose value it dropped. C2 removed the read, so after a few gigabytes the limit raced ahead of the pages. The kernel's trace point `mm_khugepaged_scan_file` showed the holes. It now uses `MADV_POPULATE_READ`.

## Huge pages, and what ZGC costs

ZGC's heap is a shared-memory file, for which Linux disables transparent huge pages by default. `MADV_COLLAPSE` works regardless, so the pre-touch uses it. Committing a huge page is then one fault, and the arrays that filled the heap are gone.

Alternating runs of 6 s varied by 10% and decided nothing. These four nodes of 6 GB ran at the same time on the same cores, and the figure is their CPU time for each scanned row, relative to the default. Each is the mean of 2 to 5 rounds of 25 s or more.

| Option | Light mix | `heavy_company_usage` |
|---|---|---|
| ZGC on 4 KB pages | +5% | +3% |
| G1 with huge pages and compressed pointers | -5% | -2% |
| `-XX:-UseCountedLoopSafepoints` | -2% | -1% |
| `-XX:-UseCompactObjectHeaders` | +3% | +5% |

So "no measurable throughput" above was wrong: ZGC had cost 10% against G1, and now costs 5%. G1 still misses the isolation aim (97.1 to 98.8% in four runs). Loops keep their safepoints, because one long loop of a user's function would otherwise stop every tenant.

After each phase of a collection, the first call of every compiled method takes a slow path that patches its barriers. A query enters hundreds, so the first few after a collection are 1 to 2 ms late. That is now the largest cause inside the engine (isolation.md).
Only fewer collections would help. Four heavy clients allocate 1.3 GB a second on 4 cores, with no site above 15%.

Trimming the native heap held the allocator's lock for up to 20 ms, which delayed up to 0.14% of the requests on four workers. Nodes from 3 GB have room for that memory, and trim every 30 s instead of every 5.

## A full heap

With 200 million rows, 4 threads and 2 GB, the cache evicts all the time and 500 MB of the heap are free. ZGC then collects five times a second, takes a sixth of the CPU time, and stalls 400 to 4,300 allocations a minute. Queries a second in the last 20 s of single runs of 65 s:

| Default | `ZTenuringThreshold=1` | `=6` | `ZFragmentationLimit=15`, `ZYoungCompactionLimit=40` | `ConcGCThreads=2` |
|---|---|---|---|---|
| 759 | 911 | 662 | 820 | 859 |

The default's own intervals ranged from 616 to 985, and no option removed the stalls, so none was adopted. ZGC needs about 256 MB of free heap for each busy thread, which is a cap of 1 GB for each. A cache that shrinks while collections follow each other is untried.
