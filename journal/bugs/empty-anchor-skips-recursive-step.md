# A recursion with an empty anchor never ran its step

- **Found by.** A model that reviewed the SQL fixes independently.
- **Symptom.** `anchor UNION (step UNION SELECT 7)` returned no rows if the anchor had none. PostgreSQL returns 7 and its successors.
- **Cause.** `RecursionOperator` ended at the first empty iteration, and counted the anchor as one.
- **Fix.** The step runs at least once.
- **Test.** `logic/recursion.test`.
