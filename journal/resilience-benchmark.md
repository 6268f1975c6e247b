# Faults and maintenance under load

## Problem

Ejection, failure domains, rolls and upgrades had been measured one at a time, by hand, on at most six workers and without arrivals or heavy clients.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Cluster and faults | Those of `bench faults` | `cluster start`, which cannot cut or delay a link |
| Load | One process with one stream of arrivals | A process for each phase: each would compile again, and remove its arrivals. |
| Cores | Each domain has its own, and each node its own scheduling group | Shared cores, on which the survivors use those of a lost domain |
| Clients | HikariCP with a lifetime of 30 s | Fixed connections, which no server can move; retries, which would hide errors |
| Peak | Measured before each check | Once. On a shared machine it went from 293 to 838 queries a second within one run. |

## The scale that three cores allow

The aim was data of three times the memory. Nine JVMs on three cores did not allow that.

| Rows, memory of a worker | Parquet / memory | Result |
|---|---|---|
| 40 million, 96 MB | 1.3 | 121 queries a second after 3 minutes, without heavy clients. The disk tiers took 3.6 GB. |
| 24 million, 96 MB | 0.73 | A peak of 26 to 73; a quarter of one worker's CPU time in the collector; heavy queries of up to 88 s |
| 24 million, 192 MB | 0.36; disk tiers 1.36 | Used below |

## Results

Single runs with 1,000 arriving rows a second and two heavy clients. A worker had at most a third of a core. The machine's 32 cores had a load average of about 100, and a build ran on
the same three, so the latencies show little. The counts of failures and bytes are more reliable.

| Check | Figure | Bound |
|---|---|---|
| Failed queries, in all checks below | 0 | 0 |
| Wrong answers among 200 | 0 | 0 |
| A throttled worker: light p99, heavy query | 0.85, 0.73 times the usual | 2, 1.5 |
| A delayed link: the same | 0.33, 0.70 | 2, 1.5 |
| They have their share again after | **43 s**, 6 s | 30 s |
| Workers ejected at the peak | **1, 1**, 0 | 0 |
| A domain cut off, killed: worst p99 of 5 s after 10 s | **2.3 s**, 0.9 s | 1 s |
| Source reads beyond arrivals in those 40 s | **13%, 10%** of the data | 0.5% |
| Worst p99 of 5 s while that domain returns | 4.8 s, 3.6 s | |
| From the start of a killed domain's workers until they are ready | About 2 minutes | 30 s on a whole core |
| The first step of a roll: worst p99 of 5 s | **4.9 s**; 0.7 s before it | 1 s |
| New certificates, in an earlier run: source reads | 0 | 5% |

Ratios below 1 only mean that the machine became less busy. An earlier run, before the fill's fixes, gave 2.5 and 6.7 for the two light ratios.
The 43 s are probably the hold time, which earlier verdicts had doubled. The workers that were ejected at the peak probably did lack CPU time: some runs took 17 to 98 times their CPU time.

## What it found

- **A deadlock between disk fills.** Dividing the units for an upgrade stopped at 87%, and no worker copied a byte for 4 minutes. A copy of cold columns waits for the other owner's earlier stage, and held its runner meanwhile. A new map made that stage pending again on both workers, whose runners were all waiting. A batch now gives its buckets back if it must wait while an earlier stage is pending. The cause was found by reading, and a test of one worker reproduces it; the upgrade was not repeated.
- **An upgrade waited for columns that no query reads.** It now waits for the hot ones.
- **A second coordinator kept the old map.** `maintenance_fails_no_query.py` passed twice on busy cores, and stopped at `halved_percent=99` three times on idle ones. A coordinator waited until workers held the units of both maps, but they drop those of the old one once another coordinator has activated the new. It now waits only for those of the new map.
- **A roll could wait for ever,** because it took each change of a fill percentage for progress, and arrivals change it all the time.

## Source reads during the loss of a domain

The earlier guess was that `WorkerRangeChooser` sent busy units to workers that did not hold them. That was half of it. Replicas were ranked among the workers that were present, so each absence shifted the ranks:
the substitute for a second owner dropped its replica, and others loaded one, just when the survivors had half as much load again. Each step of a roll did the same. Replicas are now ranked among the map's workers.

On six workers, three cores and 10 million rows, a cut then read 0.9% of the data beyond arrivals, and a kill 0.0%. The 13% and 10% above are from another setting, so this is no paired comparison.

## Nine workers on idle cores

Commit 1712b8f6, 265 million rows, workers of 256 MB, data of 3.02 times their memory. Two clusters had 16 cores each, for two runs of at most 665 s. [The manual](../docs/performance.md#faults-and-maintenance) has the figures.
Only the run of `DOMAIN,SLOW` ended. It had no failed query, and no wrong answer among 20. Only a summary of the logs was kept, so the causes below come from reading the code.

| Observation | Reading |
|---|---|
| The first peak was 620 queries a second with 3.4 MB/s of source reads, the second 1,009 with 0.18 | `--warmup 10` was too short. The domain checks thus ran at 31% of the warm peak, and their "0%" of source reads subtracts 1.9% of the data as arrivals. |
| With a delayed link, p99 rose from 2.2 to 12.7 s, and no heavy query ended in 70 s | The worker was ejected at the end, but probably not throughout. Its partners had restarted in the previous check, and a partner that was still loading any unit prevented the ejection. The throttled worker, of the restarted domain itself, had no such partner. Now only the unit in question counts. |
| Heavy queries took 2.3 and 2.5 times as long | The second figure probably includes those that the delayed link had held. An attempt that had scanned 70% was kept for ever, although its exchanges had yet to cross the link. It now gets only as much time again. |
| An upgrade restarted its last workers after 225 s, and at 477 s still waited for `degraded_percent` | Five cold workers had served everything meanwhile, so the open loop probably had a backlog. That last wait held back no step, only the deletion of the halves. It now ignores latencies. |
| Steps of a roll took 107 to 139 s; in the other cluster 38 to 58 s, after 168 s for the step that waited for the long query | Eight steps did not fit in the run, and the latencies are printed only at the end. |
| A restarted worker had 33% of its warm rate; on shared cores, 51% | The measure divides by all CPU time of the process, including compilers and loads into memory. Shadow attempts compile no exchange. Clients saw a p99 of at most 165 ms. |

The three fixes have tests of their rules, but were not measured at this size.

A slow disk is now a fault of this benchmark. strace delays `pread64` on the threads that read the disk tier. Tracing the whole process would also have slowed every wake-up.
With three workers the verdict was `disk`, and the two ratios were 1.45 and 1.02.

## Open

- No whole roll, upgrade or rollback has ended on nine workers. Allow 20 minutes for each of `ROLL` and `UPGRADE`, and keep the default warm-up.
- A restarted worker's rate. Shadow attempts with exchanges, and a readiness that waits for the loads into memory, are the next things to try; both delay readiness beyond 30 s.
- `SLOW` counts cycles, so on a busy machine it lasts longer than requested, and is milder.
