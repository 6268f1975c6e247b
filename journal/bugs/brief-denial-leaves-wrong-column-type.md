# A brief 403 left a column with the wrong type

- **Found by.** A model that tested the fixes of denied objects independently.
- **Symptom.** `sum(amount / 4)` was 5 instead of 4, because a column of integers stayed double precision. No release had this.
- **Cause.** A fix let the probe for columns of NULLs pass over a denied file, and that result was kept. `DefectFinder.verifySchema` likewise accepted an untrusted writer's NULL counts.
- **Fix.** Both are undone, so the refresh fails and is repeated.
- **Cost.** A file that stays denied, and whose column has a conflicting type, expired its table, [until later](denied-file-with-type-conflict-fails-table.md).
- **Test.** `regression/wrong_answers/brief_denial_leaves_wrong_column_type.py`.
