# Hash aggregation

Problem: aggregation was 55% of the light mix's CPU in the first profile at 200 million rows.

All figures are single runs on 4 cores of a shared AMD EPYC virtual machine with a load average of 11 to 59. The same loop varied by up to
2.5 times between runs, and neighboring builds also contain changes to joins and scans, so small differences mean nothing.

## Loops

A standalone program ran each loop over 1.38 million skewed codes, 109,068 of them distinct. Nanoseconds per row, best of 100:

| Task | Option | Time | Kept |
|---|---|---|---|
| Code to group id | One branch-free loop that also lists the new codes | 2.51 | first version, replaced |
| | One loop with a branch | 1.65 | |
| | Gather, vector compress, then a branch for the misses | 1.29 | yes |
| | The gather alone, which is the roofline | 0.37 | |
| Stamp a code | Listing the changed rows in the same loop | 1.56 | first version, replaced |
| | Stamping only; a vector compress adds 0.11 to 0.18 | 0.52 | yes |
| Count per group | Paged array | 1.14 | above the largest flat array |
| | Flat array | 0.55 | yes |
| Maximum per group | Paged, flat, flat with a branch | 1.93, 0.67, 3.26 | flat |
| The same, 8 groups | Flat, flat with a branch | 1.95, 0.42 | the branch, for large groups |
| Mark a code | Byte, bit | 0.49, 0.83 | bit: bytes need 8 times the memory per group |
| Sum a range, 8-code run | Plain loop, Vector API | 0.41, 0.12 | Vector API |

Wrong guesses: that branch-free is always faster, that paging is nearly free, and that C2 vectorizes these reductions. A store whose
address depends on a random load appears to serialize the loop; no hardware counters were read to confirm that.

## Light mix

Server CPU milliseconds per query over 1,200 fixed bindings, with 8 clients:

| Build | `summary` | `daily_active_users` | `top_pages` | `funnel` | Mix |
|---|---|---|---|---|---|
| First version | 8.5 | 10.2 | 7.1 | 11.0 | 6.82 |
| Flat arrays, separate listing pass, vector reductions | 6.5 | 6.5 | 5.1 | 8.7 | 5.71 |
| One dictionary per tenant across segments | 5.6 | 7.2 | 2.3 | 15.8 | 5.61 |
| Bitmaps for DISTINCT, pooled arrays, lazily cleared code cache | 5.0 | 2.5 | 2.5 | 5.9 | 5.76 |
| One instance for up to 16 million rows of a tenant | 2.3 | 2.1 | 2.9 | 6.3 | 2.62 |

The fourth row's mix includes a bad join order in `segment_activity` (41.7 ms), whose fix is part of the fifth row's gain. Changes that share
a row were not timed separately.

The placement change came from a profile of `summary` that still showed exchanges and hashing. Whenever a thread was briefly free, a large
tenant's query was partitioned by `user_id`, and the exchange discarded the dictionary codes.

The last build answered 1,646 queries/s in 5 s. DuckDB, on its sorted tables with `threads=1`, answered 201 in 20 s on the same cores.
The mix costs about 7 ns a row in all, against about 1 ns for one gather and one update. What remains is spread over many scalar passes.

## DISTINCT with many groups

Partitioning raw rows by their keys hashed, copied and compared a string for each of 132 million rows. A partial step now sends each key
once with a list of its values, and the final step removes duplicates one group at a time.

| Query | Raw rows: CPU, elapsed | Lists: CPU, elapsed | DuckDB, 4 threads: elapsed |
|---|---|---|---|
| `heavy_page_reach` | 74 s, 22.2 s | 54 s, 14.9 s | 18.6 s |
| `heavy_company_usage` | 41 s, 11.7 s | 11.7 s, 3.6 s | 5.6 s |
| `heavy_attribution`, which has no DISTINCT | 12.8 s, 4.2 s | not repeated | 4.1 s |

The estimate for `heavy_page_reach` was 15 s of CPU. The scan then visited one week after another, so 35 million lists crossed the exchange
for 15.5 million groups, and the profile is dominated by string hashing and table lookups. None of the three takes half of DuckDB's time.

Codes as group ids and further forms of DISTINCT came [later](aggregation-on-codes.md).
