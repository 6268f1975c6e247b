# A computed JSON key ignored the time zone

**Found by** a model that tested the system independently.

**Symptom.** In Tokyo, `visits ->> to_char(timestamptz '2024-03-01 20:00+00', 'YYYY-MM-DD')` read the key of the day before.

**Cause.** The planner folded the key in UTC, for a plan that all sessions share.

**Fix.** `ParameterTable.readConstant`, through which all folding goes, skips an expression that `Expressions.dependsOnSession`, and one that fails. Such a path
gets no derived column; the cost was not measured.

**Test.** `logic/nested_types.test`.
