# Client protocols

A light query takes a few hundred microseconds, so the protocol's fixed cost matters. Thousands of
clients may also stop reading, and must not exhaust a coordinator. Figures come from a shared
32-core virtual machine with load averages of 10 to 45.

## Design

- The final stage encodes rows, and the coordinator copies bytes. A text DataRow's fields are exactly
  the bytes that the checksum covers, so JSON and binary rows are derived from them.
- Responses collect in a heap buffer until ReadyForQuery or the last JSON line. The last chunk
  arrives together with the end marker, so a small result costs one hand-off and one write.
- Only one slice of that buffer is in direct memory at a time, and slices shrink as connections grow.
- HTTP requests use Netty's decoder. Responses are framed by hand, so that they share that buffer.

## Fixed cost

A small tenant's hourly counts through pgbench's extended protocol, on one node with one compute
thread, as CPU time per query from the kernel's per-thread counters:

| Clients | Network thread | Compute thread | Latency |
|---|---|---|---|
| 8 | 52 µs | 26 µs | |
| 1 | 92 µs | 43 µs | 176 µs |

With one client, sleeping and waking the two threads was 43% of the samples, and the `send` call 12%.
Parse, which resolves types from the plan cache, was 3.4%, so I dropped the idea of deferring it to
Execute. Another 8% was my mistake: the producer woke the network thread while it held the result
stream's monitor, and the woken thread spun on it. It now wakes after releasing the monitor.

Running a query's first quantum on the network thread would save both hand-offs. I did not try it:
under load they are mostly amortized, and it would put query code outside the scheduler's control.

## HTTP beside JDBC

Median latency of the light mix with one client, on 20 million rows, in two alternating runs:

| HTTP client | pgjdbc | HTTP |
|---|---|---|
| `java.net.http` | 0.63, 0.62 ms | 1.56, 1.52 ms |
| Blocking, from HttpCore | 0.47, 0.60 ms | 0.57, 0.40 ms |

The gap was in the client, so the benchmark now uses the blocking one.

## Encoding

Five columns (two bigints, a timestamp, a path and an integer) take 189 ns a row as text, 248 ns with
binary numbers, and 260 ns as JSON, checksum included. I guessed that hashing each row right after
writing it stalls on store forwarding, but hashing a whole chunk afterwards made no difference (178
and 185 ns against 178). An export of 265,000 rows takes 130 ms in the server and 316 ms through
pgjdbc, so the client is the limit and I left the encoder row by row.

## Overload

Connections beyond `--max-connections` are accepted only to be refused. My first version closed them
unanswered beyond 256 of those, which is not an explicit refusal. Now the ports stop accepting, and
the excess waits in the kernel.

With `--memory 256MB`, 10,000 simultaneous clients got 1,048 identical results, 3,048 refusals with
53000 and 5,904 with 53300, and nothing else. With 4,000 clients that sent `SELECT * FROM events` and
read nothing, the coordinator's live heap was 69 MB and its peak resident memory 247 MB.

## asyncpg, Django and ADBC

The list of missing statements (`set_config`, `UNLISTEN`, `pg_advisory_unlock_all`, `COPY`) was enough only for Django. Running the libraries found the rest:

| Symptom | Cause | Fix |
|---|---|---|
| asyncpg: `RecursionError` | Its type query takes and returns `oid[]`. We described that as `bigint[]`, which it looks up with the same query. | `CatalogTypes` traces catalog columns to the result, and the protocol narrows their elements. A type of its own would have touched every function. |
| asyncpg: 0A000 | That query has a correlated recursive subquery. | `CorrelatedRecursion`, only for anchors in a catalog. The decorrelator may evaluate a superset of the outer values, which over users' data need not terminate. |
| ADBC: a table's schema in hash order | Version 0.11 joins `pg_attribute` without `ORDER BY`. | `AttributeOrder` |

ADBC also compares `typreceive` with 0, and needs PostgreSQL's irregular names (`int4recv`, `date_recv`). The type query takes 1 s on a cold node and 15 to 30 ms
after 20 runs; asyncpg runs it once for each array type and connection.

`COPY` converts DataRows on the coordinator, whose binary form differs only in the message type. Encoding on the workers would spare the coordinator a pass over text and CSV,
but would put the options into the start message. Its output was compared byte for byte with PostgreSQL 18's for the cases of `CopyTest`.

`REPEATABLE READ` keeps a reference to one catalog snapshot, and nothing on the workers. It cannot keep a replaced file, so that case is 40001, after a refresh for the client's next try.

With three one-thread workers on shared cores, psql copies 2 million events (285 MB of text) in 1.8 to 2.0 s as text, 1.8 to 2.1 s as CSV and 2.5 to 3.0 s in binary, in three warm runs.
Binary is slowest although the coordinator only copies it, so the conversion is not the limit: the worker encodes each row as text too, for the checksum.
