# A `text[]` parameter made comparisons with `character(n)` fail

- **Found by.** A model that tested the latest fixes independently.
- **Symptom.** `name::char(3) = ANY ($1::text[])` failed with 0A000 for an element with a trailing space, since [array parameters are guarded](declared-type-is-ignored.md).
- **Cause.** The binder cannot tell a `text[]` parameter from a `varchar[]` one, so each enabled the guard.
- **Fix.** An array parameter enables it only where it is used without a cast to `text[]`. Without that cast the error remains, as for a scalar parameter.
- **Test.** `regression/wrong_answers/declared_types_match_postgresql.py`.
