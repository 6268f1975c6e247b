# `INTERSECT` and `EXCEPT` returned a value of their second operand

- **Found by.** A model that tested the system independently.
- **Symptom.** `VALUES (1.00), (1.00) EXCEPT ALL SELECT 1` gave `1`. Intervals, zeros and `jsonb` had the same fault.
- **Cause.** Both operands are grouped together, and a group has one fixed representative of its equal values.
- **Fix.** For types whose equal values can differ, the result is a value of the first operand. The merged column of an inner join's `USING` is unchanged: it is one of two equal values, and PostgreSQL chooses by type modifiers that Sluice does not track.
- **Cost.** One more aggregate for each such column. It was not measured.
- **Test.** `logic/set_operations.test`.
