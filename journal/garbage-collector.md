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
