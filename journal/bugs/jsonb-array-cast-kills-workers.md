# A cast to jsonb[] ended two workers

**Found by.** The model that fixed the same expansion in parameters, by trying other paths on real nodes.

**Symptom.** Casting a text with 500,000 times `1e1000` to `jsonb[]` exhausted the heap of one worker after the other.

**Cause.** The cast and `pg_input_is_valid` reserved memory for each element, but not for the digits that `jsonb` writes out.

**Fix.** Both reserve the bound of `ParsingMemory`.

**Test.** `ResultMemoryTest.reservesTheExpansionOfJsonArraysOnWorkers`.
