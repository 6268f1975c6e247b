# A refused certificate leaked native memory

**Found by.** A model that tested security independently.

**Symptom.** While `server.crt` did not fit `server.key`, each node gained 2 MB of buffers a minute.

**Cause.** The load was repeated twice a second, and its trial handshake never closed its two channels.

**Fix.** Both channels are closed and their buffers released, after a success too.

**Test.** `CertificateRotationTest.releasesBuffersOfTrialHandshakes`
