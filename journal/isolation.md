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

## What was left on 16 cores

The aim was still missed. No single cause was left; on four workers, each of these was 0.1 to 0.4% of the requests:

- A network or compute thread waits behind a ZGC worker or a compiler thread. A lower priority for those risks allocation stalls and a slow warm-up under saturation, and is untested.
- The query runs 2 ms longer with no wait in the kernel. Samples are in Java code; deoptimization, relocation in load barriers and the host are not told apart.
- An exchange thread preempts a foreground thread in spite of nice 10.
- The probe waits behind a heavy client in the load generator.

Beside heavy queries the median is 1.15 to 1.3 times the idle one, probably from shared caches and hyperthreads, which leaves less room under the limit.

## Headroom, and lower priorities for the JVM's threads

The variants were applied in turn to running nodes with `chrt`, `renice` and `taskset`, on 8-core virtual machines with 50 million rows. Each cell has two runs of 10 s: the share within 3x beside 4 heavy clients, and beside 32.

| Variant | One node, 6 cores | Four workers, 4 cores |
|---|---|---|
| None | 98.4, 96.0; 95.8, 96.1 | 99.1, 98.7; 99.7, 99.6 |
| ZGC's workers at `SCHED_IDLE` | 98.6, 96.9; 97.1, 97.0 | 98.4, 99.4; 99.5, 99.8 |
| And C2 | 97.3, 94.4; 98.6, 95.9 | 99.2, 98.5; 99.7, 99.3 |
| ZGC's workers and the compilers at `SCHED_BATCH`, nice 10 | 97.7, 98.5; 95.8, 97.8 | 98.9, 99.0; 99.6, 99.5 |
| Headroom: those, the background and the I/O threads kept off one core | 85.8, 99.6; 97.8, 98.9 | 99.3, 98.3; 99.7, 99.2 |

None differs by more than a variant differs from itself, so none was built. A trace of the context switches shows why: on one node, all waits of the engine's threads behind other threads made up 0.1 to 0.3% of the requests,
and the collector and the compilers were not among the largest. Another 0.5% was the client's thread waking on an idle core, which is the host's delay, and 0.9 to 1.8% had no wait in the guest's kernel at all.
Without heavy clients, that machine later reached only 97.6%. Headroom may still pay on 16 quiet cores, where it was not tried.

On four workers the largest cause in the guest, about 0.4%, is two threads of light queries on one core while other cores run background threads.

Safepoints have a priority inversion: a background thread that has lost its core delays every other thread. A warm node took 40 ms to reach one safepoint in about a minute of heavy load, and under 2 ms for the others. That is one request
of a closed loop, but it shows in the p99 of an open one. It is not fixed.

## Heavy queries in the light queries' tenant

Beside 4 and 32 such clients, 93% and 74% had been within 3x. Starting heavy queries counted in the tenant's backlog, which then demoted its light ones. Counting only the foreground levels gave 99.0% and 98.0% on a machine whose noise was 99.4%.

## Predicting heavy queries

Every heavy query started at level 5 or above and in the medium class of admission, so 32 of them ran at once and competed with the larger light queries. A statement that is not interactive now starts at half of the CPU time per row of its
earlier executions. Known heavy queries then go straight to level 6 or 7, and four of a tenant run at a time. This was measured only together with faster multistage plans, and on other hosts:

| Within 3x, 4 cores | One node | Four workers |
|---|---|---|
| No heavy clients, two runs | 99.7, 97.1 | 99.9, 99.6 |
| 4 heavy clients | 98.8, 99.9 | 99.7, 99.3 |
| 32 heavy clients | 99.8, 98.9 | 99.5, 99.6 |
| 32 heavy clients of 32 tenants | 99.8 | 99.1 |
| 4 and 32 in the light queries' tenant | 99.9, 99.9 | 99.8, 99.8 |
| 4 that do not end within the run | 99.9 | 99.7 |
| Light queries of 0.2 core-seconds, beside 4 and 32 | 157 of 157, 137 of 137 | 32 of 32, 25 of 25 |
| 64 partitions forced, beside 4 and 32 | 99.6, 99.4 | 99.0, 98.6 |
| `--max-query-memory 300MB`, beside 0, 4 and 32; two runs | 99.0, 97.7, 98.3; 99.5, 98.5, 98.6 | |
| Dashboard loads beside 0, 4 and 32: p50; p99 in ms | 2.4, 1.8, 1.9; 28, 27, 27 | 3.0, 3.2, 2.5; 25, 43, 29 |

