# Only one end logged a mismatch of versions

**Found by.** A model that tested the system independently.

**Symptom.** With TLS, a worker of another release stayed not ready and logged nothing.

**Cause.** The accepting end closed the link while its own handshake still waited in the TLS handler.

**Fix.** After an invalid handshake the link stays open, unused, for another second.

**Test.** `regression/operation/version_mismatch_not_logged.py` is a peer of another version. Also checked with a node of 05161f3.
