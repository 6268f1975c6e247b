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

## Open

- No whole roll, upgrade or rollback has ended on nine workers, and neither the three-minute query nor the rate after a restart was measured. A step took over 2 minutes there.
- The source reads during the loss of a domain have no proven cause. `WorkerRangeChooser` may send a busy unit to replicas that do not hold it, and does so sooner while a copy is absent.
- A slow disk is no kind of fault.
- `SLOW` counts cycles, so on a busy machine it lasts longer than requested, and is milder.
