# Isolation: the tail is in the kernel's run queue

## Problem

At least 99% of light queries must stay within 3 times their idle latency beside heavy queries. The scheduler alone achieves that
(scheduler.md), but the real system reached 96 to 98% on one node and 86 to 90% on four workers. The median idle latency is about 0.6 ms,
so a delay of little more than a millisecond is a miss.

All figures are single runs of `bench slowdown` with 4 heavy clients, 10 to 30 s each, on 8-core virtual machines with the engine on 4 cores
and 100 million rows. Rows of one table ran on different hosts, and one configuration varied by over a percentage point between runs.
Without heavy clients, 98.6 to 99.98% were within 3 times.

## Wrong guess: collector pauses

| Collector, pre-touched 16 GB heap | Within 3x | p99 slowdown | Light queries/s without heavy clients |
|---|---|---|---|
| G1 (pauses of 14 to 36 ms) | 98.3% | 5.1 | 2,940 |
| G1, 128 MB young generation (5 to 8 ms) | 95.7% | 14.9 | 5,130 |
| ZGC | 97.8% | 6.0 | 3,510 |
| Generational Shenandoah | 97.0% | 9.4 | 3,570 |

Collectors without long pauses were no better. The small young generation's throughput was not repeated on the same host.

## The cause

Logging each miss showed that most were late by 2 to 4 ms, evenly over time, which suggests a wait for the kernel's timer tick. With three
compute threads on the four cores, 99.3% were within 3x. The likely mechanism is that a network thread which has just run is not eligible to preempt
a busy thread of equal weight, although it already asks for a short slice.

## Options

| Option | One node | Four workers on the same 4 cores |
|---|---|---|
| No change | 96.4 to 97.9% | 90.3% |
| Leave one core idle | 99.3% | |
| Compute threads at nice 5 | 95.7% (on the two-set build) | |
| **Compute threads at nice 10** | **99.7%** | |
| Compute threads under `SCHED_IDLE` | 99.8% | 91.9% |
| Two sets of threads: urgent levels at nice 0, long queries at nice 10 | 98.4%, 98.6% | 88.3%, 88.8% |
| Two sets, at nice 8 and 19 | 99.0% | 93.7% |
| Two sets, at nice 0 and `SCHED_IDLE` | | 92.8% |

The two sets were meant to let the kernel preempt a heavy query in the middle of a step, and across processes. They lost to the one-line change, so they
are only in `experiments/scheduler/background-threads.patch`. `SCHED_IDLE` would leave the engine 0.3% of a core that another process wants,
while it may hold a lock. Nice 10 leaves it 10%, and was chosen. I/O threads get the same value, or decoding would outrank cached queries.

## Open

Four workers remain far from 99% under every option, so the cause there is not the compute threads' priority. Not yet examined: a light
query's frames behind shuffle frames on a worker's only network thread, and long steps on its only compute thread.
Nor has the remaining tail with 32 heavy clients on one node. The committed change measured 99.2% and 99.3% on one node with 4 heavy clients,
97.1% with 32, and 87.4% on four workers.