Busy cores wake faster than halted virtual ones, so the median slowdown on these machines is 0.5 to 1.05. That flatters the shares.

At half of peak light throughput on one node, four heavy clients raised p50 from 0.83 ms to 0.86, 1.29 and 0.94 ms and p99 from 9.4 ms to 137, 14.9 and 13.6 ms, and kept 39, 32 and 33% of their throughput. On four workers, p50 went from 1.32 to 1.41 ms and
p99 from 16 to 35 ms, with 33% kept. Those runs precede the prediction. With it they kept 37 and 38%; p99 was 12.6 ms on one node, and 349 ms on four workers that were probably still loading their caches.
At saturation the prediction raised light throughput from 62% of that without heavy clients to 85 and 94%, and the heavy queries kept 14 to 17%.

## Tenant policy on real processes

Two coordinators and two workers, 20 million rows, clients on both coordinators:

| Setting | Result |
|---|---|
| `--tenant-concurrency c=2`, six clients | Two queries ran and four waited |
| `--tenant-memory d=100MB`, four heavy clients | A worker's queries held at most 89 MB in samples 0.4 s apart, with no error |
| `--tenant-weight a=3`, one query of `a` against four of `b` | 11.4 against 5.8 CPU seconds: 2 to 1. The query had only as many instances as threads, so `a` often had none queued, and a tenant keeps no credit then. |

## Following the chain of wake-ups

The traces above named the longest wait that overlapped a slow request, and half of the requests had none. `critical_path.py` instead walks back from the client's thread through each thread's waker, and adds CPU samples. A running thread without samples was stopped by the host.
One node on 4 or 6 cores, 50 million rows, traces of 8 s beside 4 to 32 heavy clients, as a share of all requests:

| Cause | Quiet host | Host with 3 to 5% stolen time |
|---|---|---|
| The host is slow to resume a halted core, nearly always the client's | 0.05 to 0.4% | 1.0 to 1.1% |
| A compute or network thread runs too long. Its most frequent samples in the JVM are method entry barriers after a collection. | 0.1 to 0.15% | 0.3% |
| A thread of the light query waits behind a background thread | 0.05 to 0.1% | 0.05% |
| It waits behind a compiler or collector thread | 0.02 to 0.06% | 0.05% |

The third row contradicted my belief that the kernel always preempts `SCHED_IDLE`. The likely mechanism: EEVDF picks only among threads that have not exceeded their share, so it passes over one that has just run, and does not look again until the next tick.
Background threads now call `sched_yield` every 100 µs. That was inconclusive before, when each variant had a process of its own. This time the variants alternated in one process, four runs of 9 s each beside 8 heavy clients, with idle-priority loops that kept the client's cores from halting.

| Requests beyond 3 times | One node | Four workers, noisy host |
|---|---|---|
| Before | 0.49, 0.40, 0.33, 0.20% | 0.70, 0.94, 1.05, 0.59% |
| Background threads yield | 0.21, 0.16, 0.22, 0.32% | 0.64, 0.60, 1.50, 1.79% |
| **And compilers and collector under `SCHED_BATCH`** | 0.14, 0.17, 0.10, 0.21% | 0.56, 0.79, 0.51, 1.07% |
| And those at nice 8 | 0.20, 0.12, 0.18, 0.14% | 0.43, 1.53, 0.23, 0.68% |

Heavy throughput did not change. The four workers' host hides any difference.

A waking thread preempts only one with a longer quantum. Alternating every 1.3 s for two minutes, with 30,000 to 64,000 requests in each cell:

| Requests beyond 3 times | One node | Four workers, two hosts |
|---|---|---|
| The kernel's default quantum | 0.13% | 0.69, 0.76% |
| 6 ms for compilers, collector, I/O and exchange threads | 0.09% | 0.50, 1.03% |
| **1 ms for foreground threads** | 0.05% | 0.59, 0.76% |

