# Promises that the documents stated in two strengths

In each row, the requirements or one page promised more than another page. The stronger statement holds now, cannot hold, or is an open bug under the README's known issues.

| Stronger statement | State |
|---|---|
| A client without a result gets an explicit error | Cannot hold for a coordinator that is dead, paused or cut off, because it sends nothing. The missing end marker tells the client, and a socket timeout bounds its wait. |
| Results match a single node exactly | Holds wherever SQL defines the rows. `LIMIT` without an order, `TABLESAMPLE` and volatile functions have no single reference, and both pages name all three. |
| No duplicated rows | Cannot hold while a plain directory really has [both copies](exact-listings.md#what-no-listing-can-show). It holds for Iceberg, and for a directory that is swapped by one rename. |
| A query completes or fails within 30 s of a worker's fault | The fault is handled within 30 s. A query that needs longer without any fault cannot complete by then, and failing it would discard a retry that works. A slow worker is [ejected](slow-workers.md). |
| A node stays under its cap | Holds for buffered data, as required. The JVM's code, stacks and collector are outside the heap, hence the bound of 1.1 times the cap plus 200 MB. |
| Short of resources, queries are queued or refused | Holds for the known cases, under [ten times their load](memory-under-load.md). What a query needs is unknown at its admission, so one that neither fits nor spills is refused later, with 53200 or 53100. |
| Light queries stay within 3 times their idle latency | [Open](bugs/light-queries-exceed-idle-latency.md) for small queries. Large ones are [fixed](bugs/large-light-queries-lose-their-cores.md). |
| A cancellation frees threads and memory within 2 s | Holds, except for a local read that the kernel does not return from, whose buffers it may still write. |
| Most queries finish within 1 s at 80 TB | Not measured; the figures are extrapolated. Some [stalls](stalls.md) are open. |
| A change is visible within the refresh interval plus 2 s | Holds while a listing takes under about 1 s. [Open](bugs/slow-listing-delays-arrival.md) beyond that, as with 200,000 local files. |
| A query reads one version of each file | Holds: a worker's own copy is [accepted only by a hash](bugs/outdated-copy-is-accepted.md) of all its bytes. |
| A restart fails no query | Holds for a query that ends within the drain. After rows have left, an unordered result cannot resume without a record of every delivered row. |
| An ordered result resumes after rows have left | Cannot hold after a file that it needs is gone: the rest would come from another snapshot. |
| A changed file fails no light query | Open for [several fast compactors](bugs/young-files-compacted-fail-query.md), for overloaded workers, and [after rows have left](bugs/renamed-file-fails-streaming-result.md). |
| `--tenant-concurrency` holds | Cannot hold across a partition without a quorum, unless one side refuses all of the tenant's queries. |
| Values are PostgreSQL's | [Audited](bugs/documented-differences.md). Each remaining documented difference is an error, a constant `clock_timestamp()` or a choice among equal values. The [probes](function-probing.md), of which 51 and 23 differed, have [a later count](bugs/function-probes-differ.md) on a new set. |
| Deleted rows leave the disk | Holds for rows, and [within an hour](bugs/erasure-of-dictionary-values-takes-a-day.md) for values in dictionaries. |
| Changes of files invalidate no other cached data | Holds for files and ordinary columns. Cached rows are sorted by the tenant and time columns, so another such column needs new segments, and a partial result of compacted files names files that are gone. |
| `current_time` is a `time with time zone` | Holds for its text and epoch. Uses in which it would differ silently are errors. |
| Grafana, Metabase, Superset and `deploy/` work | Superset 4.1.2 was run against Sluice and PostgreSQL 18 on equal rows: its table metadata, a query of SQL Lab and charts at every time grain were equal in 40 comparisons. The API server of Kubernetes 1.34 accepts the manifest under strict validation. Grafana, Metabase and the image remain untested, as the manual says. |

## Promises that releases narrowed

These had no upgrade step. The changelog now has one for each that a user can act on.

| Earlier promise | Why it does not hold |
|---|---|
| Restarting one node at a time gives no errors | PostgreSQL's protocol cannot move a session. It holds again for `cluster roll` and a [suitable pool](bugs/default-roll-fails-queries.md). |
| A failed worker's units get a further copy after 30 s, and a new map is active within 10 minutes | With a domain away, [that copied two thirds of all units](upgrades.md) on the workers that had just taken its load. A map that is active before its copies end makes queries cold. |
| Fixed shares of memory for tenants, light queries and a last retry | [One arbitrator](memory-arbitrator.md) has replaced the shares. What it cannot revoke is under the README's known issues. |
| Every finite date is read, and only Iceberg's file counts are checked | Both gave wrong answers: infinity for a finite date, and lost rows. |
| An S3 read is tried four times | Throttling then failed queries. |
| Each overflow of an aggregate is an error | A dropped group is never finished. No returned row depends on it. |
| A change is visible within 2 s after the interval | [Open](bugs/slow-listing-delays-arrival.md) for slow listings. |
| An unreached subquery raises no error | [Open](bugs/unneeded-subquery-fails.md) for some shapes. |
| A result of 8 chunks is retried unnoticed, and a snapshot is kept for 10 minutes | Both take a coordinator's memory, whose cap comes first. |
| The query log has a line for each query | A [blocked write](bugs/killed-coordinator-loses-query-log-lines.md) would stop other clients. |
| Earlier rates, pauses and time slices | They were measurements, and the manual has the current ones. None was restored. |
