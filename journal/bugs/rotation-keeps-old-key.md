# A rotation replaced nothing

**Found by.** A model that tested security independently. The finder's script is `rotation_keeps_old_key.py`.

**Symptom.** With the `.next` files of an earlier rotation in the directory, all three steps exited with 0 and the old `node.key` stayed
valid. Those of an older backup could reinstall a retired authority.

**Cause.** `prepare` kept any existing `.next` files.

**Fix.** `prepare` always generates new ones. `activate` and `finish` accept only those whose authority is the last in `ca.crt` and has
signed the next certificate.

**Cost.** After a repeated `prepare`, `ca.crt` must be copied again.

**Test.** `CertificateRotationTest.neverInstallsLeftoverNextFiles`
