# A token of 8 kB was refused over HTTP

**Found by.** A model that tested security independently.

**Symptom.** A token that the PostgreSQL port accepted got HTTP 400.

**Cause.** The decoder had Netty's default of 8 kB for all headers.

**Fix.** The limit is 16 kB, which holds the 10,000 bytes of the PostgreSQL port.

**Cost.** A request may hold 16 kB of headers.

**Test.** `HttpApiTest.acceptsHeaderOfTheLargestToken`
