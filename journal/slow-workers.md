# Slow workers

## Problem

Only silence counted as a fault. One of eight workers at a fifth of its speed made a heavy query 3.6 times slower, and nothing reacted.
The best possible result is that of a cluster without the worker: N / (N - 1) times the healthy time, plus the time to detect it.

## What to measure

| Option | Verdict |
|---|---|
| An attempt's latency against its statement's usual one | Not built. A worker with a busy tenant looks the same, and ejecting it moves the queue to an owner that reads from disk. Costs also differ more between tenants than between machines. |
| A fixed piece of work, timed in each probe | Not built. The kernel prefers a thread that wakes, so a short one is not delayed on a busy machine. |
| Wall-clock against CPU time of all compute threads | Not built. Background threads have idle priority, and rightly wait for other nodes of their machine. |
| Three delays without queueing: foreground runs, disk reads, round trips | Chosen. Each costs two counters, and names the cause. |

Each sample is compared with the current median of all workers, and 11 of 21 decide. A mean would eject a worker for one long collection pause.
Ticks now have jitter: their 50 ms divide the periods of common throttles, so probes could always meet the same phase.

## How it returns

Timed ejection tests a worker on clients' queries, again and again while it stays slow. Shadow attempts test it on the same queries without a client.
Their results are discarded, so a query of several workers becomes one instance over that worker's splits.

## Heavy attempts

Moving unstarted splits would not free an attempt from the slow worker, which also holds partitions of every exchange. A hedge would double its memory.
The attempt is replaced, unless the worker has scanned 70% of its rows. A fault that begins in mid-query therefore still costs up to about twice the time; one that began before it costs the detection.

