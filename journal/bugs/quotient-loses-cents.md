# Quotients lost cents

**Found by** a model that tested the system independently. `round(1234.560 / 5000000000000000 * 4000000000000000, 2)` was 987.60 instead of 987.65,
and `sum(power(0.5, age))` was zero for every old user.

**Cause.** Every decimal type had one scale, and a result without an exact one got 16 fractional digits. PostgreSQL keeps about 16 significant digits, so its scale depends on the value.

**Fix.** `numeric` without a precision is now a type of its own: a byte string with a scale and any number of digits, computed with `BigDecimal`.
An expression keeps a fixed scale only if PostgreSQL gives that scale to all its values. Equal values can differ in their bytes, as in `jsonb`,
so keys, joins and sorts use the normalization and the comparisons that already existed for that type.

This replaces the scale columns of [decimal-scales.md](../decimal-scales.md) and the result type of [decimal-functions.md](../decimal-functions.md).

| Alternative | Why not |
|---|---|
| 128 bits with a scale in each value | `(a / b) * (c / d)` has 40 fractional digits, and would be an error. |
| Keep the scale columns for `CASE` and `UNION` | Faster, but the digits of a quotient depend on the scales of its operands. Every path that lost a scale column would now change a value, not only its text. |
| big-math for logarithms and powers, as before | Its logarithm of 7e-16383 had not ended after minutes. It remains the reference in `DecimalMathTest`. |

**Cost.** Milliseconds for 2 million rows on one thread, with `amount numeric(12,2)`. Each range has the best time of two runs, on a busy machine.

| Query | Before | After |
|---|---|---|
| `sum(amount * (1 - rate))`, which keeps a fixed scale | 13–16 | 17–18 |
| `floor(extract(epoch FROM t) / 300) * 300`, likewise | 17–20 | 12–17 |
| `sum(CASE WHEN c THEN amount ELSE 0 END)` | 10–15 | 148–178; with `ELSE 0.00`, 12–14 |
| `sum(amount / quantity)` | 41–46 | 374–689 |
| `amount > (SELECT avg(amount) ...)` | 39–42 | 230–314 |
| `sum(round(d::numeric, 2))` of a double | 198–243 | 369–459 |
| `sum(ln(amount + 1))` | 443–512 | 1,049–1,334 |
| `rank() OVER (ORDER BY amount / quantity)` | 190–349 | 1,782; 6,210 before the nearest double led the sort key |

A row with its own scale costs 50 to 350 ns more. Storage cannot prune with a comparison between a column and a quotient.

**Tests.** `numeric_values.test`, `NumericAggregationTest`, and `regression/wrong_answers/numeric_matches_postgresql.py`, which compares random statements with PostgreSQL.
