# Exact averages and variances

## Problem

`avg` of integers was a double, and every variance converted its argument to one. With 29 of 100 flags set, `avg(flag) * 100 >= 29` was false, and the variance of
three consecutive 19-digit integers was 0. ROLLUP added the rounded sums of its finest groups, so 1e20 + 1 and -1e20 + 1 had the total 0 instead of 2.

## Options

None was timed; the choices follow from the number of passes.

| Question | Chosen | Rejected |
|---|---|---|
| Sum of squares | 128-bit products in the 192-bit integer sums that exist. A 128-bit value has three products of signed halves. | A `BigDecimal` for each group, which allocates for each row outside the pool. |
| Type of a variance | `numeric(38,16)`, so one of 10^22 or more is an error. | A double for `bigint` arguments, which was the wrong answer. |
| Square root | The integer root of the variance with two more digits, rounded once. | PostgreSQL's root of the rounded variance, whose scale depends on the value. The last digit can therefore differ. |
| ROLLUP of doubles | The lower aggregate returns its exact sum as a byte string, and the upper one adds those. | Not splitting such aggregates, which copies every input row for each grouping set. |

An average now costs a 128-bit division for each group: 0.7% of the light mix's CPU in a profile.
