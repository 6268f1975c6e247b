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
| `k NOT IN (1)` did not read the key `k <> 1`, as a second independent model found | PostgreSQL rewrites a list of one item | Open. The parser did so too, but `NOT k IN (1)` then missed the key `k NOT IN (1)` and had wrong values, as another independent model found. That rewrite was removed, and this pair is 0A000 |
| After these fixes, a third independent model found `NOT BETWEEN` beside `<` and `>`, `substring(s FROM 1 FOR 1)` beside `substring(s FOR 1)`, an ordinal beside `COLLATE`, and `DISTINCT` sets of `ROW(1)` and `ROW(2)` | The first two had other bindings, and the check of wrappers saw only column names | The first two match. The others are 0A000, as is `NOT (k BETWEEN ...)` beside `k NOT BETWEEN ...` |
| `k BETWEEN 1 AND 2` beside the key `k >= 1 AND k <= 2` was 0A000 | Other syntax | `BETWEEN` is compared as its expansion |

**Open.** PostgreSQL also lets `b AND k BETWEEN 1 AND 2` read the key `b AND k >= 1 AND k <= 2`, apparently after its planner has simplified both. Where `b` and `k` are keys too, Sluice computes the expression from them. Expanding `BETWEEN` did not change that, and matching it would need that planner's simplifications. Without grouping sets, `substring(s FROM 1 FOR 1)` does not match the key `substring(s FOR 1)`, and is 42803. `regression/wrong_answers/simplified_grouping_key_differs.py` is expected to fail for both, and for `k NOT IN (1)` beside `k <> 1`.
