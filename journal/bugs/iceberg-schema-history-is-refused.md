# Many old Iceberg schemas made a table too large

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** After metadata was reserved, a table with 100 versions of 400 columns gave 53200 at 256 MB, and still did after its old schemas were removed. No release had this.
- **Cause.** All schemas were kept, and the size that a read reserves only grew.
- **Fix.** Only the current and the last schema are kept, and the size follows the previous file.
- **Test.** `IcebergTableTest.keepsOnlyLastSchemaAndCurrentOne`.
