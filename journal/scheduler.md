# Scheduler

## Problem

Light queries take 0.1 ms to a core-second, nobody labels them, and 99% of them must stay within 3
times their idle latency beside 32 heavy queries. The median one takes well under a millisecond, so
waiting for even one 1 ms quantum breaks the promise. A worker also holds 6,400 parked instances and
must start 200,000 a second.

## Options

`experiments/scheduler`, 3 compute threads and 1 client thread pinned to 4 cores of a shared 32-core
EPYC virtual machine (load average 4 to 12 from other work), one run each. 6,400 instances are parked.
Light queries are 300 single tasks of 4 to 400 steps of about 30 us, one at a time; the load is 32
heavy queries of 3 tasks each. Resident bytes include class loading, so differences under 1 KB mean
nothing.

| Engine | Starts/s | Resident bytes per parked instance | Idle CPU | Slowdown p50 | p99 | Within 3x |
|---|---|---|---|---|---|---|
| Strict levels with preemption and a floor, 1 ms quantum (chosen) | 1,102,566 | 1,339 | 0% | 0.95 | 1.08 | 100% |
| The same, 0.25 ms | 966,378 | 1,712 | 1% | 0.95 | 1.08 | 100% |
| The same, 10 ms | 1,085,302 | 1,372 | 1% | 0.98 | 1.13 | 100% |
| FIFO round robin, shared queue, 1 ms | 4,213,727 | 550 | 0% | 36.6 | 136 | 0% |
| FIFO, a queue per thread with stealing (`ForkJoinPool`) | 2,010,657 | 137 | 0% | over 238 | over 2,505 | 0% |
| Multilevel feedback, shares halving by level, 1 ms, no preemption | 1,293,732 | 533 | 0% | 1.01 | 2.95 | 99.7% |
| Stride with decay per query, 1 ms, no preemption | 1,132,052 | 517 | 0% | 1.05 | 3.24 | 99.0% |
| A platform thread per instance | 1,667 | 114,689 | 2% | 27.0 | 90.6 | 0% |
| A virtual thread per instance, yielding each 1 ms | 561,783 | 2,585 | 0% | over 182 | over 734 | 0% |
| Polled mailboxes, 100 us idle sleep | 2,781,052 | 842 | 89% | 43.7 | 204 | 0% |

The two rows with lower bounds both use a `ForkJoinPool`. They first did not finish in 40 s, and were repeated
on busier cores with a timeout of 1 s for each light query. The likely cause, not confirmed by a
profile, is that its threads prefer their own queues, which yielding heavy tasks never leave empty.

Feedback and stride are fine at the median, but their p99 is at the limit before any network or
collector noise is added: the shortest queries wait for the end of a quantum. Preemption between steps
removes that (p99 2.95 to 1.08, together with strict order), and then the quantum hardly matters. It
stays at 1 ms because it bounds the wait behind a query of the same level.

The shared queue with one monitor sustains 5 times the target start rate from a single submitting
thread, so there are no per-thread queues: they would need a protocol to keep priorities global.
Contention with 32 compute threads is not measured.

## Details that came from reasoning about the workload

- Proportional shares between levels make a light query wait whenever it is the heavy level's turn,
  even on a nearly idle node. The floor is therefore a debt: a level pays only after it has kept a
  less urgent one waiting, and time that long queries get anyway builds an allowance.
- The debt is per level. With one shared counter, heavy queries at level 6 would run up debt toward
  level 7 that the next light query pays.
- Decay per query does not stop a tenant that sends 1,000 short queries: they always outrank another
  tenant's 20 ms query. Demoting tenants by CPU share would punish the largest tenant, which causes half
  of the normal load. The signal is the backlog instead.
