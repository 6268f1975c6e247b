# Keys of grouping sets matched other syntax

- **Found by.** Two cases by a model that tested the system independently. The model that fixed them found the others by comparing with PostgreSQL 18.
- **Cost.** The forms that are now 0A000 include some whose result was right. One key that is written in one way is unaffected.
- **Test.** `logic/grouping_key_matching.test`.

| Symptom | Cause | Fix |
|---|---|---|
| `GROUP BY ROW(1)` read an ordinal, and `ROW()` was the empty set | `ROW` was taken for a list in parentheses | Its literals are dropped, and a row without other fields is a constant key |
| `position('a' IN s)` was NULL where `strpos(s, 'a')` was rolled up; likewise a simple `CASE` and a searched one | Only the class of the outermost syntax node was compared | `KeySyntax` compares the constructs at every depth. An ambiguous use is 0A000 |
| `ROLLUP (k IN (1), k = 1)` had two keys, and `ROLLUP (NOT s LIKE 'a', s NOT LIKE 'a')` one | The bindings are equal in both, but PostgreSQL's analysis equates only the first pair | 0A000 |
| `ROLLUP (t.k + 1, k + 1)` had two keys | Each found its own select item by syntax | Equal expressions denote the same item |
| `ROLLUP (s COLLATE "C", s)` and `ROLLUP (ROW(k), k)` had one key | The parser drops both wrappers | 0A000 if another key names the same column |
| `k NOT IN (1)` did not read the key `k <> 1`, as a second independent model found | PostgreSQL rewrites a list of one item | 0A000, as [below](#simplified-keys). The parser once did so too, but `NOT k IN (1)` then missed the key `k NOT IN (1)` and had wrong values, as another independent model found. That rewrite was removed |
| After these fixes, a third independent model found `NOT BETWEEN` beside `<` and `>`, `substring(s FROM 1 FOR 1)` beside `substring(s FOR 1)`, an ordinal beside `COLLATE`, and `DISTINCT` sets of `ROW(1)` and `ROW(2)` | The first two had other bindings, and the check of wrappers saw only column names | The first two match. The others are 0A000, as is `NOT (k BETWEEN ...)` beside `k NOT BETWEEN ...` |
| `k BETWEEN 1 AND 2` beside the key `k >= 1 AND k <= 2` was 0A000 | Other syntax | `BETWEEN` is compared as its expansion |

## Simplified keys

- **Symptom.** `b AND k BETWEEN 1 AND 2` beside the keys `b`, `k` and `b AND k >= 1 AND k <= 2` had a value where PostgreSQL returns NULL. So had `NOT k = 1` beside `k <> 1`, and `k + (1 + 1)` beside `k + 2`.
- **Cause.** PostgreSQL looks for keys twice: in the analyzed statement, and again after its planner has simplified the items and the keys. Only the first search was reproduced. Expanding `BETWEEN` alone did not help.
- **Fix.** `KeySimplifier` repeats the common simplifications: constants, negations, nested `AND` and `OR`, `CASE`, `coalesce`, `IN` and some inlined functions. `SimplifiedKeys` gives 0A000 for an expression that then equals a key, and for two keys that become equal. It never changes a value, so an inexact simplification can only cause an error.
  `k + 2::bigint` read the key `k::bigint + 2`, which PostgreSQL keeps apart. `KeySyntax` now compares which operands are cast to an integer type.
- **Measurement.** Of 1,833 pairs of an item and a key from 11 families of similar spellings, with all columns as further keys, 218 had other rows than PostgreSQL 18, and 43 still have. The refused pairs rose from 41 to 313.
- **Cost.** 97 of the newly refused pairs had been right. A statement with grouping sets is planned again for other literals in its constant subexpressions after grouping.
- **Open.** The 43 pairs have a constant that the coordinator does not evaluate, such as `length('ab')`, a computed decimal of another precision, `ESCAPE`, `SIMILAR TO` beside its regular expression, `bit_length` or `log`. Other rewrites may be missing too.
  Refusing every expression that has the type and the columns of a key would remove them all, but also `upper(s)` beside `ROLLUP (left(s, 1), s)`.
  Without grouping sets, `substring(s FROM 1 FOR 1)` does not match the key `substring(s FOR 1)`, and is 42803. `regression/wrong_answers/simplified_grouping_key_differs.py` is expected to fail for two such pairs and three errors.
