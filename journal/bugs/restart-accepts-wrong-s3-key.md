# A restart stopped nodes whose successors could not use S3

- **Found by.** The manual stated it.
- **Symptom.** With a mistyped key in its environment, `cluster restart` replaced a working worker, and stopped a coordinator whose successor could not start.
- **Cause.** Only the [names of the variables](restart-loses-s3-environment.md) were checked.
- **Fix.** The process that validates a node's configuration also lists each remote location. A coordinator needs that listing to start, so any failure stops its restart. A worker outlasts an outage, so only a [rejected key](restart-refuses-worker-without-list-permission.md) stops its own.
- **Cost.** One listing for each location and node, whose time was not measured. A key that may list but not read is not detected, nor is a worker's S3 key under a REST catalog.
- **Test.** `regression/operation/restart_accepts_wrong_s3_key.py`, which fails without the fix. `restart_accepts_key_without_read_permission.py` is an expected failure: reading a sample would refuse a valid restart if that one object is denied or archived.
