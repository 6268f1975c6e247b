# A bigint without bounds fails beside a file of doubles

- **Found by.** A model that tested the changes of storage independently.
- **Symptom.** A categorical bigint above 2^53 gives 22003 if another file stores the column as whole doubles.
- **Cause.** Only a bound shows the catalog that a double cannot hold the column. The [fix of lost rows](bug-categorical-bounds-lose-rows.md) ignores the bounds of categorical columns, so they now behave like files without statistics.
- **Fix.** Open. The ignored bounds are values of the column, but need not include the large one, so a complete fix has to read the column when the table is listed. The other fix stays, because it replaces lost rows by an error.
- **Test.** `regression/errors/categorical_bigint_is_not_exact.py`, which is expected to fail.
