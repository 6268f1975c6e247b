# Nodes ignored a removal that root made

**Found by.** A model that tested the system independently.

**Symptom.** `sudo sluice security remove-user` exited with 0, and the user kept reading rows, even after `chown` had made the file readable
again.

**Cause.** The new `users.json` belonged to the caller with mode 0600. `FileReloader` marked a version as loaded before it had read it. Its
thread also ran up to 1,024 queued password checks, which could delay a reload.

**Fix.** The new file keeps the owner, group, permissions, access control list and symbolic link of the old one, or the command fails. A
failed load is tried again every 0.5 s and logged once. Password checks have their own thread, and check the account again when they end.

**Test.** `SecurityCommandTest.keepsPermissionsAndSymbolicLink` and `FileReloaderTest`. `SecurityCommandTest.keepsOwnerOfFilesThatRootChanges`
needs root, as CI has.
