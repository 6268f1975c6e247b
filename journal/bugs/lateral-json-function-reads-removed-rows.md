# A lateral JSON function read rows that a join had removed

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** `events JOIN types ON ... LEFT JOIN LATERAL jsonb_to_record(payload) ... ON true` failed with 22023 for a row that the inner join removes. So did `jsonb_array_elements`.
- **Cause.** The lateral join counted as [a later condition](exact-domain-blocks-join-condition.md) on its own left input, so its outer values came from below the inner join.
- **Fix.** The condition of a left join counts only for its right input. A left join `ON true` with one computed row becomes a projection, which needs no outer values.
- **Cost.** The left input is copied or spooled for other subqueries. Below a further condition, [the known case](unneeded-subquery-fails.md) remains.
- **Test.** `regression/errors/lateral_json_function_reads_removed_rows.py`.
