# Four rare inputs differed from PostgreSQL

- **Found by.** A model that tested SQL independently. The model that fixed them found the further forms by comparing with PostgreSQL 18.
- **Cost.** Base64 without padding no longer decodes. `has_column_privilege` [does not look up](column-privilege-exhausts-planning-memory.md) a computed name in a computed table.
- **Test.** `logic/invalid_input.test`, `logic/catalogs.test` and `logic/subqueries.test`. `regression/wrong_answers/rare_inputs_differ.py` is expected to fail for the long identifier alone.

| Symptom | Cause | Fix |
|---|---|---|
| `decode('abc abc', 'hex')` and `'\xa bcd'::bytea` were accepted, as was a form feed | All white space was removed first | One parser skips PostgreSQL's four characters between bytes. The cast gives 22P02 where PostgreSQL gives 22023 |
| Truncated Base64 and `'\+12'::bytea` were accepted, and `decode('\x41', 'escape')` was read as hexadecimal | Java's parsers accept more, and the escape format used the type's input | They are errors |
| `has_column_privilege` was true for an unknown column | Only the table was looked up | `ColumnLookup` gives NULL for an unknown number, and 42703 for an unknown name. If either the name or the table is computed, that is NULL, as for a computed name of no table |
| `1 = ANY(ARRAY(SELECT ARRAY[1, 2]))` gave 42883, and `'{a}' = ANY(ARRAY(SELECT ARRAY['a']))` was true | It always became a join with the subquery's rows | If those are arrays and the operand is none, it is compared with the elements of the collected array |

## Long identifiers

**Open.** An identifier of over 63 bytes keeps its length, so a column name or JSON key made from it differs.
PostgreSQL truncates each token before it knows what the token names. That is safe because no stored name is longer.
Parquet columns, directories and JSON members have no such limit. With `P` for a prefix of 63 bytes, each rule that was considered changes a right result without an error:

| Rule | Counterexample |
|---|---|
| Truncate every token | A table's columns `Px` and `Py` have one name. `document.Px` reads the member `P`, or NULL |
| Truncate aliases, and let a reference match in full or truncated | `SELECT -Py AS Py FROM t ORDER BY Px` sorts by the item instead of the column. `SELECT Px AS Px, Py AS Py` has one JSON key twice, and a client keeps one value |
| Truncate only the names of the result | The same repeated key, and a Parquet export renames stored columns |
| Truncate unless the catalog has a name with that prefix | JSON members are in no catalog. A file that arrives would change the names of an unrelated statement or a stored view |

None was implemented. `logic/names.test` checks the sort and the member. Refusing long identifiers would make those stored names unreadable.
