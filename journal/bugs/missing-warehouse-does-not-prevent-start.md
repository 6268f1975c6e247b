# A coordinator started with a schema in a missing warehouse

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** With a mistyped `warehouse` in `--schemas`, the coordinator became ready, and that schema's queries failed with the retryable 72000.
- **Cause.** `RestCatalogClient.isRejection` lacked `NoSuchWarehouseException`, so the reply counted as an outage.
- **Fix.** That reply fails the start, like [a missing bucket](missing-bucket-does-not-prevent-start.md).
- **Cost.** A warehouse must exist before a coordinator starts, as in earlier releases.
- **Test.** `regression/operation/missing_warehouse_does_not_prevent_start.py`.
