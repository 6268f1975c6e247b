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
