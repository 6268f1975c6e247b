# Light queries with 64 partitions

## Problem

With 64 partitions forced on four workers, the light mix served 322 to 385 queries/s on 4 cores, and DuckDB 427. The guess was that the fixed cost of an instance, a channel
and a small batch was to blame. The first profile showed otherwise. At 50 million rows a query took 8.4 ms of CPU, of which the simplest queries needed 2 ms. The rest was
work on rows that a single instance avoids.

Figures are server CPU per query, without the compiler's threads, over a fixed list of bindings. The machine was shared, with a load average of 20 to 60 on 32 cores;
a figure varied by 20% between runs unless both builds ran alternately.

## Work on rows

Four workers on 4 cores, 50 million rows. The first four changes were timed together, so each is shown by the query that it concerns.

| Finding | Change | Before, ms | After, ms |
|---|---|---|---|
| Estimates assumed the mean tenant, so the 108,000 users of the largest were broadcast | Parallel plans assume a tenant with 5% of each table | `company_value` 47 | 23, with the next row |
| Join builds interned strings in a `ConcurrentHashMap`, 9.6% of all CPU | An open-addressing table with one writer | | 4.6% |
| DISTINCT with few groups shuffled raw rows | Lists of values, below 8 million estimated rows | `summary` 14, `top_referrers` 8.5 | 2.5, 4.0 |
| Each of a worker's 16 scan instances took morsels when the previous one yielded, and filled its own partial table | Only as many read as there are threads | 46,227 partial groups for 34,609 users | 38,709 |
| All four | | mix 8.4 | 6.1 |
| Scans above 65,536 rows were spread, and all workers built each broadcast table | Spread from 524,288 rows; a worker without splits skips the join | `segment_activity` 19.9 | 10.5 |

The last row changed the mix by less than the noise. Rows still cross a hash exchange to all 64 partitions wherever a query groups by keys. An aggregate without keys gathers.

With 350,000 rows a query, as at 200 million rows, the three queries with joins are half of the CPU: an exchange drops the dictionaries, so the table of 430,000 users is hashed
and its strings are interned, on every worker that probes it. Estimating the sampled time range for parallel plans, instead of a value between it and all rows, brought `channel_revenue`
from 23 to 8 ms, and `segment_activity` from 41 to 31 ms where it dropped a runtime filter. The mix went from 15.4 to 13.4 ms. Exchanges that carry dictionaries were not built.

A tenant's scan also gets only one reader for each 524,288 rows. That matters on workers with several threads, and was not timed by itself.

Letting surplus scan instances wait for a turn, instead of finishing, was considered. It costs one more run each and a new kind of wait, and was not built.

## Fixed costs

One node with 4 cores and 2 million rows, where the mix starts about 145 instances for each query. Builds ran alternately.

| Change | CPU per query | Scheduler's share |
|---|---|---|
| None | 1.28 ms | about 15% |
| A turn takes several tasks of a group while their runs are short | 0.94 ms (-27%) | 9.5% |
| A step's wake-ups share one lock acquisition; short steps read the clock every fourth time | 0.87 to 0.81 ms (-7%) | 7.4% |

Bursts gained more than the scheduler had cost, because four threads no longer contend for one query's inboxes and memory.

On four workers, system calls and the event loops remain a quarter of the CPU. A query with two exchanges sends about 40 messages, and 15 of them acknowledge the end of a stream.
They stay, because a lost message must fail one end.

## Parked instances

A join now creates its prober with the first left rows, and the scratch arrays of a hash exchange, up to 32 KB for each stage, belong to the thread.
An instance whose right input is empty builds its table only when left rows arrive; that table was 1.1 KB of the 2.7 KB of objects in each instance of the stall query. With one partition on each of 64 workers, every instance also has
its own stream ends; that was about 5 KB before these changes.

## Warm-up

Five JVMs on 4 cores spend half of their first minute in C2, and 7% on queries. Four nodes with different options ran the mix at the same time on the same cores:

| Options | C2 time | Queries/s in the second 20 s | CPU per query afterwards |
|---|---|---|---|
| None | 46 s | 20 | |
| `-XX:-UseOnStackReplacement` | 41 s | 16 | -1% |
| `-XX:LoopMaxUnroll=4`, no safepoints in counted loops | 37 s | 28 | +5% |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 19 s | 60 | 0% |

