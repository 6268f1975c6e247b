# The merged column of `USING` had other trailing zeros

- **Found by.** The model that audited the manual's differences again.
- **Symptom.** An inner join of an integer 7 with a `numeric(10, 2)` column gave 7.00 for PostgreSQL's 7. A join of that column with the literal 7.0 gave 7.00 for 7.0.
- **Cause.** PostgreSQL takes the right value if only that side has the common type, which is `numeric` without a precision. Sluice's types do not tell a declared precision from a derived one.
- **Fix.** `DeclaredPrecisions` tracks it in the binder. The same rule now chooses among integers and floating-point numbers, where it shows in the sign of a zero and in the valid grouping keys. A cast that changes no value is absent from the bound expression, so the precision of a select item is derived from its syntax, through `CASE`, `coalesce`, `nullif`, `greatest`, `least` and array subscripts.
- **Test.** `logic/merged_columns.test`, whose values are those of PostgreSQL 18.
