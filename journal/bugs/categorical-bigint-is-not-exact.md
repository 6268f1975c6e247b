# A bigint without bounds fails beside a file of doubles

- **Found by.** A model that tested the changes of storage independently.
- **Symptom.** A categorical bigint above 2^53 gives 22003 if another file stores the column as whole doubles.
- **Cause.** Only a bound shows the catalog that a double cannot hold the column. The [fix of lost rows](categorical-bounds-lose-rows.md) ignores the bounds of categorical columns, so they now behave like files without statistics.
- **Fix.** If a column would widen to floating point, the catalog reads it once in each file that stores it as a bigint or long decimal without bounds. Other tables read nothing more; this was not timed.
- **Test.** `regression/errors/categorical_bigint_is_not_exact.py` and `FooterParserTest`.
