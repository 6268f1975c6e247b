# A refused certificate leaked native memory

**Found by.** A model that tested security independently. The finder's script is `refused_server_certificate_leaks_memory.py`.

**Symptom.** While `server.crt` did not fit `server.key`, each node gained 2 MB of buffers a minute.

**Cause.** The load was repeated twice a second, and its trial handshake never closed its two channels.

**Fix.** Both channels are closed and their buffers released, after a success too.

**Cost.** None known; not measured.

**Test.** `CertificateRotationTest.releasesBuffersOfTrialHandshakes`
