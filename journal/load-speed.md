# The speed of loads, and the first 20 seconds

## Problem

A node with an empty disk should serve in its first 20 s what DuckDB serves on the same files: 68 queries a second on 4 cores with 50 million rows. In a closed loop the rate stays
near zero until almost everything is loaded, and then jumps to thousands. So the aim is to have loaded everything after about 16 s, which is 64 s of CPU time for loads, compilers and the kernel together.

Series are queries a second in successive 5 s, with 16 clients and 16 GB on 4 cores of a virtual machine. They are single runs, and the same build varies by a factor of two between hosts and hours.

| Build | Series |
|---|---|
| Before | 2, 1, 4, 7, 12, 19, 12, 19, 38 |
| Reused scratch arrays | 3, 8, 17, 27, 142, 202, 551, 618, 711 |
| Also a soft limit on the heap instead of pre-touching it ([garbage-collector.md](garbage-collector.md)) | 1, 4, 5, 19, 221, 1,585, 2,294 |
| Also less inlining ([jvm-options.md](jvm-options.md)) | 3, 7, 36, 228, 1,555, 2,487, 3,187 |
| Twenty minutes later, with interning limited to scattered rows; two runs | 7, 41, 1,152, 5,023, 6,536 and 6, 65, 1,559, 4,240, 4,897 |
| Before, but with G1 and huge pages | 3, 8, 15, 64, 333, 1,917 |
| Reused arrays and the new policy, with G1 and huge pages | 1, 10, 14, 96, 717, 1,834 |

**Wrong guess.** I expected the loader to decide this. The JVM's options mattered more: the first touch of a page costs up to 4 s for each gigabyte here, and the compilers took as much CPU time as the loads.
With G1, which reuses its young pages, my changes gained about two seconds. Most of the step to the fifth row is probably the host.

## Cost of a load

One thread loads the 13 stored columns of 31 million sorted events, one at a time, in the third round of a process.

| | ns a row | Bytes allocated for each row, of which 37 stay |
|---|---|---|
| Before | 450 | 393 |
| After | 331 | 94 |

Decompression takes about 100 of the 331 ns, and the [roofline](cold-loads.md#cost-of-a-load) is 170. No other method has more than 5%.

| Change | Its own gain |
|---|---|
| Scratch arrays come from a weakly held pool, and return when their budget is closed | 370 to 75 bytes a row on 15 million rows. No measurable CPU time once pages are backed. |
| A random sample of 8 √n rows decides that a column is unique | `event_id` from 51 to 34 ns. A prefix would mistake daily snapshots for unique values. Sampling every segment cost 10% of all loads, so it is skipped after a segment that repeats. |
| A branch instead of masks when listing a segment's entries | From 10% to 4% of the profile. New entries are rare enough to be predicted. |
| Strings of 8 to 32 bytes are hashed and compared as four words | `page_path` from 186 to 162 ns, together with the previous row. Nothing on longer strings. |
| The sort by time makes two passes over the leading bits instead of up to eight | Not measured by itself. |
| Scattered values are interned while they are staged | Cache misses on strings from 13% to 7% of the loads of `billing`. I first applied it to all groups of several sorted files too, where it only cost 7%. |
| A dictionary keeps its hash table while the small groups of unsorted files load | Adoption from 26% to 17% of the loads of 5,000 files. The first minute did not change beyond the noise. |
| Idle threads stage ranges of row groups and encode ranges of segments | 15 million rows in arrival order, in 14 successive loads: from 7.2 to 8.6 s on one thread to 5.2 to 5.9 s on four. In another series, on a busier machine, it gained nothing. |

## Data of three times the memory, on an empty disk

This never converged. Once memory was full, a miss loaded only its own tenant, from row groups that mostly held others, and at a higher priority than the pass that fills the disk.
Contended scans now load the neighbors too as long as the disk has room. 200 million rows in 5.3 GB of files, 2 GB, after 150 s:

| Build | Read from the files | On disk | Queries a second |
|---|---|---|---|
| Before (ZGC) | 14.2 GB | 2.6 GB | 58 |
| After (G1) | 5.8 GB | 6.0 GB, complete after 115 s | 610 |

## Other layouts

| Files, 50 million rows | DuckDB | Series |
|---|---|---|
| Weekly files in arrival order | 8 | 0, 2, 6, 28, 218, 1,368 |
| 5,000 files in arrival order | 2 | 0, 1, 2, 3, 4, 8, 45, 440, 1,662 |
| `billing`, before | 12.5 | under 2 for 60 s, then 3, 7, 12, 17 |
| `billing`, after | 12.5 | 0, 0, 1, 1, 3, 5, 11, 13, 30, 42, 78 |

**`billing` misses the aim.** Its rows take 110 bytes in the cache, three times the dashboard's, and arrive in random order of time. Its loads need 115 s of CPU time, and the first 20 s have 80.
Decoding takes 34% of that, much of it for a JSON column that is read four times, once whole and once for each derived path. Interning takes 26% and gathering unique strings 11%.
Deriving the paths from the cached column would save about a tenth. I did not try streams again: a load of a file's column costs about three scans of it, so 250 queries cost as much either way, and the compilers take a third of the time.

## With a disk cache

| Build | Series |
|---|---|
| Before the changes to the JVM's options | 17, 228, 613, 919, 1,256, 1,805, 2,071 |
| After, two runs | 87, 1,116, 2,545, 4,594, 5,628, 5,672 and 160, 1,319, 3,259, 6,106, 5,623, 6,199 |
| Six compiler threads instead of three, two runs | 56, 818, 2,504, 4,405, 5,292, 6,588 and 115, 1,532, 3,230, 5,502, 5,695, 6,021 |

80% of full speed comes between 15 and 20 s, where the aim is 15 s. Of the 60 s of CPU time until then, the compilers take about 14, reading the log 7 and backing the heap 6, and the queries run partly uncompiled.
A node that remembered its hot columns could read the log before its first query. That is not built.

## What failed

Twice as many I/O threads as cores made the start slower: 5, 7, 35, 1,289 and 9, 42, 709, 2,918, in runs that alternated with the two in the fifth row above.

## Build 5a65a026

| Case | Series | DuckDB |
|---|---|---|
| Empty disk | 3, 7, 48, 587, 2,927; 5, 20, 192, 1,972, 4,057; 2, 14, 95, 858, 2,529 | 121; 93; 94 |
| 5,000 files | 0, 1, 2, 4, 10, 90, 713, 2,125 | 2.5 |
| `billing` | 0, 3, 1, 7, 3, 9, 15, 35, 128, 201 | 11.5 |
| Empty disk, files on S3 behind 30 ms, 4 GB | 0, 1, 2, 3, 6, 19, 46, 286, 1,081, 2,431 | Not measured |
| With a disk cache; full speed is 7,000, 6,200 and 5,500 | 175, 1,901, 3,306, 7,215; 84, 981, 2,465, 4,570, 6,955; 79, 578, 2,373, 3,673, 4,964 | |

On S3, each column of each row group is a request of its own, and the client took about 30 s of CPU time. Fetching the columns of a load together is not built.
