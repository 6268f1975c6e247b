# Cold scans under overload, and fills of many workers

Continues [disk-fill.md](disk-fill.md), and is continued in [cold-rate.md](cold-rate.md). All figures are single runs on 4 cores of a busy virtual machine, clients included.

## The first 40 s

450 million events in sorted files, two workers of 987 MB and two threads, empty disks. DuckDB answered 14.9 queries a second on the same files and cores, in 20 s with four one-thread clients.

| Build, 16 clients | Queries/s | Slowest | Workers' core-seconds |
|---|---|---|---|
| Decoders answer in order of arrival | 22.7 | 15.3 s | 163 |
| The oldest scan first | 19.7 | 13.2 s | 164 |
| The fill's requests also have normal priority | 19.8 | 13.8 s | 163 |
| With permits, while other programs took a sixth of the cores | 13.8 | 19.1 s | 136 |

I expected the order by age to bring the slowest query under 10 s. It traded about an eighth of the rate for an eighth of that wait, which single runs do not establish. It needs alternating runs, and should be deleted if they show no gain.
The fill's priority changed nothing here. It is meant for cores that queries never leave idle, and even with it the fill stored nothing in 45 s beside 512 clients.

In the first 9 s the compilers take 40% of the CPU time, decoders 29%, operators 14% and the collector 8%. Footers are 8%, and partitioning chunks 10%, partly twice for shards. No single step explains the wait.

## 512 clients

| Build | Finding |
|---|---|
| Before | Scans streamed the files, at about 65 queries a second from 20 s on. 0.68 times the data was read in 50 s, nothing was stored, and some queries failed with 53000. |
| A decoder that still answers others has no timeout | 550 requests were refused for memory: waiting scans had reserved the pool for their replies. |
| A worker has one outstanding extract for each 8 MB of its pool | No refusal, no stream and no failed query in 45 s; 0.38 times the data read. The rate rose from 23 to about 45, which is below that of the streams. The largest tenant's queries still waited 47 s, 40 of them for admission. |

A permit that its scan does not use within 250 ms passes on. Otherwise a few idle cursors could hold all of them.

## Fills

40 million events (1.09 GB), with 8 or 16 clients at the start.

| Workers | Source reads, times the data | Fill ended | Core-seconds (compilers) |
|---|---|---|---|
| 4 of 220 MB | 0.99 | 58 s | 215 (76) |
| The same from S3 at 30 ms | 0.99 | 99 s | 257 (74) |
| 8 of 220 MB, four runs | 1.00 to 1.01 | 65 to 77 s | 272 to 320 (132 of 320) |
| 32 of 160 MB, beside a test loop | 1.08 | **Not within 260 s** | 849 (396) |
| 200 of 128 MB, on the idle time of 32 cores | 1.45 | 205 s after their start | 3,350 |

The roofline of about 10 core-seconds is missed by far. Apart from the compilers the profile is flat: of one worker's time, extracts take 15%, building and copying segments 17%, and no method over 2%.
Both copies take 2.06 times the Parquet bytes. On three workers a tenth of the log was replaced records, and a sixth one column's uncompressed dictionaries.

On the 200 workers, `bench faults --url` found no violation among 2,379 requests. Three workers were killed and restarted, two with empty disks, but during its reference queries and not under its load.
That build still decoded locally after 20 s without a reply, and merged groups beyond a load, so its heavy queries read the data six more times. Both are changed, and were not measured again at that size.

## Next

1. Copy small arrived groups instead of decoding them, and measure the share of moved bytes again.
2. Let the only worker of a cluster scan extracts too. That would delete streaming before a load, contention and the loads of neighbors.
3. Let the owner of a row group with one tenant decode it directly.
