# A sort key with COLLATE or in a row read the select list

- **Found by.** A model that tested the core independently.
- **Symptom.** `SELECT lower(name) AS name ... ORDER BY name COLLATE "C"` sorted by the item, as did `DISTINCT ON` and `ORDER BY (name, id)`. In `ORDER BY (2, id)` the constant was an ordinal.
- **Cause.** The parser removes such a collation and flattens a row, which left a bare name.
- **Fix.** `ItemReferences` marks each name or literal that was not the whole key in the text, whichever syntax surrounded it. Such a name denotes an item only if nothing else has it, where PostgreSQL raises an error.
- **Cost.** Statements that relied on the item sort differently; the changelog has the upgrade step.
- **Test.** `rewritten_syntax.test`.
