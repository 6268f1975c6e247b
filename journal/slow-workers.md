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

## Measurements

Single runs. All nodes and the load generator shared three cores, so the others could use an ejected worker's core. Workers had one thread.

Four workers, 10 million rows in memory, 1,500 of at most 4,000 queries a second. One worker is paused for 40 of every 50 ms:

| | Healthy | Without ejection | With it |
|---|---|---|---|
| Light p99 of 5 s windows, from the second on | 3 to 9 ms | 41 to 43 ms | 3 to 9 ms |
| A heavy query alone, three times | 1.9 to 2.6 s | 8.4, 7.5, 7.9 s | 3.3, 2.2, 2.4 s |

The first of those heavy queries includes the detection. A cold start with 33 clients, and then 128 clients, ejected nobody.

Three workers of 256 MB with 0.7 GB each in their disk tiers, 40 million rows, 500 of at most 1,100 queries a second. Healthy windows had a p99 of 17 to 47 ms.

| Fault | Ejected after | p99 of the first 5 s | Of later ones | Back after its end |
|---|---|---|---|---|
| 10 ms more for each disk read | 2 s | 684 ms | 21 to 77 ms | 5 s |
| Four busy processes on its core; all others on two cores | 2 s | 881 ms | 64 to 107 ms | 5 s |
| Paused for 40 of every 50 ms | 2 s | 143 ms | 16 to 22 ms | 4 s |
| Killed; no source bytes were read | | 145 ms | 16 to 104 ms | |

## Overload

On nine workers that shared three cores, the peak ejected one worker in two of three runs. Its delays were real, but the others could not take its work.
A slow worker is now ejected only once the others' foreground threads are under 70% busy. Until then it gets light queries only while it has a free thread.

| Signal | Verdict |
|---|---|
| The coordinator's attempts on each worker | Not built. Queries that wait for the slow worker also count on all others that they use, so a real fault would look like an overload. |
| Deciding anew at each tick | Not built. An ejection makes the others busier, which would end it. |
| Time in foreground runs, until the first ejection | Chosen |

It helps less than I expected in a closed loop, whose clients gather on the slowest worker and leave the others idle. With three workers of 128 MB beside a build, one was still ejected while the others were 25% busy.
No other peak that was observed ejected a worker. On idle cores all verdicts came at busy shares under 70%, so the rule has changed no measured outcome; a simulation shows that it applies.

## Very slow links

Probes are sent one at a time. With a round trip of 0.8 s, 11 samples took 9 s, and the hold time of 5 s ended before the next majority: light p99 was 9.9 times the usual.
A round trip now counts as one sample for each 200 ms, up to five, and a verdict lasts until a round trip is normal. Simulated delays of 0.1 to 1 s eject within 8 s, without interruption.

## Open

- A core that runs slowly but is not taken away, as under thermal throttling, changes none of the three delays.
- With only heavy queries, healthy workers run nothing in the foreground, so a worker that lacks CPU time has no median to differ from.
- Nine workers with arrivals and heavy clients [miss the aims](resilience-benchmark.md#nine-workers-on-idle-cores) for heavy queries.
- Unstarted splits still do not move.
