# A partition value with U+FFFD stayed percent-encoded

- **Found by.** A model that tested the system independently.
- **Symptom.** The rows in `tenant_id=M%EF%BF%BDnchen` belonged to a tenant with that literal name.
- **Cause.** Any U+FFFD in the decoded text was taken for an escape that is not UTF-8.
- **Fix.** The bytes go through a decoder that reports malformed input.
- **Cost.** None.
- **Test.** `PartitionTypeTest.infersTypeOfAllValues`.
