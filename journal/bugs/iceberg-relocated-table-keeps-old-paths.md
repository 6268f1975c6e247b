# A relocated Iceberg table kept its old paths

- **Found by.** A model that tested the clients and file formats independently.
- **Symptom.** After a relocation that kept the UUID and the snapshot id, queries of uncached columns failed with 58P01 until the coordinator restarted.
- **Cause.** `IcebergVersion` omitted the location of the manifest list.
- **Fix.** It includes that location, at no cost.
- **Test.** `IcebergTableTest.followsNewManifestListOfSameSnapshot`.
