# A repeated parameter beside `character` has other trailing spaces (open)

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** `CASE WHEN name::char(3) = $1 THEN $1 END` gives `'b  '` for the untyped `'b '`.
- **Cause.** From the code: `ParameterTable.assignType` keeps the type of the first use with its length, so `PaddedText.guardPlaceholder` sees a typed operand.
- **Fix.** None was tried. A separate parameter for each use gives PostgreSQL's answer.
- **Test.** `regression/wrong_answers/repeated_char_parameter_loses_spaces.py`, which is expected to fail.
