# Dividing one tenant failed tables with another type of tenant column

- **Found by.** A model that tested the system independently.
- **Symptom.** XX000 with a `ClassCastException` for each scan of all tenants, while a bigint tenant was divided.
- **Cause.** All tables share a bucket's shards, and a shard's tenant was looked up among row group bounds of another layout.
- **Fix.** Such a shard has no row group. The table's rows all belong to the bucket's shard for the other tenants.
- **Cost.** None.
- **Test.** `regression/errors/divided_tenant_other_type.py`.
