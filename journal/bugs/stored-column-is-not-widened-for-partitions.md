# A stored column was not widened for partitions that looked like text

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** A bigint column beside the partitions `1`, `1.0` and `1.5` gave 42804. No release had this.
- **Cause.** Widening used the inferred type, which is text once two spellings collide.
- **Fix.** It uses only the form of the values.
- **Test.** `PartitionTypeTest.widensStoredColumnForValuesThatAloneWouldBeText`.
