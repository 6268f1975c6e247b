# An Ed25519 `server.key` was refused

- **Found by.** A model that tested the system independently.
- **Symptom.** A node did not start with a valid PKCS #8 key of type Ed25519.
- **Cause.** Netty's reader of key files tries only RSA, DSA and EC. Also, RFC 5929 defines no channel binding for a certificate that is signed with EdDSA.
- **Fix.** The key is read with the algorithm of its certificate's public key. Without a binding, the node offers only `SCRAM-SHA-256`.
- **Test.** `regression/operation/server_key_types_are_accepted.py`, with five types of key.
