# A join's operands reach the limits of one row with a whole batch

- **Found by.** A model that probed the functions.
- **Symptom.** A range join's bound or a key of a join on `OR` fails with 54000 if 2,048 rows together build 32 MB of strings or take 100 million steps. The same expression works in a select list.
- **Cause.** `OperandEvaluator` evaluates a whole batch in one step, and cannot suspend.
- **Open.** No code was changed. Repeating the batch row by row would give the answer, but in one step of unbounded length, which no cancellation stops. Leaving such rows out of the index would make the join quadratic. The index needs the sliced evaluation that projections have. Computing the operand in a `MATERIALIZED` subquery avoids the error.
- **Test.** `regression/errors/join_operand_limit_depends_on_batch.py`, which is expected to fail.
