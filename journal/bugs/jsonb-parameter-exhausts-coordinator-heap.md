# A jsonb parameter ended a coordinator

**Found by.** A model that tested the system independently.

**Symptom.** A parameter of 3.5 MB with 500,000 times `1e1000` exhausted a heap of 1 GB.

**Cause.** Parameters were parsed without a reservation, and `jsonb` writes out each exponent. Literals, arrays and the JSON tree of an HTTP
request expand too.

**Fix.** `ParsingMemory` bounds what a value needs from its text. Parameters and HTTP bodies reserve that first, and literals are charged to
the planning budget. The cost is one more pass over arrays, documents and statements above 2 kB; it was not measured.

**Test.** `ClientMemoryTest.reservesExpansionOfJsonNumbers`, `HttpApiTest.refusesBodiesThatExpandBeyondTheMemory` and
`ResultMemoryTest.boundsTheExpansionOfJsonLiterals`.
