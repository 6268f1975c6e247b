# History checks after the memory and segment redesigns

Both checks ran with seed 61 on commit c103ecc6, each on 8 cores that other tests shared. Neither found a wrong answer, and each reported one violation. Both are open.

| Check | Requests | Violation |
|---|---|---|
| Directories, 17 kinds of fault | 7,240 | A self-join returned no row for 30.3 s. It began on the cold cluster, whose workers were cut off and killed after 17 and 23 s. Whether it stalled or was slow is not established. |
| Iceberg on S3 | 10,348 | A worker of 128 MB reached 341 MB of resident memory, where the bound is 340.8 MB. Its pool stayed within its limit, so the excess is outside the heap. The redesigns were suspected, but commit 0d8e8795 reached 352 MB with that seed, and had two requests without a row for 30 s. |

With seed 62 on commit 65c8f0b7, the first check passed (14,011 requests). The second (8,740 requests) again reported only resident memory, of 348 MB.

## Resident memory of small workers

Native memory tracking on a worker of 128 MB that reads Iceberg from S3: 65 MB of metaspace for 13,000 classes, 44 MB of compiled code with its metadata, 14 MB of direct buffers, 14 MB of shared classes, 10 MB of symbols and 8 MB of stacks.
Sluice's own buffers were not the cause. Of the 29 MB in the code cache, 19 MB were profiled code, mostly of methods that had been called a few hundred times.

| Calls before the first compiler runs | Profiled code | Peak resident |
|---|---|---|
| 200, the default | 19 MB | 333 MB after 200 s, of which the tracking takes at least 5 |
| 2,000 | 10 MB | 315 MB after 210 s |
| 5,000 | Not read | 311 MB with faults, on overloaded cores that served a seventh of the usual requests |

These are single runs. Heaps of up to 512 MB now use 2,000; on larger ones the bound has room. Limiting the code cache was not tried, because the serial collector frees code only in full collections.
With that limit, the Iceberg check with seed 96 passed (9,089 requests), at 339 MB against the bound of 340.8.
