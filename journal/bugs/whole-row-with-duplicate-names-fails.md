# A whole row with two columns of one name was ambiguous

- **Found by.** A model that tested the system independently.
- **Symptom.** `json_agg(t)` of `(SELECT sum(a), sum(b) ...) t` gave 42702. The same model noted that `'-nan'::float8` gave 22P02, and an ICU collation in `WITHIN GROUP` or of an array 42883.
- **Cause.** `ColumnResolver` looked each field up again by its name.
- **Fix.** It takes the field's column. NaN may have a sign, and those collations are error 0A000.
- **Test.** `logic/select.test`, `logic/functions_casts.test` and `logic/differences.test`.
