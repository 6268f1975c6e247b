# `sluice query --output` made a private file public

**Found by.** A model that tested the operator's tools independently.

**Symptom.** A replaced file of mode 0600 had mode 0644.

**Cause.** The result was written to a new file with default permissions.

**Fix.** The new file gets the owner, group, permissions and access control list of the old before its first byte.

**Cost.** The old file is copied once, because the JDK has no other way to copy an access control list.

**Test.** `QueryOutputTest`
