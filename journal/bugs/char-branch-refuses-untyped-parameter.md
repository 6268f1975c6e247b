# A CASE of character(n) refused an untyped parameter

- Finder: a model that tested the recent fixes independently.
- Symptom: `CASE WHEN ... THEN name::char(1) ELSE $1 END` failed with 0A000, "cached plan must not change result type".
- Cause: `PaddedText.guardPlaceholder` inferred text, so the result was `character` at Parse and text at Bind.
- Fix: it infers `DataType.UNPADDED_CHARACTER`, which binds as `bpchar` and rejects trailing spaces. Cost: such a value is error 0A000 even if no row selects its branch.
- Test: `regression/errors/char_branch_refuses_untyped_parameter.py`.
