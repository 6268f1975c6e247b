# A damaged shard key failed queries that did not use it

**Found by.** A model that tested the system independently.

**Symptom.** One damaged page of `user_id` failed `sum(amount)` while its tenant was divided by that column.

**Cause.** The scan of a shard reads the key to select its rows.

**Fix.** An attempt that reads shard keys and finds an unreadable value is repeated once with undivided tenants. A query whose own
expression overflows is thus run twice. After rows have left, the error stands.

**Test.** `regression/errors/divided_tenant_unreadable_key.py`.
