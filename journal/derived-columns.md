# Nested fields, join keys and the time column

## Problem

Reading one field built the JSON text of the whole struct or map, cached that, and parsed it in every query. Dictionaries were shared by column name, so `users.id` had other codes than
`events.user_id`. Rows were sorted by the first timestamp, whatever queries restricted.

## Derived columns

A scan column may name a path into another column. A worker numbers such columns after the table's own, and everything else (segments, merges, disk tier, dictionaries, slices) treats them alike.

| Option | Verdict |
|---|---|
| Flatten all struct leaves into the schema | Nothing for maps and JSON, whose keys are unknown. |
| Add used paths to the table's definition | Each new path would change the definition and reload the table. |
| Cache arbitrary expressions | Storage would need the evaluator, and a failing cast in one row would fail the load for all. |
| Paths only, numbered by each worker | Built. |

An invalid document must fail only a query that reaches its row. The derived column of a JSON path therefore holds the JSON text at the path, with an invalid fragment for an invalid
document, and the query still applies the operator with an empty path, once for each dictionary code. That also keeps the normalization of `jsonb` exact.

The rewrite runs after tie-breakers are chosen. In the binder it would have been simpler, but then results with ties would depend on whether a path was pushed.

Milliseconds for a tenant with 3 million of 6 million rows in one file; one node with 2 threads on a loaded machine. Cached is the median of 30 runs. Cold is one first run, after the tenant column was loaded,
which favors Sluice; DuckDB has 2 threads.

| Source | Filter | Group-by | Sum | Cold, three queries | DuckDB |
|---|---|---|---|---|---|
| Flat column | 4.7 | 9.7 | 2.7 | | |
| Struct field | 4.0 | 8.2 | 2.7 | 110, 163, 58 | 44, 55, 37 |
| Map key | 4.2 | 9.1 | 5.8 (casts text) | 752, 432, 474 | 490, 504, 505 |
| JSON path | 8.8 | 8.1 | 6.7 (casts text) | 2,476, 1,954, 1,857 | 706, 716, 669 |

- A JSON filter costs 1.4 ns a row more than a flat one: it is a residual filter that decodes the codes and looks each up, where a scan predicate compares packed codes.
- Cold JSON first took 9.3 s. I expected the parser; 90% of the profile was the Snappy stream of Commons Compress, used for pages above 4 MB. A streaming decoder of our own brought it to 1.9 s.
  That is one thread against DuckDB's two, 1.4 times its CPU time; the rest of the gap is that one load does not use several threads.

### Cold streams and filters by code

`experiments/nested/run` repeats the comparison for a tenant of 6 million rows on 4 shared cores. Milliseconds; cold is the median of five tables in a warm JVM.

| Change | Profile before it | Query | Before | After | DuckDB, best |
|---|---|---|---|---|---|
| A map's values keep their Parquet codes; bit unpacking takes four values from a word | Copying each value took 42% of the stream, and comparing the strings half as much as the whole stream | Map filter, cold | 293 | 120 | 219 |
| A predicate on up to 32 codes is a vector shift; larger tables list rows in a second pass | The store of a row waited for the previous look-up | JSON filter, cached; a flat one takes 5.2 | 9.6 | 5.9 | |
| A run of one tenant is collected without look-ups, and rows in order are copied | Index arrays and scatters were half of the stream | Struct filter, cold | 48 | 41 | 24 |
| The Snappy stream decodes a window of input in one loop | 60% of the stream | JSON filter, cold | 655 | 732 | 640 |

I expected the last change to halve the decompression. Its gain is below the noise of these runs. A cold struct query is too short to be bound by decoding:
its stream takes under 10 ns a row. The rest was not attributed; candidates are planning a new shape, the first load's garbage and a thread's wake-up for every 16,384 rows.

## Join keys

Learning key pairs in the workers would need state that changes a column's dictionary while segments use it. Each query already says what it joins, so the smaller table's key is read
as a derived column with an empty path and the other side's name. Nothing is stored or declared. A join of the dashboard's largest tenant at 2 million rows took 1.70 ms on `users.user_id` and 1.61 ms on `users.id`.
An integer key with a range between 2^16 and 2^26 still gets a dictionary only if the larger table's column is named like an identifier.

## Time column

Coordinators count the scans that restrict each timestamp or date. A switch reloads the table, so it needs a lead of eight times. The counts are not stored, and
coordinators may disagree for a while, during which workers cache both orders. `--time-columns` avoids both. The gain was not timed.

## Nested values on an idle machine

Three runs of `experiments/nested/run` on 5a65a026, with 4 cores; [earlier-measurements.md](earlier-measurements.md#nested-values) has the medians. Cached, every source takes 0.7 to 1.3 times a flat column's time.
Cold, maps take half of DuckDB's time and JSON paths two thirds. Struct fields take 1.4, 1.8 and 2.1 times for the filter, the group-by and the range, and so miss 1.5 twice.
Their roofline is the unpacking of 6 million codes, about 3 ms on 4 cores. In each run, a few cold queries took 0.5 to 2.5 s. The earlier tables were still loading then, but I did not trace them.

## The keys of objects

`SELECT DISTINCT json_object_keys(attributes)` on 400,000 maps of 20 entries parsed each map's text in every query: 5.1 s when warm, against DuckDB's 0.30 s.
It now takes 10 to 23 ms. The derived column is the object with 0 for each value. That is still JSON, so the same functions give the same order, duplicates and errors,
and a dictionary encodes it. Rows are grouped by it before the keys are listed. The first query still builds the text of each map, and takes 7.5 s on a new JVM, as before;
reading only the key leaf would avoid that.

## Many new paths under a limit

The latest 20 of 40,000 documents of 2 kB, with 30 members each, took over 8 s whenever the members were new, against DuckDB's 0.21 to 0.40 s: each path decoded and searched
all documents. `PathPostponement` keeps the first ranks before it extracts 8 or more paths, which takes 18 to 32 ms once the documents are cached. A rank filter without
partitions now bounds its scan as a top-N does, so that a large tenant does not copy all its documents. The price is that the cache holds the documents, not 30 narrow columns.

Many new paths in an aggregation still decode the documents once each. Loads read one column at a time, so they would have to take the paths of one document together.
