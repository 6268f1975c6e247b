# Floating-point sums

Problem: a sum must have the same bits for every partitioning and arrival order. The aim was about 1 ns a row.

| Option | Outcome |
|---|---|
| Compensated summation | Not built: its result depends on the order. |
| A full superaccumulator per group | Not built: over 500 bytes a group. |
| Binned summation | Not built: repeatable but not exact, so variance would still cancel. |
| A shared 102-bit window, with a superaccumulator only for values outside it | Chosen. |

Adding and subtracting two constants splits a value into two 51-bit integers, so a group needs 16 bytes for its sum. The sum is exact wherever
the window lies, so partitions need not agree on it. Variance and regression sum each product and its fused multiply-add error in the same way.

The first version relied on C2 to vectorize the split, and cost about 2.5 ns a row, estimated from its share of a profile on a shared machine.
The split now uses the Vector API. It was not timed by itself, so the aim of 1 ns is unconfirmed.

With 8 groups, the split and the scattered additions were 24% of `segment_activity` (5.3 ms for 358,000 rows), or about 3.5 ns a row.

`RandomAggregationTest` compares sums bit for bit with `BigDecimal`, over exponent ranges of up to 200, in one and in two steps.

## Values that outgrow the window

`corr(score, id)` over ascending `id` took 3.5 times DuckDB's time in one run. The first batch placed the window for squares below 2^22, and every later square went to the superaccumulator.
The window now moves up when more than half of a batch lies above it, if there are no more groups than rows. A single outlier does not move it, because all other values would then fall below it.
