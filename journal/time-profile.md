# Where the production benchmark's time goes

Commit 682e3ee6, in three runs on one idle machine with 32 virtual AMD EPYC cores. A coordinator and ten workers of 527 MB shared 20 cores, with 600 million rows (16.6 GB), 80 light clients, two heavy ones and arrivals. Reuse was off.
**This is not the full size** of 200 machines and 80 TB: the workers share cores and one disk, links are loopback, and the page cache holds the disk tiers. No query failed, and the sampled answers equal DuckDB's.

```sh
bin/sluice bench generate --workload dashboard --rows 600000000 --seed 523 --output DATA
experiments/time-profile/profile_production.py 0 19 --client-cores 20-30 --data DATA --workers 10 --clients 80 \
  --duration 45 --warmup 12 --fill-timeout 200 --check-limit 30 --seed 523
```

The script reads each thread's run time and each core's idle time from `/proc` twice a second, and the queries' times from the query log. Shares are of all 20 cores, as the range of the runs.

| | Fill of empty disks | Light queries, beside heavy ones and arrivals |
|---|---|---|
| Measured | 96, 93 and 89 s | 1,269, 1,049 and 1,072 a second |
| Limit | 7 s of CPU time; 28 s for the writes | About 9,500 a second |
| Ratio to the limit | 3.2 to 3.4 against the writes; 13 to 14 against the CPU time | 7.5 to 9.1 |
| Half had finished | 96, 93 and 87 s | The median query took 6, 8 and 7 ms |
| 90% had | 96, 93 and 87 s | 193, 231 and 235 ms |
| The last | 96, 93 and 89 s: a tail of 0 to 2 s | 99%: 713, 823 and 810 ms; the slowest 2.1 to 2.8 s |
| Computing queries | 2% | 39 to 40% |
| Decoding and building segments | 39 to 44% | 4 to 6% |
| Compilers; collector | 12 to 13%; 4 to 5% | 12 to 13%; 8% |
| Network and control threads; the coordinator | 9%; 1% | 10%; 5% |
| Threads that read the disk | 2% | 12 to 13% |
| Idle, waiting for the disk | 3 to 6% | Under 1% |
| Idle otherwise | 21 to 23% | 3 to 4% |
| Other threads, and not attributed | 2% | 4 to 5% |
| Why the last were last | No worker stands out: their CPU times differ by up to 8%, and their tiers by up to 17% | More work. Three tenants send 17% of the queries and 96 to 98% of the slowest 1%, which scan ten times the mean |

**The limits are estimates.** The fill's CPU time scales the [25 core-seconds for 112 million events](cold-rate.md#cost-of-a-row). It stores 28.4 GB, for which the disk's 1 GB/s is assumed, not measured.
A mean query scans 920,000 rows. With the [earlier count](production-profile.md#roofline) of 1 ns a row, 0.5 ms of messages and 0.3 ms of reads it takes 1.7 ms, on the 16.5 cores that heavy queries and arrivals leave.

## What stands in the way

- **The cores are busy, so each needs less to do.** A light query costs 15 to 19 ms of the 20 cores, and operators, those of heavy queries included, get only 40% of that. The workers read 2.0 to 2.4 GB/s from their tiers, about 2 MB for each query; the limit assumes 0.6 MB.
- **Ten small workers do no better than four larger ones.** Those [answer as many queries](../docs/performance.md#the-production-benchmark) on 8 cores, with a quarter less data. Each JVM compiles the same code, which still takes 2.5 cores after two minutes.
- **The slowest 1% mostly wait.** Of their 1.0 to 1.2 s, 0.24 to 0.26 s is the admission queue, and they use 0.26 to 0.31 s of CPU time on all workers. Compute threads wait for a core for over half as long as they run.
- **The fill has no long tail, but leaves a fifth of the cores idle.** What its threads wait for then was not measured.

Nothing was changed for speed after this measurement.
