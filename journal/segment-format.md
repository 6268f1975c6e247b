# Segment format: one segment for each tenant and source set

The *source sets* of this entry were later replaced by [manifests and file groups](file-groups.md).

All measurements here come from one 32-core AMD EPYC machine that also ran builds and benchmarks (load average 8 to 50).
Repeated runs differ by up to 2x, so small differences mean nothing. The data is the dashboard workload.

## Problem

A cached query must cost in proportion to its tenant's rows in range, whatever order the files are in. A cold query must read only
the row groups that it needs. Scans of all tenants must use the same cached data, and placement must keep a tenant's rows of all
tables on one worker. The coordinator knows only footers, so it does not know which tenants exist.

## The unit of caching

These options were compared by reasoning. Only the last was built.

| Unit | Why not, or why |
|---|---|
| Row group | In arrival order every query touches every row group. In sorted files, a row group with 30 small tenants would be cached on up to 30 workers. |
| (source set, tenant hash bucket) | A bucket's 12 tenants are scattered over a sorted file, so a cold query for a small tenant would decode 12 row groups, or the largest tenant's 1.35 million rows. |
| (source set, tenant range from the footers) | Ranges differ between tables and move as files arrive, so they cannot be placement keys. |
| (source set, tenant), with buckets only for placement | Chosen. The worker finds the tenants by reading the tenant column once. Tenants under 256 rows share a segment for each bucket, which bounds the segment count. |

A segment remembers the source row of each of its rows, as runs, so columns can be loaded one at a time. In sorted files that and the
tenant column together take 0.2 bytes per row.

## Encodings

200 million events, all 14 columns, before dictionaries were shared. "Scan" decodes a whole column into vectors on one thread.

| Column | Encoding | Bytes per row | Scan, ns per row |
|---|---|---|---|
| event_time | packed, step 1,000 | 4.04 | 0.52 |
| event_id | packed | 4.04 | 1.10 |
| user_id | dictionary of 64-bit values | 2.68 | 0.68 |
| session_id | dictionary of 64-bit values | 3.27 | 0.65 |
| page_path | dictionary | 9.05 | 0.57 |
| event_name | dictionary | 1.10 | 0.31 |
| campaign_id | packed, with NULLs | 1.04 | 1.71 |
| duration_ms | packed | 2.04 | 0.85 |
| is_error | packed | 1.04 | 0.56 |
| engagement_score | doubles packed as hundredths | 2.04 | 0.82 |

The cache accounted for 6,706 MB, and the heap held 6,648 MB after a collection, so the accounting is within 1%. The Parquet files
take 5.3 GB. The roofline at 10 GB/s is 0.1 ns per byte, so scans were 1.3 to 16 times above it on this loaded machine. In a profile of
the light mix the scan operator had 12% of the samples, and split selection 0.4%, so I did not tune the kernels further.

Codes were whole bytes, not bit-packed: widening is one instruction, and a sparse selection can gather single rows.
[Bit-packed blocks](segment-encodings.md) later replaced them.

## One dictionary for each tenant and column name

**Wrong guess.** I first gave each segment its own dictionary, and expected a hash of each distinct value per week to be cheap. The
first profile of the light mix put about 30% of all CPU in hashing the same users, pages and sessions again for every week.

Dictionaries are now append-only and shared by a tenant's segments across source sets, and across tables with the same column name.
Aggregation defers hashing while it sees one dictionary, so it never hashes. A column that is unique in its own table, such as
`users.user_id`, joins the dictionary once another table is seen to repeat that column.

| 200 million rows, 3 threads, 3 clients; this commit against its parent | Before | After |
|---|---|---|
| Compute CPU per light query | 12.8 ms | 9.4 ms |
| Mean latency of top_pages | 6.7 ms | 2.5 ms |
| Mean latency of session_depth | 5.7 ms | 3.1 ms |
| Memory in use with all tables loaded | 7,014 MB | 6,062 MB |
| Time to load all tables | 78 s | 111 s |

Both rows of CPU time include a plan choice, since fixed, that repartitioned the largest tenants' rows. The price is load time: each
new segment is matched against the whole dictionary. To keep no hash table between loads, the table is built on the new segment's
entries and the dictionary is streamed past it.

Scans of all tenants then visit one tenant's segments together, so that operators keep their per-code state. I did not measure that
change by itself.

## Parquet decoding

parquet-java supplies the Thrift structures and the DELTA and BYTE_STREAM_SPLIT readers. PLAIN, dictionary and level data are decoded
in bulk by our own code, because the loader needs Parquet's dictionary codes and bounded memory. DuckDB writes pages of up to 100 MB,
so pages above 4 MB are decompressed as streams. With `--memory 256MB` on three workers, the four heavy queries ran on one 468 MB row
group of 20 million rows, with a peak resident size of 404 MB. Their answers on that file were not compared with DuckDB's.

All 38 files of Apache's parquet-testing collection that we have give the expected values (`ParquetSamplesTest`): three those of their CSV files, 33
DuckDB's, and two those of their documentation. DuckDB cannot read `map_no_value`. In `int96_from_spark` it returns a date in 226414 BC for the value
that Spark wrote as `290000-12-31T01:00:00+02:00`, according to the collection's `int96_from_spark.md`. Sluice's 290000-12-30 23:00 is that instant.
