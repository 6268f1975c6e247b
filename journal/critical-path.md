# Each query's critical path, and its CPU time

## Problem

None of 45 retained slow queries had a wait reason or a worker. One with 4,184 ms elapsed and 6 ms of CPU time said "Not measured":
only queries that were predicted to be long had profiles. Those summed waits over instances, so 64 instances that each waited
a second for one slow producer showed 64 s of `exchange_data`, and nothing about the producer.

On a busy node, the query log also charged 68 s of CPU time for 41 s. Short runs were charged their wall-clock time.

## The path

| Option | Verdict |
|---|---|
| Sum each reason over instances | Does not add up to the elapsed time, and the victims outnumber the cause. |
| One state per worker, that of its most active instance | Needs a lock for each transition, and calls a worker with one running and 31 reading instances "computing". Not built. |
| Pass a vector of times with each wake-up and each exchange frame | Exact, but adds bytes to every frame and a copy to every wake-up. Not built. |
| A timer in each instance, and the last instance of each stage | Chosen. |

An instance reads the clock at the start and end of a run, and its waker does so once. A worker's end message has the times of the last instance of
each stage. The coordinator keeps the last of those over all workers, and traces the path only when someone reads it.

A stage's wait for input is divided among its inputs by the order of their ends. A producer usually lived longer than its consumer waited.
The excess is first removed from the producer's wait for credit, which delayed nothing while the consumer was busy, and then in proportion.

Clocks of machines are never compared. The time between the start message and the end message that the worker's own duration does not cover is
`network`. That also catches a worker that was paused before it read the start message. It misleads if a worker pauses after its last row
and before its end message: that worker is then named, for at most the time that its consumer waited.

## CPU time

Reading a thread's CPU clock takes 760 ns in a virtual machine, and `System.nanoTime` 27 ns. Two readings for each run would be 15% of a run of 10 µs.
`RunMeter` reads it once for each 200 µs of run time, which bounds the cost at 0.4% of a compute thread. A preemption makes its run long, and so causes the reading that deducts it.

## Measurements

One coordinator, three workers of one thread and the load generator shared three cores. The load was the dashboard workload on 20 million rows with 12 clients,
at 1,875 queries a second. Each figure is from one run.

| What | Result |
|---|---|
| CPU time charged in 15 s, and that of the workers' compute and I/O threads in `/proc` | 12.8 s and 14.2 s. The threads also schedule, which no query is charged for. |
| Timers, their messages and the tracing of paths | 112 of 13,112 samples of Java code in all nodes (Flight Recorder, 2 ms): 0.9%. The samples omit the kernel, and so the readings of the CPU clock. |
| The [sums by shape and interval](statement-statistics.md) | 153 samples: 1.2% |
| The query log with all its fields, which is off by default | 420 samples: 3.2% |

No alternating comparison of rates was made: a difference of 1% is below the variation between such runs.

Two slowdowns were injected under a load of 180 queries a second with a p99 of 10 ms:

| Slowdown | p99 | The slowest 1%, as the console shows them |
|---|---|---|
| One worker stopped for 120 ms of each second | 72 ms | `network` 95%, that worker 100% |
| One tenant added 40 clients | 764 ms | `run_queue` 74%, that tenant 100% |

A first version read the CPU clock before the time at the end of a run. One query on busy cores then had 388 ms of `computing` and 316 ms of CPU time.
The likely cause is that the kernel preempts a thread at that system call, so the order is now reversed. The effect of that was not measured.
