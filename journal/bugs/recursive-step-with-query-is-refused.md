# A valid recursive step was called invalid

- **Found by.** A model that tested the system independently.
- **Symptom.** A step that reads `WITH previous AS (TABLE r)` in a subquery failed with 42P19. PostgreSQL answers it.
- **Cause.** Sluice checks the position of the reference after it has expanded `WITH` queries, and PostgreSQL before.
- **Fix.** The statement is error 0A000, and the manual lists the form. `numeric(3, -1)`, which the same tester found to be a syntax error, is 0A000 too.
- **Test.** `logic/differences.test`.
