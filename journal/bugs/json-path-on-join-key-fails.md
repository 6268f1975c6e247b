# A JSON path into a join key failed with 40001

**Found by** a model that tested the system independently.

**Symptom.** `pattern::json ->> 'level'` always failed if `pattern` was the join key of the smaller table.

**Cause.** `JoinKeyAliasing` had renamed the column, and `PathPushdown` took the alias for a column of the table.

**Fix.** The path starts at the base column of the alias. It costs nothing.

**Test.** `logic/nested_types.test`.
