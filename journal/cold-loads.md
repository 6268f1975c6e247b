# Time to warm up

All figures are single runs on 4 cores of a shared machine (load average 5 to 50), with the load generator on the same cores. The
problem is **not solved**: four one-thread workers still need over a minute to reach full speed.

## Problem

On a quiet machine, four one-thread workers with 100 million rows served 3, 12, 40, 58, 132, 306 and 549 light queries a second in
successive 10 s windows, against about 2,000 when warm. 55% of a worker's profile was in segment loads.

## Policy

Loading only what each query misses never converges with Zipf traffic: the smallest tenant is queried once in 24,000 times. So repeated
misses of a column start a background fill of that column for all of the worker's tenants. In arrival order, where one tenant costs a
pass over the whole set, the first miss streams and the second loads every tenant.

## Changes

These landed together and were measured only together:

- Fills run on a bucket's first owner only. The second owner had doubled the encoding work. Only hot keys now move to other owners.
- Once a fill is due, a miss loads its whole group, instead of decoding row groups for one tenant and again for the fill.
- One fill pass loads all requested columns. The time column is decoded once, and a tenant's own tenant column not at all.
- Wide integers are hashed once for each Parquet dictionary entry, not for each row. Shared string dictionaries store their hashes.
- Runs of source rows are sorted, not rows.

50 million rows, four workers with one thread each, 16 clients, four 10 s runs from cold:

| Build | Queries a second | I/O threads | C2 compiler | Compute threads |
|---|---|---|---|---|
| Before | 1.7, 10.6, 33.4, 63.1 | 106.6 s | 51.6 s | 13.4 s |
| After | 2.8, 12.9, 28.8, 73.8 | 86.3 s | 47.7 s | 15.2 s |
| After, a later build | 1.6, 10.2, 47.0, 108.7 | 75.5 s | 53.3 s | 16.0 s |
| The same with `dontinline` on the loader's outer methods | 2.0, 10.1, 49.6, 182.2 | 77.5 s | 45.1 s | 16.8 s |

I expected load time to halve, and it fell by 19% to 29%. A single-threaded harness that loads one column at a time showed no gain
(739 ns per row before and 809 after, on a machine whose noise exceeded that).

## What remains

- **Compilation.** Each of the four JVMs compiles the same code, about 16 s of CPU each. In one worker, about half of the compile time
  was for storage and Parquet code, led by methods that inline the whole encoder. Thirteen `-XX:CompileCommand=dontinline` patterns
  saved 15% of C2's time. They are not in use: the gain is within the noise, and they would silently decay as classes are renamed.
- **Shared row groups.** Small tenants share row groups, and hash placement puts some of each row group's tenants on every worker. So N
  workers decompress those N times. Decompression alone is 12% to 16% of a single node's load profile. The fix is for one worker to decode
  a row group and ship slices to the owners, or for placement to follow tenant ranges.
- **Long strings.** page_path takes a quarter to two fifths of all load time: it is decompressed, hashed, and matched against the shared
  dictionary.
- **Arrival order.** The query that triggers the load of a set waits for it. On 20 million rows in one file, on a freshly started node
  with 4 threads, six of the 14 light queries took 1.1 to 6.6 s, against 45 to 254 ms for DuckDB on the same files. The other eight took
  25 to 73 ms. All 18 queries gave DuckDB's answers. Streaming while the load runs in the background is the untried fix.
