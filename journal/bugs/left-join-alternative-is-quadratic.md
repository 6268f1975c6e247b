# A left join on alternatives with a subquery was a cross product

- **Found by.** A model that tested the later SQL fixes independently.
- **Symptom.** `LEFT JOIN b ON a.id = b.id OR b.id = (SELECT default_id FROM settings)` timed out on 200,000 rows. No release had this.
- **Cause.** The subquery had been given a guard that read both inputs, which made the right input lateral and hid the alternatives from the join's index.
- **Fix.** That guard is removed again; it also [gave wrong answers](left-join-redraws-volatile-input.md).
- **Cost.** Such a subquery [can raise an error](unneeded-subquery-fails.md) that PostgreSQL avoids, as in the releases.
- **Test.** `regression/hangs/left_join_alternative_is_quadratic.py`.
