# The correlation of a tiny constant was a number

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** Near 1e-150, `corr` of one row was 2.07, and `regr_slope` of a constant was a number. Both are NULL.
- **Cause.** A product is summed as its rounded value and its error. Below 2^-968 the error underflows, and the residue counted as a variance.
- **Fix.** Every product is exact: one that is too small takes the path of one that overflows. The clamps of negative variances are gone, and stored states have a new format version.
- **Cost.** A comparison for each product; not measured.
- **Test.** `exact_aggregates.test`. The finder's script fails without the fix, and passes with it.
