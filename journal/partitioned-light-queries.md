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
