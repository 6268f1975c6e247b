# The crash scripts of afe598a6 at ten times their size, and the recorded crashes

All are single runs on two cores, which builds and other scripts shared. Times are therefore upper bounds, and many queries ended at their timeout.

## Ten times the trigger

No record showed which scripts had already run at this size, so all 14 ran. Another tenant sent a light query five times a second, except in the last three, which send no queries. None of those failed.
Most ran on 6a6aa0e5, the others on builds with this round's later fixes.

| Script | Size | Outcome | Slowest light query |
|---|---|---|---|
| `collection_of_constant` | 4,000 rows | 53200 | 0.1 s |
| `percentile_array` | Strings of 10 MB | 53200 | 0.1 s |
| `exported_array_text` | 2 million rows | 54000 in Parquet; no node ended in Arrow either | 0.1 s |
| `sliding_window_states` | A string of 10 MB | 53200 | 0.2 s |
| `windowed_max_by` | A string of 10 MB | The result | 0.2 s |
| `many_partitions_of_wide_rows` | 12,000 columns | Its timeout of 45 s, twice. With a longer one, 53200 after over a minute | 0.4 s |
| `first_batch_buffers` | 240 clients | 164 refusals with 53000, 76 timeouts of 30 s | 4.6 s |
| `generated_filter` | 120 clients | 8 refusals, 112 timeouts of 25 s | 1.5 s |
| `wide_parquet_exports` | 320 clients | 2 results, 94 refusals, 224 timeouts of 40 s | **23 s** beside a build; 4.6 s in a second run alone, with 122 results |
| `recurring_fragments` | 300 cohorts | All results | 1.7 s |
| `subtracted_states` | 480 lists | All results | 0.4 s |
| `many_s3_tables` | 1,000 tables of 96 files | **The coordinator ended.** Passes since [a fix](bugs/nested-footer-reads-exhaust-coordinator-heap.md) | |
| `empty_directories` | 803,000 directories, only **four** times, for lack of disk space | The node keeps running | |
| `refused_server_certificate` | 750 s | No leak | |

## Recorded crashes and refusals

| Record | Tried on real nodes | Result |
|---|---|---|
| A query is stopped only after it has ended two workers | Each of four workers was killed when it ran the query | Two were lost, then 08006, and the next query succeeded. Unchanged: one loss does not show that the query is the cause |
| A coordinator of 1,000 workers once stopped | 16 workers under distinct counts. Eight were paused, 9,000 connections to the internal port were reset, and the eight were killed | Not reproduced, and far from that size. `/health` took at most 0.3 s. The two running queries failed with 08006 |
| The planner's charges may be incomplete | 16 exploding statements, four clients each, 256 MB | No crash: nine 54001, three results, three other errors, one timeout. But an independent tester found [nested types](bugs/nested-array-types-exhaust-coordinator-heap.md) and [open plans](bugs/open-queries-retain-plans.md) |
| Wide structs ended both roles | `wide_struct_exhausts_coordinator_heap.py`, `large_metadata_exhausts_heap.py` | Both pass |
| 512 clients ended a worker of 440 MB | 2,048 distinct counts of 200 tenants, in 6,000 row groups | No crash: 2,044 results, 4 timeouts of 60 s |
| 20 files a second and a kill ended four workers | 1,800 files in 117 s, a kill, eight clients, workers of 256 MB | No crash. The cores were so overloaded that 12 of only 16 queries timed out, so this is weak evidence |
| `count(DISTINCT)` by several keys at 48 MB, and small queries beside competitors | 48 such queries of 2 million rows from three clients, beside 1,845 small ones | Not reproduced. All answers equal DuckDB's or the known count |
| 1,000 struct members on 128 MB | The whole struct, and each member | The struct still fails with 53200, now [without a wait](bugs/ungrantable-request-waits.md). The members succeed, and so does the struct on 256 MB |
| Unread cursors beyond half a pool | One tenant, 128 MB | The 203rd fails with 53200, which names the limit. Another tenant's query succeeds |

The quadratic merge of distinct structs, and delete files that do not fit, were not tried again.
