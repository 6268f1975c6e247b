# Joins on a key and a time range

**Problem.** Funnels and attribution join on a key and on `b.time BETWEEN a.time AND a.time + INTERVAL '1 hour'`, and usually only `a` has a time window.
The join scanned all times of `b`, and tested every pair with equal keys at about 10 ns each. These were four of the six slowest statements on [a seventh schema](fleet.md).

**Bound.** Only the rows of `b` within the times of `a` must be read, and each needs a lookup and a binary search: about 30 ns.

## Options

| Option | Outcome |
|---|---|
| Derive constant bounds for `b` in the optimizer | Not built. It would also prune files, but adding a month or a day to a timestamp is not monotonic, and an end column such as `a.ended_at` has no constant bound. |
| A runtime filter with the extreme right value of each inequality | Chosen. It is exact for any expression, and only skips blocks, so it costs nothing for a row. |
| Always sort the rows of each key | Not built: most keys have a few rows, and a cached table would have to hold what depends on parameters. |
| Sort them once the rejected pairs would have paid for it | Chosen. The index of joins without keys got one group for each key, with its own envelopes. |

## Results

CPU milliseconds a query, by the [method](fleet.md#method) of that schema. Both changes were timed together; the last column tells which one the plan and the profile credit.

| Statement | Before | After | DuckDB | Change |
|---|---|---|---|---|
| Trips that start where others ended: 300 skewed keys | 33.3 | 4.0 | 75.8 | Sorted chains |
| `EXISTS` of a reading within two hours | 13.0 | 6.8 | 11.5 | The filter alone |
| The same vehicle within a day | 3.5 | 2.2 | 16.0 | The filter |
| Readings during trips | 14.0 | 9.8 | 15.9 | Both |
| A left join with four rows for each key | 13.4 | 11.0 | 52.4 | The filter |

For one week of the largest tenant, the filter reduced the probed readings from 290,489 to 22,973, and the query from 17.7 to 3.4 ms. Windows of 30 and 90 days of a 90-day table leave it little to skip.

## Mistakes

- A search was first priced at 2 pairs and sorting a row at 4. Chains of four rows were then sorted for no gain: the left join took 12.8 ms. The prices are now 5 and 10.

## Not done

`right_semi` and `right_anti` joins keep their chains, which drop matched rows. Sorted sections would visit every match instead, which is quadratic for a wide range.
