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

## Sessions that failed open

Three leaks were known: `SET LOCAL` outside a transaction, a table without the tenant column, and a bound user who terminated a service connection.
Listing every way in which a client can believe that it has a tenant, while the server has another or none, found five more (`TenantSessionTest`):

| Sequence | Before | Now |
|---|---|---|
| An application's missing tenant arrives as `''` or NULL | All tenants | 22023 |
| `SET` in a transaction, an error, a rollback. psycopg does this by default. | The pool's previous tenant, or all | 55000 when tenants' rows are read |
| A cursor `WITH HOLD`, then another tenant | The first tenant's rows | 42501 |
| `007`, `+7` or `7.4` for a numeric column | Tenant 7 | 22023 |
| `sluice.tenant` and `SLUICE.TENANT` in one request | Whichever a hash map listed last | 22023 |

For the rollback there were three options. PostgreSQL's rule is the leak. Letting the tenant survive gives a pool that relies on the rollback a silently narrowed
answer. An undetermined tenant is wrong for nobody. It fails only where a tenant parameter is evaluated, because pools check connections with `SELECT 1`, and
`SELECT set_config(...)` has to repair it.

`SET LOCAL ...; SELECT ...` in one simple query stays valid, as in PostgreSQL. In a pipeline of the extended protocol the server cannot know whether a query follows, so
there it needs `BEGIN`. An error at the Sync would allow it, but would arrive after the `SET` had been reported as successful.

`set_config` is evaluated with a plan's parameters, before any row. Under `CASE` or `WHERE` it would therefore run when PostgreSQL would skip it, and beside a scan the scan
would have the old tenant. Both forms are refused.
