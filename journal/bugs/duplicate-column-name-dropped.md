# The second of two columns with one name was dropped

- **Found by.** A model that tested the system independently.
- **Symptom.** `SELECT *` gave two of three values, without an error.
- **Cause.** Columns and struct members are found by name, and the first one won.
- **Fix.** Reading a repeated name fails with 0A000 and names it. Renaming the second column was rejected: `amount_1` could merge with a real column of another file.
- **Cost.** A query that read the first of the two columns now fails.
- **Test.** `FooterParserTest.refusesOnlyColumnsWithRepeatedName`.
