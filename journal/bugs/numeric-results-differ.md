# Numeric results differed from PostgreSQL's

**Found by** a model that tested the system independently. The manual listed some of them as differences.

| Symptom | Cause | Fix |
|---|---|---|
| `'0.30000000000000004'::text::numeric > 0.3` was false. `exp(-40.0)` and small averages were zero. `1.0 / 4` had 16 digits instead of 20. | One scale of 16 | [A scale in each value](quotient-loses-cents.md), chosen by PostgreSQL's rules |
| A `'NaN'` turned a column of numerics into doubles, and so did `1e100`. | A literal that no decimal held was a double. | It is `numeric`. NaN, which that type lacks, is error `0A000`. |
| An array parameter printed `{1.00,2.25}` for `{1.0,2.25}`. `extract` of a computed field had no trailing zeros. | One scale for all elements or rows | A scale in each value |
| `stddev` differed in its last digit. | It was the root of the exact variance. | It is the root of the rounded one, as in PostgreSQL. |

The model that fixed these found one more while reading the code: `floor(a / b)` was computed from the exact quotient, and PostgreSQL's from the rounded one.
The fused kernel now runs only for dividends of up to 16 digits, for which the two are equal.

The comparison with PostgreSQL found another: `0.9999999999999995::float8::numeric` was 1, not 0.999999999999999. Its product with 10^15 rounded to a power of ten,
and the conversion then tried 14 digits without checking that rounding. A cast of a decimal or `bigint` to `real` also rounded twice, through a double; it now rounds once.

In 21,000 random statements, two results still differed, both in the last digit of an exponential that is almost halfway between two values, such as
`exp(-0.000000000000000067000000000000000000)`. That was [fixed later](exponential-differs-near-ties.md).

**Cost.** See [the first bug](quotient-loses-cents.md). **Tests.** `numeric_values.test` and `regression/wrong_answers/numeric_matches_postgresql.py`.
