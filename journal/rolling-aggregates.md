# Aggregates of overlapping periods

**Problem.** "Distinct visitors of the preceding 30 days, for each day" is a range join, which returned each event once for each of its days. As a left join it also
sorted all events, in one partition.

A million events of 60 days, 157,000 visitors, 30 periods; warm, two threads of a busy machine; ms.

| Query | Before | Cells | DuckDB |
|---|---|---|---|
| Distinct visitors, left join | 2,444 | 54 to 237 | 1,758 to 1,868 |
| The same as a correlated subquery | 144 to 202 | 87 to 352 | 2,234 to 2,312 |
| By device, with a count and a sum, `BETWEEN` on dates | 2,029 | 360 to 574 | 3,059 to 3,084 |
| Only a sum | 880 to 920 | 41 to 168 | 236 to 244 |
| The roofline: distinct visitors of each day, without a join | 10 to 15 | | 151 |

**Decision.** `RollingAggregation` cuts the axis at the periods' bounds, and joins each event with its one cell. A cell has a bit for each group of periods that contains it.
Each visitor's masks are united, and only the distinct masks meet the periods: 465 here. Bits belong to groups, not to periods, so repeated periods count a visitor once.
Nothing assumes days or a fixed length, and all operators are existing ones.

**Not built.** Grouping by day and visitor first removes few rows, since a visitor seldom returns on the same day. Merging each visitor's intervals with `lag` needs a sort of all events.

**Wrong guess.** The pairs were thought to be the whole cost. The correlated form had the same 15 million pairs and took 0.15 s, because it probed with the events and kept their dictionary codes.

**Errors.** Bounds and keys are computed for all periods, so at first an overflow failed the query even if its period had no match. Such a value is now NULL.
A further join tests only the failing periods against the facts, with the original condition, and raises the error if a pair reaches it. Its table is normally empty, so it scans no fact of a plain table: 0.13 ms of a query of 11.
Treating the period as unmatched without that join would have hidden real errors. Partial calls, such as a division, prevent the rewrite. [query-shapes.md](query-shapes.md) extends cells to facts with two ends.

**Remaining.** Joins that also have an equality, `count(*)` of a left join, percentiles, and `approx_count_distinct` keep the pairs.

**Range search.** With cells, the join's binary searches took 44% of the rolling sum. They now run only between the results for a batch's least and greatest value: 25 to 49 ms instead of 41 to 168.
A batch that lies in one cell then also skips the enumeration of pairs, and is not copied. Median CPU ms: the sum 29 instead of 68, and the distinct count 102 instead of 180.
The latter is 10 times the daily distinct count, so it misses the aim of one scan. Much of the rest hashes and exchanges the visitors' strings, where the daily count keeps bitmaps of their codes.
An aggregate that unites masks by code would remove that.

**Forms that the first version missed.** Of six statements that were written after it, two kept the pairs. `t::date BETWEEN d - interval '29 days' AND d` compares a timestamp and a date: 2,339 ms of CPU time, now 186.
Weekly beside monthly visitors, as `FILTER (WHERE t > d - interval '7 days')`, reads both inputs: 2,677, now 257, because the filter becomes a further bound of that count's periods. Such a filter on a call without `DISTINCT` still keeps the pairs.
