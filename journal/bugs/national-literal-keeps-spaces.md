# An N'...' literal kept its trailing spaces

**Found by** a model that tested the system independently.

**Symptom.** `length(N'a ')` was 2, and is 1 in PostgreSQL.

**Cause.** The literal is text, and not `character`.

**Fix.** With trailing spaces it is error 0A000, like a cast of such text to `bpchar`.

**Test.** `logic/errors.test`.
