# IN compared columns in the type of another item

- **Found by.** A model that tested the core independently.
- **Symptom.** `id IN (parent_id, legacy_id)` matched different 64-bit ids if `legacy_id` was a double, and `NOT IN` lost them. A `timestamptz` item changed how a literal beside it was parsed.
- **Cause.** All items got one type. PostgreSQL unifies only those that read no column of the query level.
- **Fix.** The same split: the other items are each compared with the operand. A list of one type is still one call.
- **Cost.** One comparison for each item of a list of mixed types; not measured.
- **Test.** `rewritten_syntax.test`.
