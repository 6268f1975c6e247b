# An IN list with character(n) counted trailing spaces

- **Found by.** The model that fixed it. 15 of 8,000 random comparisons of numbers and strings differed from PostgreSQL 18, all of them lists with `character(n)`.
- **Symptom.** `code::char(2) IN ('a', 'b '::text)` was false for `b`, and `'a ' IN ('a'::char(2), 'b'::char(3))` was false.
- **Cause.** PostgreSQL gives the operand and the constant items the type of the first typed value, or `name`. Sluice resolved them like the arguments of an operator, where `text` wins.
- **Fix.** `PaddedText.unifyInList` applies that rule. None of the 8,000 now differs, and 504 are 0A000 instead of 591.
- **Cost.** None for lists without `character(n)`.
- **Test.** `logic/functions_strings.test`.
