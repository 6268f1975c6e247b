# Equality ids of type long made a table unreadable

- **Found by.** A model that tested the system independently.
- **Symptom.** A delete manifest in PyIceberg's schema gave 58030 with a `ClassCastException`.
- **Cause.** PyIceberg declares `equality_ids` as a list of `long`, and iceberg-core casts them to `Integer`.
- **Fix.** Avro encodes both alike, so the type is replaced in the bytes of the manifest's schema.
- **Test.** `IcebergTableTest.readsEqualityIdsThatAreDeclaredAsLong`.
