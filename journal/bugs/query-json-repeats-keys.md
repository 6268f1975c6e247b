# `sluice query --format json` printed duplicate keys

**Found by.** A model that tested the operator's tools independently.

**Symptom.** `SELECT sum(a), sum(b)` printed `{"sum":"3","sum":"30"}` and exited with 0. Parsers kept only one of the columns.

**Cause.** `ResultPrinter` used the column names as keys without testing that they differ.

**Fix.** The command fails before its first row and names the column. Such a statement now needs `AS`. The other formats and the HTTP
API identify columns by position.

**Test.** `ResultPrinterTest.rejectsDuplicateColumnNamesInJson`.
