# Cloud catalogs, schemas, variants and tokens

**Problem.** A SigV4 catalog prevented the start, vended keys were ignored, a cluster served one location, VARIANT was refused, and a browser needed a relaying backend. Nothing here was timed, and catalogs were tested only against mocks.

| Decision | Rejected option |
|---|---|
| iceberg-aws signs requests, with the node's own credential chain. | Its default chain, which contacts the metadata service without `--s3-instance-role`. |
| A worker requests a vended key from the coordinators for each directory, and again after a refusal. | Keys in each query, which background loads lack. Workers as catalog clients, which multiplies the catalog's load. |
| A table is requested without its entity tag after half of its key's lifetime. | Plain refreshes: a reply with status 304 has no new key. |
| Below the binder, a table of a further schema is named `schema.table`. The resolved search path is part of the plan cache's key. | A schema field in every message and cache key. |
| A view has a fixed search path. | The session's, which would let a client choose a view's tables. |
| A variant is assembled whole, as canonical `jsonb`. | Reading only the shredded member that a query names. That is the next step for speed. |
| Issuer and audience are required, and an allowed origin may use only tokens. | Basic credentials across origins, which a browser attaches by itself. |

**Wrong guesses.**

- The longest vended prefix is not enough. A catalog may vend a key for one table under the prefix `s3`, which also captured the files of other schemas. Each table's directories are now prefixes too, and configured locations keep the node's identity.
- Testing a variant's group for NULL after reading its `metadata` read the next row, and failed at the end of the chunk.