I also suspected deoptimization, since heavy queries take branches that light ones never do. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` cut the compiler's time after the first heavy queries to a quarter, but not the misses (99.67% against 99.71%), and it cost 15% of the throughput.

## A longer burst before the floor

At half of the peak rate, light queries often keep all threads busy for more than 8 ms. The floor then gave heavy queries foreground turns, with their long steps, although they were getting half of the CPU anyway.
Background levels now wait for 100 ms. Variants alternated every 5 s in one open loop; the figure is the median of twelve intervals' p99.

| | One node | Four workers |
|---|---|---|
| No heavy clients (seven intervals) | 9.6 ms | 9.4 ms |
| 4 heavy clients | 12.1 ms | 12.2 ms |
| **With the longer burst** | 9.6 ms | 10.5 ms |
| And background threads park while all foreground threads are busy | 9.2 ms | 10.1 ms |

The last variant was meant to let the kernel separate two foreground threads that share a core, which is the largest wait under that load. Its gain is within the noise, and it idles cores, so it was not adopted.
At saturation heavy queries still keep 17% of their rate on one node.

## Heavy queries of one tenant

All heavy queries of the dashboard workload read all tenants, and the engine had come to rely on that. A costly statement over one tenant's rows counted as interactive: each execution spent its first 134 ms on the foreground threads, it occupied a thread in the eyes of
placement until it ended, and it shared its tenant's short slots. Over 24 of them made a backlog, which demoted that tenant's light queries too.

Now the statement's predicted work starts it at level 5 in the medium class, much shorter queries may take its threads, and only queries of the same or a higher level count toward a query's backlog.
`heavy_tenant_usage.sql` on 4 cores, single runs, within 3 times beside 4 and 32 clients:

| Heavy queries | Before | After |
|---|---|---|
| Of any tenant, one node | 99.2%, 98.5% | 99.6%, 99.7% (the first two changes) |
| Of the light queries' tenant, about 150 ms each, one node | 98.1%, 0% with a median slowdown of 1,382 | 99.7%, 99.1% (the same) |
| The same on four workers | 97.5%, 96.6% | 99.8%, 99.7% (all changes) |
| Of any tenant, four workers of 4 GB | 98.9%, 98.5% | 98.2%, 95.9% (the first two changes) |

In the last row the idle median was 1.09 ms before and 0.78 ms after. Its trace showed entry barriers: with less inlining the query allocated an object for each row (jvm-options.md), so the small heaps were collected all the time.

Clients whose queries stay under 134 ms are light by the scheduler's definition. Beside 4 or 32 that fill all cores with queries just below that, 95 to 96% of the requests stay within 3 times.

The cost falls on the largest light queries under saturation, which now wait for all shorter ones from their start. With 200 million rows and 64 clients on 6 cores, in single runs, the mix kept its rate (3,702 and 3,912 queries/s) while p99 rose from 237 to 312 ms.
For `large-tenant` the rate went from 127 to 138, p50 from 471 to 183 ms and p99 from 737 to 1,263 ms. One client of it, alternating in one process, got 78, 85 and 88 queries/s before and 79, 86 and 80 after.

## What is left

docs/performance.md has the last figures. In all of those runs on 4 cores there was no error, and none of 1,260 sampled answers was wrong.

On 16 cores, four workers went from 77 to 99% (two runs before these changes) to 99.5 to 99.9%. A build in between, with a shorter warm-up, reached only 95.3% without any heavy client. It did not yet back the coordinator's heap in advance, which is my unverified explanation.

| Miss | What is known |
|---|---|
| One node on 16 cores: 96.1 to 99.2% in one run | Not traced. Before these changes, three runs of one user on a quieter machine gave 98.9 to 99.5%, so a regression is possible. Candidates: the 48 GB heap is now backed while heavy queries run, and a collapse cannot be preempted; the soft limit makes collections more frequent until then. |
| Large light queries on four workers of one thread: 84 to 98% | All were within 3 times in a run before these changes. Their start level is not the cause: alternating it gave 84, 91 and 97% with the old one and 87, 98 and 95% with the new. Their background threads give way to every exchange thread, and have the kernel priority of other workers' heavy queries. |
| Heavy queries keep 17 to 19% at half of the peak rate on four workers, and p99 was 110 ms in one of two runs | The peak is now that of 64 clients, whose messages share system calls, so half of it probably takes most of the 4 cores. At half of the rate of 16 clients they kept 32 to 52%. |
| The first phases of a new cluster on 4 cores: 96.5 to 99.7% | Five JVMs need over two minutes of those cores to compile and to back their heaps. |
