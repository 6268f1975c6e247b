# Isolation: the queues outside the scheduler

## Problem

At least 99% of light queries must stay within 3 times their idle latency beside heavy queries. The scheduler alone achieves that
(scheduler.md), but the real system reached 96 to 98% on one node and 86 to 90% on four workers. The median idle latency is about 0.6 ms,
so a delay of little more than a millisecond is a miss.

All figures are single runs of `bench slowdown` with 4 heavy clients, 10 to 30 s each, on 8-core virtual machines with the engine on 4 cores
and 100 million rows. Rows of one table ran on different hosts, and one configuration varied by over a percentage point between runs.
Without heavy clients, 98.6 to 99.98% were within 3 times.

## First guess: collector pauses

| Collector, pre-touched 16 GB heap | Within 3x | p99 slowdown | Light queries/s without heavy clients |
|---|---|---|---|
| G1 (pauses of 14 to 36 ms) | 98.3% | 5.1 | 2,940 |
| G1, 128 MB young generation (5 to 8 ms) | 95.7% | 14.9 | 5,130 |
| ZGC | 97.8% | 6.0 | 3,510 |
| Generational Shenandoah | 97.0% | 9.4 | 3,570 |

Collectors without long pauses were no better, because a larger cause hid the difference (garbage-collector.md). The small young generation's throughput was not repeated on the same host.

## The cause

Logging each miss showed that most were late by 2 to 4 ms, evenly over time, which suggests a wait for the kernel's timer tick. With three
compute threads on the four cores, 99.3% were within 3x. The likely mechanism is that a network thread which has just run is not eligible to preempt
a busy thread of equal weight, although it already asks for a short slice.

## First options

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

That change measured 99.2% on one node with 4 heavy clients, 97.1% with 32, and 87.4% on four workers. The guesses for the rest were frames behind shuffle frames
and long operator steps.

## Tracing instead of guessing

`experiments/isolation` joins the engine's events, the safepoint logs and the kernel's context switches, and names the largest wait of each slow request.
Engine on 4 cores, 50 million rows, single runs of 8 s, as a share of all requests:

| Wait | One node, 4 heavy clients | One node, 32 | Four workers, 4 |
|---|---|---|---|
| A compute thread is descheduled for another compute, I/O, compiler, collector or network thread | 0.6% | 1.8% | 7.2% |
| Collector pause | 0.3% | 0.4% | 3.2% |
| A network thread waits for a core | 0.1% | 0.2% | 2.3% |
| A long operator step | none listed | none listed | none listed |
| All, with the small causes | 1.25% | 2.97% | 15.1% |

- Long steps were a wrong guess. Those above 0.3 ms have a median of 0.4 ms, mostly in aggregation, join and sort. Few reach 10 ms.
- Nice 10 was half of the problem. It made the thread that ran a light query lose its core to every compiler and collector thread.
- No priority had helped four workers because each node ran under its own `setsid`. With autogroup, Linux shares the CPU equally between sessions, whatever their threads' priorities.
  That also spoiled the first comparison of two sets of threads, which had never been run with `SCHED_IDLE` on one node.

## Background threads

Long queries now run on a second set of threads under `SCHED_IDLE`. The kernel preempts them at once and places a waking thread on their cores, so a loaded machine
looks idle to a light query, and the length of a step no longer matters. One set cannot do this: leaving `SCHED_IDLE` needs a privilege.

| 4 cores, within 3x with 4 and 32 heavy clients | One node | Four workers |
|---|---|---|
| Before | 98.75%, 95.96% | 86.9% |
| Background threads, and one session for all nodes | 99.36%, 99.09% | 98.23%, 97.18% |
| And ZGC | 99.70%, 99.11% | 99.01%, 98.75% |

The price is starvation: an idle-priority thread gets 0.3% of a contested core, while it holds a task and perhaps a lock. So a background thread parks when it was preempted and the
foreground threads need its core, the foreground threads serve the floor, and a run that waited 0.5 s moves all levels to them for up to 10 s. A first version parked a background
thread whenever a light query ran; the kernel's trace showed cores idle until its next wake-up.

## Sixteen cores

