# A list of structs with only NULL members became NULL

- **Found by.** The model that fixed the [use of statistics](wrong-footer-statistics.md), by comparing files with and without them.
- **Symptom.** `[{"x": null}]` in a file without usable NULL counts was returned as NULL if the table's column was `bigint[]`. With NULL counts the query failed with 42804, which is correct, because no bigint represents a struct.
- **Cause.** The catalog read each leaf, found only NULLs and recorded no defect. The worker tested only the whole struct, found the column unreadable, and substituted NULL, as it does where the catalog fails the query.
- **Fix.** The worker also tests each leaf, and its error names the file. That costs a read of small chunks, only after a type mismatch.
- **Test.** `FooterParserTest.refusesStructsOfNullsWithoutStatisticsAsOtherElements`.
