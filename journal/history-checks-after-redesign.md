# History checks after the memory and segment redesigns

Both checks ran with seed 61 on commit c103ecc6, each on 8 cores that other tests shared. Neither found a wrong answer, and each reported one violation. Both are open.

| Check | Requests | Violation |
|---|---|---|
| Directories, 17 kinds of fault | 7,240 | A self-join returned no row for 30.3 s. It began on the cold cluster, whose workers were cut off and killed after 17 and 23 s. Whether it stalled or was slow is not established. |
| Iceberg on S3 | 10,348 | A worker of 128 MB reached 341 MB of resident memory, where the bound is 340.8 MB. Its pool stayed within its limit, so the excess is outside the heap. The redesigns were suspected, but commit 0d8e8795 reached 352 MB with that seed, and had two requests without a row for 30 s. |

With seed 62 on commit 65c8f0b7, the first check passed (14,011 requests). The second (8,740 requests) again reported only resident memory, of 348 MB.
