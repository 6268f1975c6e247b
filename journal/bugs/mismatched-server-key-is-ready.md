# A node with a mismatched key was ready

**Found by.** A model that tested the operator's tools independently.

**Symptom.** With a renewed `server.crt` and the previous `server.key`, nodes started and reported ready, and every client's handshake
failed.

**Cause.** Nothing checked that the key belongs to the certificate.

**Fix.** A node with its own `server.crt` runs one handshake in memory at its start, and fails with the names of both files.

**Test.** `SecurityTest.refusesKeyOfAnotherCertificate`.
