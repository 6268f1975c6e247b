# Tenant isolation and hostile input

## Where the restriction lives

The binder adds `tenant_column = $n` to each scan of a restricted session, before any rewrite. The tenant is a parameter, so one cached plan serves all tenants,
and no later step needs to know about security. Storage evaluates that predicate first, so an expression never sees another tenant's value and cannot
raise an error that quotes it (`tenants.test`).

## What a review as a bound user found

The rows were right, but three things around them were not:

| Statement of a user bound to tenant 42 | Revealed | Fix |
|---|---|---|
| `EXPLAIN ... WHERE tenant_id = 1` | Tenant 1's estimated rows, owner and partition count. Pruning used only one of the two predicates on the column. | A tenant that any constraint excludes gets no split. |
| `EXPLAIN ... WHERE amount > X` | By reasoning: the estimate drops to 0 above the maximum of the files, so a binary search finds other tenants' extreme values. | Bound users get no placement line. |
| `SELECT * FROM system.nodes` | The cluster's load, which the console already hid. | No rows for bound users. |

Timing, the choice of plan and the count of scanned rows still depend on shared files. Removing that would take separate files and statistics for each tenant.

## Fuzzing

The SQL parser, the PostgreSQL protocol, HTTP and the internal messages each have a seeded mutation test. The last one failed on its first run
with `OutOfMemoryError`: five decoders allocated from a length before they checked it, and an exhausted heap ends a node. The frame checksum stops accidental
damage and TLS stops strangers, but in the default mode any local process can reach the port. Lengths are now checked against the bytes that remain.