The last line cost TPC-H at scale factor 1 between 6% and 21% more CPU in two noisy runs. [jvm-options.md](jvm-options.md) has the options in use.

## On 16 cores

Four workers with 200 million rows ran the mix twice in a row in each of three rounds. DuckDB served 925 to 964 queries/s.

| Round | First run: queries/s, p50, slowest | Second run |
|---|---|---|
| 1 | 1,660, 25 ms, 2.3 s | 1,140, 4 ms, 12.1 s |
| 2 | 1,169, 32 ms, 4.1 s | 1,336, 30 ms, 3.4 s |
| 3 | 1,109, 31 ms, 3.8 s | 771, 5 ms, 12.1 s |

The two runs with a query of 12.1 s are unexplained; their logs were not kept. A low median in a closed loop means that most clients were waiting. Queries above 34 ms of CPU
run on idle-priority threads, which the other three workers can starve ([isolation.md](isolation.md)); that is a guess.

## Keeping joins on codes, and paying only for partitions with rows

The aim was 4 times DuckDB. These are single runs of 32 clients on a virtual machine with 8 cores: four workers of two threads, 200 million rows, and the client on the same cores.
The machine's speed varied by 1.7 times, so each row also has the unforced mix from the same minute.

**Bound.** A mean query exchanges about 8,400 groups and 7,400 DISTINCT values. At 20 ns each that is 0.3 ms. Eleven messages at 30 µs and 64 instances at 5 µs add 0.65 ms,
so 1.35 times the unforced query's 2.7 ms is possible.

| Build | CPU per query, ms | Unforced | Ratio |
|---|---|---|---|
| Before | 15.1 | 3.1 | 4.9 |
| A | 10.1 | 3.1 | 3.3 |
| B | 5.4 | 2.1 | 2.5 |
| C | 6.3 | 2.8 | 2.2 |

Changes were timed in these groups, so each is shown by the query that it concerns, in milliseconds of compute threads. The machine was a quarter faster for B than for A.

| Build | Change | Query |
|---|---|---|
| A | A tenant's scans stay on one worker unless its rows need more. Only workers with splits run a scan's stage and have streams for it. | `recent_errors` 0.74 to 0.32, and 0.93 to 0.35 on the network threads |
| A | A broadcast then goes to that one worker, and keeps its codes. The planner counts its copies by scanning workers. | `segment_activity` 53 to 7.1, `channel_revenue` 9.6 to 3.2 |
| B | An aggregate's result is broadcast to a wider scan, instead of partitioning that scan. | `company_value` 61 to 26 |
| B | A partial step collects DISTINCT codes in bitmaps. | `summary` 6.1 to 2.7, `daily_active_users` 6.7 to 3.5 |
| B | Frames hold integers as differences of 0 to 4 bytes. | `session_depth` 4.2 to 2.3 on the network threads |
| B | An instance first runs when its input is ready, and few groups are sorted once instead of in each partition. | `country_by_device` 3.8 to 2.5 |
| C | One pooled table deduplicates lists, and the ends of idle workers share packets with later messages. | Deduplication went from 2.5% to 1.8% of the profile. The messages showed no gain. |
| Later | Time buckets have estimates, so they count as few groups. | `hourly_events` 1.33 to 0.84, `cumulative_revenue` 0.76 to 0.46 |
| Later | If one instance emitted every group once, the final step does not hash. | Hashing went from 8.5% to 6.5% of the profile. I expected nearly all of it to go; presumably the largest queries emit early or get a second reader. |

Every aggregation with keys still sends its groups through a hash exchange to all 64 partitions on all four workers. A join of two scans of one tenant no longer repartitions its inputs: the broadcast is the cheaper plan for one scanning worker.

What failed:

- **Probing four join slots at once** took 4.5% of the profile instead of 3.4%. The probe waits for cache misses, not for branches. A later commit removed it.
- **Codes between nodes** were not built. A receiver would need the dictionary, which for one query is larger than the values that it replaces.

What remains, of about 6 ms: the unforced work is 2.7, `company_value` 1.0, fixed costs about 1.0, and exchanged groups and values the rest, at about 100 ns each instead of 20. No frame of the profile exceeds 4%.

Three runs that alternate with DuckDB gave 1,177, 1,242 and 1,239 queries/s against 333, 356 and 318: 3.6 times, where the target is 4. The build named Before gave about 465.
[multistage-cost.md](multistage-cost.md) continues from there.
