# Refused statements took a coordinator past its resident bound

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** Six clients with 55,000 prefix operators or `CASE` keywords took a coordinator of 256 MB to 555 MB, above its bound of 482 MB.
- **Cause.** Only parentheses were counted before parsing. Each planning and parsing thread recursed through its whole stack of 16 MB, which stayed resident.
- **Fix.** The parser fails with 54001 at 25,000 nested rules. The finder's script then peaked at 467 MB in one run.
- **Cost.** A counter for each left-recursive rule. The time was not measured.
- **Test.** `SqlParsingTest.limitsRecursionOfParserWithoutRefusingPermittedNesting`, which fails without the fix.
