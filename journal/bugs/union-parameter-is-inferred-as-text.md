# A placeholder in a set operation became text

**Found by** a model that tested the system independently.

**Symptom.** `SELECT 1 UNION ALL SELECT $1` failed with 42804 at each execution.

**Cause.** The operand resolved its untyped items to text, and a placeholder keeps its first type.

**Fix.** An operand leaves its untyped items to the set operation. It costs nothing.

**Test.** `StatementPlannerTest.infersPlaceholderTypesFromTheOtherOperandsOfASetOperation`.
