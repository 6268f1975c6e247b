# The manual described wrong values as differences

**Found by** the model that fixed them, by running each difference in the manual and in `logic/differences.test` on PostgreSQL 18 and on Sluice.

| Difference | Result of the audit |
|---|---|
| Ragged arrays, order within an iteration, the last digit of `exp` | Fixed: [arrays](ragged-array-is-accepted.md), [recursion](recursion-iteration-order.md), [digits](exponential-differs-near-ties.md). |
| `current_date + current_time` had no zone, and a comparison with `'10:00+05'` ignored the offset. | Error 0A000. |
| `pg_input_is_valid` was false for numbers and years beyond Sluice's range. | Error 0A000. |
| `pg_typeof` after a cast to `oid`, `"char"`, `regproc` or `regrole` named the type that stores it. | Error 0A000. |
| `10::regrole` was `10`, although `pg_roles` has that OID. | The user's name. `pg_proc` is empty, so a `regproc` of an OID stays a number, as an unknown one does in PostgreSQL. |
| Trailing zeros, NaN, the root of a variance, `pg_typeof` of `varchar`, Windhoek, `YYYY` with `YY` | [Already](numeric-results-differ.md) [fixed](non-numeric-results-differ.md). |
| The merged column of `USING` had other trailing zeros. | [Fixed](merged-column-has-other-scale.md) after a second audit. |
| `character(n)`, grouping sets, infinite values, regular expressions, templates, JSON paths | Explicit errors. |
| Byte order of strings | PostgreSQL's value in the collation `C`. |
| Ties, the representative of equal values, sums and statistics of doubles (a sum of -0 is the equal 0), the last bit of a mathematical function | PostgreSQL's own value depends on its plan, its row order or its C library. Sluice's is one fixed value, so that all clusters agree. |
| A constant `clock_timestamp()` | Kept, so that all workers and retries agree. |
| Comparisons of `json`, `round` of a double, names in another case, more forms of dates, wider ranges, a table's ragged lists | Extensions: PostgreSQL has no value there. |

The manual also had two lists of statements whose rows are open, one without `TABLESAMPLE`, and described `current_time` as `localtime`. Both now agree with the product.

**Cost.** `current_time` cannot be compared with an untyped parameter. **Test.** `logic/differences.test`.
