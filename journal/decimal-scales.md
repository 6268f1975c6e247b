# Trailing zeros of decimals

## Problem

PostgreSQL stores a display scale in each `numeric` value. Ours belongs to the type, so
`coalesce(sum(amount), 0)` printed `0.00` for PostgreSQL's `0`. The numbers were equal, but text built
from them was not: `x || '$'` over a `UNION` gave `2.00$` for `2$`, and so did `string_agg`, `json_agg`
and the text of arrays. The binder derived the scale only within one expression.

## Options

| Option | Outcome |
|---|---|
| A scale in each value | Not built. 38 digits need 127 of 128 bits, and equal values would differ bitwise, which reaches every hash table, dictionary and runtime filter. All queries would pay. |
| Omit trailing zeros where a column mixes scales | The earlier rule for `VALUES`. It prints 12.50 as 12.5. |
| The scale as a further column, added by a pass over the bound plan | Chosen. Operators do not change, and column pruning removes the column unless text, JSON or the result reads it. |

## How the scale passes each node

| Node | Scale |
|---|---|
| `sum` | The `max` of the scales of the values that are not NULL |
| `min`, `lag`, `percentile_disc` and other selections | The same call on value and scale packed into one integer. A call on the scales alone would break ties differently, and select another row. |
| `mode`, `array_agg`, array functions | The same call on `jsonb` numbers, which keep their digits and compare by value |
| A grouping key | The least scale of the group. PostgreSQL takes the first row's, which depends on arrival order. |
| The result | A kind of type that exists only there: stored as text, described as `numeric` |

The usual cost is in `sum(CASE WHEN c THEN amount ELSE 0 END)` as a result column: 1.7 to 1.8 ms for 172,000 rows, against 1.2 to 1.4 ms with `ELSE 0.00`, which needs no scale.

Columns are added eagerly. Adding them on demand would give two references to one `WITH` query different
columns, and so different tie-breakers.

After binding, an implicit cast, which keeps the scale, looks like an explicit one, which sets it. The binder
therefore marks the rarer explicit casts.

The first version gave the keys of a `ROLLUP` scale columns of their own, which the rewrite that aggregates below the
expansion could not see. They now share the input's.

The same result-only kinds give `regclass`, `regtype`, `regnamespace` and `current_time` their type OIDs and binary forms.

## What was fixed later

This design rounded a cast of text or a double to `numeric` to 16 fractional digits, so `'0.30000000000000004'::text::numeric > 0.3` was false. An error would have failed every
sum over JSON that a browser wrote. With 18 digits, a product of two such values above 170 would have left 128-bit arithmetic.
The elements of an array parameter all printed the largest scale among them, and `extract` of a field that is not a literal printed no trailing zeros.

These results now have [a scale in each value](bugs/quotient-loses-cents.md), and [PostgreSQL's digits](bugs/numeric-results-differ.md).