The same build was much worse on 16 quiet cores with 200 million rows, where heavy queries allocate and shuffle four times as fast and the probe sends a third as many requests.
Single runs of 8 s, about 2,000 to 3,500 requests each. Each row adds to the one above.

| Change | One node, 4 and 32 heavy clients | Four workers |
|---|---|---|
| Background threads with G1 | 97.6%, 95.7% | 91.0%, 80.2% |
| ZGC | 99.1%, 86.2% | 93.1%, 85.6% |
| Separate threads for links to coordinators; large scans start in the background, from 134 ms instead of 34 ms; heap file pre-touched; heavy clients stream their results | 98.6%, 83.5% | 93.5%, 91.6% |
| Exchange threads at nice 10 | | 96.4%, 94.7% |
| Heap committed in advance; the load generator uses ZGC and thread priorities | 98.4%, 97.3% | 97.7%, 96.1% |

The third and fifth rows' changes were measured together, but the trace separates them. Waits between coordinator and worker with no kernel cause, which were start messages behind shuffle
frames on one thread, fell from 1.9% and 5.9% to under 0.5%. Waits for new heap pages fell from 9.6% to about 0.2% (garbage-collector.md). About 2% of the misses on four workers were inside the load
generator, and it lowered the noise from 1.1% to 0.2%. Starting large scans in the background has no figure of its own. The 134 ms boundary keeps the slowest percent of light queries off the background threads.
Nice 10 did not lower throughput at 64 partitions on 4 cores (823 and 680 queries/s against 746 and 649).

Not adopted:

| Option | Result |
|---|---|
| A 300 µs kernel slice for the foreground threads | 94.9% and 93.7% on four workers, against 96.4% and 94.7% |
| `sched_yield` every 100 µs on the background threads, for a foreground thread that lost its core | One node: 99.5% and 98.7%, then 98.9% and 98.6%. Four workers: 96.9% and 94.7%, then 98.1% and 97.4%. Inconclusive: the idle median moved between 0.53 and 0.81 ms from run to run, and one node's heap may still have been growing in the run without it. |

## Open

The aim is still missed on 16 cores. No single cause is left; on four workers, each of these is 0.1 to 0.4% of the requests:

- A network or compute thread waits behind a ZGC worker or a compiler thread. A lower priority for those risks allocation stalls and a slow warm-up under saturation, and is untested.
- The query runs 2 ms longer with no wait in the kernel. Samples are in Java code; deoptimization, relocation in load barriers and the host are not told apart.
- An exchange thread preempts a foreground thread in spite of nice 10.
- The probe waits behind a heavy client in the load generator.

Beside heavy queries the median is 1.15 to 1.3 times the idle one, probably from shared caches and hyperthreads, which leaves less room under the limit.

The final checks point to three further causes, none of them fixed:

- With heavy queries charged to the light queries' own tenant, 93% and 74% were within 3x. Heavy queries at levels 5 and 6 count in the tenant's backlog, so 32 of them can demote its light
  queries to level 6. That was not traced. The backlog should count only the foreground levels for a short query.
- A tenant's backlog waits at a low level but is admitted at once, and its queries advance in turns. With 1,000 queries of the largest tenant they held 3.4 GB, the pool
  reached its cap and ZGC stalled allocations; in one run the other tenants' p99 was 5.7 s. The backlog should run oldest first, or wait in admission.
- A cold cache loads at nice 10, now below the foreground threads. Open-loop runs in which heavy queries filled the pool had single light queries of 2 to 10 s. Eviction followed by such loads is the suspect.

## Tenant policy on real processes

Two coordinators and two workers, 20 million rows, clients on both coordinators:

| Setting | Result |
|---|---|
| `--tenant-concurrency c=2`, six clients | Two queries ran and four waited |
| `--tenant-memory d=100MB`, four heavy clients | A worker's queries held at most 89 MB in samples 0.4 s apart, with no error |
| `--tenant-weight a=3`, one query of `a` against four of `b` | 11.4 against 5.8 CPU seconds: 2 to 1. The query had only as many instances as threads, so `a` often had none queued, and a tenant keeps no credit then. |
