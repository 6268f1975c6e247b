# VALUES failed far below the limits of one row

**Found by** a model that tested the system independently.

**Symptom.** An array of 50,000 ids, or 500 rows of `regexp_replace`, gave 54000.

**Cause.** `ValuesOperator` returned to the client the exception with which an evaluator asks to be repeated in a long step.

**Fix.** It repeats that value in a long step, as a projection does. One value is computed twice. The first attempt also repeated a failed append to the output, which left a damaged row; the bytes are now reserved first.

**Test.** `logic/functions_postgresql_details.test`.
