# Standard syntax failed or meant something else

- **Found by.** The errors by a model that tested the system independently. The model that fixed them found the wrong values.
- **Cost.** A repeated argument of `make_interval`, or a positional one after a named one, is now an error. In `normalize`, `nfc` and the other forms are no longer column names.
- **Test.** `logic/rewritten_syntax.test`, `logic/functions_regular_expressions.test`.

| Symptom | Cause and fix |
|---|---|
| `'{1}'::int ARRAY[3]` was NULL | The size was parsed as a subscript |
| `'ab' SIMILAR TO '[a:]%'` was false | `:]` never ended a class. The conversion now counts brackets |
| `make_interval(days => 2, 3)` had 3 hours | Arguments were not checked |
| `substring(s FOR n FROM m)`, `substring(s SIMILAR p ESCAPE e)` and `days := 2` were 42601, `normalize(s, NFKD)` 42703, and `substring(s FOR 2::bigint)` 42883 | The grammar lacked them |
| `ARRAY['{a,b}', tags]::text[]` was 42804 | A literal followed only the elements before it. `ARRAY[NULL, tags]` fails in PostgreSQL too |

Of 20,000 random `SIMILAR` patterns, none gave another value than PostgreSQL 18. 896 were answered although PostgreSQL rejects a misplaced quantifier in them.
