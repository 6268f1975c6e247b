# Four rare inputs differ from PostgreSQL

- **Found by.** A model that tested SQL independently.
- **Symptom.** An identifier of over 63 bytes keeps its length, so a JSON key made from it differs. `has_column_privilege` is true for an unknown column, `decode('abc abc', 'hex')` is accepted, and `= ANY(ARRAY(subquery))` over arrays gives 42883.
- **Cause.** No name is truncated, catalog functions look up only their table, and `decode` removes all white space first. The last was not traced.
- **Fix.** None was tried. Truncation would make two stored columns with a long common prefix ambiguous.
- **Cost.** None.
- **Test.** `regression/wrong_answers/rare_inputs_differ.py`, an expected failure.
