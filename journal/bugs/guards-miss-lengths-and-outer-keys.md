# Guards missed some functions, and keys of outer values

- **Found by.** The model that fixed it, by putting several failing calls into 23 shapes of query.
- **Symptom.** `substring(s FOR k - 1)`, `split_part(s, ' ', k)` and `pow(k, -1)` failed for rows that a `MATERIALIZED` query or an outer filter had removed, where `1 / k` did not. `k = 0 OR EXISTS (SELECT FROM b WHERE b.id = 1 / a.k)` failed with 22012.
- **Cause.** `PartialCalls` lacked these functions. `SubqueryGuard` left every equality of a correlated subquery alone, since its flag in a key of a table would pair that table with all outer values.
- **Fix.** The list has them, and the edits of `jsonb`. An operand that reads only outer values gets the flag, which is an outer value too, so the equality remains a key.
- **Cost.** Conditions with these calls move less freely. Such a subquery has the flag as a further key.
- **Test.** `logic/subquery_guards.test`.
