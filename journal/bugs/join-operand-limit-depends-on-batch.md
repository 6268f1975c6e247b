# A join's operands reach the limits of one row with a whole batch

- **Found by.** A model that probed the functions.
- **Symptom.** A range join's bound or a key of a join on `OR` fails with 54000 if 2,048 rows together build 32 MB of strings or take 100 million steps. The same expression works in a select list.
- **Cause.** `OperandEvaluator` evaluated a whole batch in one step, and could not suspend.
- **Fix.** It uses the sliced evaluation of projections, and the build and the probe repeat their step until the batch has its values. Keys are hashed slice by slice, so long ones are not kept. Repeating the batch row by row within one step was rejected, because no cancellation would stop it.
- **Cost.** Each key is hashed separately. Not measured.
- **Test.** `regression/errors/join_operand_limit_depends_on_batch.py`.
