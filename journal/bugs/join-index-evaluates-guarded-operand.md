# A join's index evaluated operands that the condition guards

Found by a model that tested the system independently. `ON e.reference = 'all' OR u.user_id = e.reference::bigint` failed with 22P02, and a guarded division in a range join with 22012.

**Cause.** The indexes for alternatives and ranges evaluate parts of the condition for all rows of one input.

**Fix.** A row whose operand fails there gets a value that excludes no pair (`OperandEvaluator`). The whole condition then raises the error only if a pair reaches the operand.
Leaving such operands out of the index would have made every join on `a.x + 1 < b.y` quadratic.

**Cost**, not measured. A failing row is tested against all rows of the other input, and its batch is evaluated row by row. Under `OR`, a key that can fail is evaluated again, to find such rows.

**Test.** `logic/joins.test`.
