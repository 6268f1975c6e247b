# Filling disk tiers unit by unit, and scanning extracts meanwhile

Continues [extracts-and-copies.md](extracts-and-copies.md). Unless stated otherwise: 112 million dashboard events in 13 sorted files (3.07 GB with the other tables), two workers of 600 MB and two threads,
empty disks, and 16 closed-loop light clients for 40 s, reuse off. Workers, coordinator and clients share 4 cores of a busy virtual machine, without steal time. Every figure is a single run, most with a profiler on one worker.
DuckDB on the same files and cores answered 60 queries a second, in 15 s with four one-thread clients.

## Problem

Commit 75164fda answered 20 queries a second, the slowest after 25 s. Both copies were stored after 112 s and 363 core-seconds.

| Cause | Evidence |
|---|---|
| All rows passed through the full memory cache | G1 took 112 core-seconds. |
| Passes went manifest by manifest, so each restored and hashed all dictionaries again | 25 GB were read from the disk tiers to write 6.8 GB. |
| A copy was decoded, hashed and encoded by both workers | The second copy took about as long as the first. |
| A cold query waited for whole segments, with their sort, dictionaries and scratch memory | The median took 0.3 s, and the 99th percentile 10 s. |
| Only hot columns were stored | The fill read 0.97 times the data, and later queries read the rest. |

## Steps

| Build | Queries/s | Slowest | Fill ended | Core-seconds (collector) | Disk reads |
|---|---|---|---|---|---|
| 75164fda | 20 | 25 s | 112 s | 363 (112) | 25 GB |
| Cold scans read extracts. Batches of a few buckets go through all manifests, and evict each segment once it is written | 51 | 8.3 s | 86% after 100 s | 348 (85) by then | 9 GB by then |
| No loads into memory that the hot columns exceed; 16 extracts in flight for a scan instead of 4; presized strings; exporters evict segments and keep dictionaries | 54 | 11.1 s | 96% after 100 s | 348 (64) by then | 14 GB by then |
| Second owners copy records as bytes. This build also has the parallel collector | **84** | 7.2 s | **76 s** | 254 (24) | 8 GB |
| The fill has normal priority while scans are cold. This build also has other dictionaries; its clients ran for 70 s | 71 in the first 40 s | 10.1 s | 101 s | 338 (36) | 9 GB |

The complete fills read 0.99 and 1.01 times the data, and store 1.98 times.

- **Byte copies.** Apart from the collector, the second copy of the hot columns fell from about 65 to about 22 core-seconds, and from 30 s to 10 s. They begin after the clients have stopped,
  so they cannot explain the step from 54 to 84 queries a second; the collector and noise can.
- **Loads into memory** filled the heap between the two copies. In 75 s one worker then had 17 full collections and 150 marking cycles. Without them the collector took 4.5 to 6.5 core-seconds in each 5 s of copying, instead of 6.5 to 8.4.
- **Priority.** At the lower priority, the fill stored 10 to 20 MB a second beside the clients. With the normal one it stored 25 to 55 after the first 35 s, and no more before. I did not run the lower priority for as long,
  so that gain is not established.
- **More extracts in flight** should have helped the largest tenants, and showed no gain.

**Wrong guesses.** I expected the order of the loads alone to halve the fill. It saved dictionary restores and hardly any time. Keeping an exporter's dictionaries in an eighth of the pool did not help small tenants:
two batches cycle through more than that, and disk reads grew. It remains for copies between different file groups, where it is unmeasured.

## Options

| Cold query | Verdict |
|---|---|
| Waits for a load | Replaced while a fill is pending for the bucket. |
| Streams its own row groups | Not built. At an estimated 6 MB for each query, that reads the data several times during a fill, and it [starved the fill before](cold-start.md#a-wrong-guess). |
| Scans the extracts of its chunks and columns | Chosen. Slices are encoded columns already, and the decoder keeps them for the fill. |

| Copy | Verdict |
|---|---|
| Self-contained slices | Kept for owners with other file groups, and for loads into memory. |
| Dictionary chains as bytes, if the receiver's is a prefix | Not built. Arrivals make chains fork. |
| Records as bytes, and each dictionary once as entries | Chosen. The receiver adopts the entries. If they keep their order, only a record's head changes; otherwise its codes are translated through a table. There is no fork, and the sender needs no file group. |

| Columns that are not hot | Verdict |
|---|---|
| Store all columns in one pass if they fit | Not built. The estimate from footers is too high to admit data that does fit. |
| Store them last, if their estimate fits beside what is really stored | Chosen. A column that becomes hot is taken up by the next batch, and only the completed buckets are visited again. |

## Files in arrival order

40 million events in files of 4 million rows (1.30 GB), four one-thread workers of 300 MB, clients for 50 s. A build and tests shared the cores for the first 30 s.
The fill ended after 80 s and read 1.01 times the data. The 1,600 queries of the next 5 s read no source byte, and 20 sampled answers equalled DuckDB's.
The start remains slow: 4 queries a second in the first 40 s, and the slowest took 33 s, because each needs every chunk of its time range.

## Missed

- **Roofline.** At 210 ns for each of 120 million rows it is 25 core-seconds. The best run took 254, or 10%. Of those, the compilers took 49, queries and the coordinator about 40, decoding and encoding extracts about 60, building segments and importing records 56,
  the collector 24 and the network 16. No method outside decompression and `pwrite` has over 1%. The second build allocated about 45 GB on one worker; later ones were not measured.
- **The slowest cold query** is on either side of 10 s. In the first 10 s the compilers take over a third of the CPU time.
- **After the fill,** 5,000 queries on the sorted files read 15 MB from the source. I did not find out why; small groups, which no disk tier stores, are the likely cause.
- **A tenant that exceeds a load** is skipped by the fill, and still streamed.
- **Routing** still follows whole workers. Replacing, adding and removing workers under load, 8 and 32 workers, and S3 were not measured.

## Next

1. Report the stored buckets of `DiskFill` in the status message, and choose owners by them.
2. Let the owner of a row group with one tenant decode it directly. Such rows are now encoded as an extract, decoded, encoded as a segment, and translated.
3. Write a batch's dictionaries once, and size them for all its manifests. Their growth and rewrites were 7% of the allocation.
4. Bound a part's rows of one tenant in `ManifestPacker`, so that every segment fits in a load.
5. Let a new owner adopt its peer's merged groups, so that files in arrival order are always copied as bytes.
