# An Iceberg partition value of type `fixed` was misread

- **Found by.** A model that tested the clients and file formats independently.
- **Symptom.** A PyIceberg table with an identity partition on `fixed[N]` failed with 58030, or returned a value without its first byte.
- **Cause.** iceberg-core 1.12.0 reads such a value with a length prefix, which Avro does not specify. It also writes the prefix: the first test, whose manifests it wrote, passed without a fix. So both encodings occur under the same schema.
- **Fix.** `FixedPartitions` reads the manifest with prefixes. Unless all values have the declared length and include the lower bounds of the manifest list, it encodes the manifest again in memory, with prefixes. Only manifests with a `fixed` partition field, or with one whose column was dropped, pay for the further passes.
- **Test.** `IcebergTableTest.readsFixedPartitionValues`, with both encodings, three format versions, deletes and a dropped column.
