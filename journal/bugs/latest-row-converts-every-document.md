# An unrelated invalid document failed a search for the latest row

- **Found by.** A model that tested the fixes of JSON independently.
- **Symptom.** With one `\u0000` in an old row, `DISTINCT ON`, `QUALIFY`, `ASOF JOIN`, a correlated `LIMIT 1` and `count(item.body)` gave 22P05.
- **Cause.** [The fix of ties](json-ties-follow-stored-text.md) converted each document that could break a tie, and a union converted all of its documents.
- **Fix.** A tie-breaker is a separate column, which is NULL for a document that cannot be converted. Unions, `ASOF JOIN` and the members of structs pass on the stored text.
- **Cost.** Such statements still convert every document once: 227 ms instead of 19 ms for a million. Converting only at a tie would need a comparison that parses, whose memory nothing reserves, and was not built.
- **Test.** `regression/errors/latest_row_converts_every_document.py`.
