# Files that are replaced faster than they are loaded

## Problem

At 10 million rows `bench faults` replaces 200,000 rows a second. Light queries fell over a minute behind, and some failed with 58P01 ([audit.md](audit.md)).
The harness, its limits and its workload are unchanged here.

## Causes

Loads of arriving files took 1,300 s of wall time for about 100 s of CPU. So they waited, and the CPU was not the limit.

| Cause | Change |
|---|---|
| A new file is decoded once, by one worker, which sends each owner its rows. With one worker paused or cut off, every file had a share that waited for a timeout. The extracts are also four times the file's size. | For a minute after a worker fails, owners read new files themselves. From 17 workers on that holds only for large sorted files, where an owner reads little besides its rows. |
| A large replacement and a small append shared a queue. | Large arrivals have their own. |
| One vanished file failed the merge of its whole group, which was then loaded again. | A merge skips such inputs. |
| A group that was not cached was loaded even if the query's predicates excluded all of it. | Groups are pruned by their files' statistics: 4,086 cold scans became 2,278. |
| A group of several sorted files counted as unsorted, so a query for one tenant loaded all tenants. | It counts as sorted. This was the largest gain. |
| Retries for lost workers, for vanished files and hedges were counted separately, which added up to 16 attempts. | One count. |

## Measurements

8 cores, 10 million rows, 40 faults, seed 3, no reuse of results. One run for each build, on machines whose speed differs by a quarter. The builds also contain unrelated changes.

| Build | Light p99 | Longest time without an answer |
|---|---|---|
| Before; 9,808 hangs | 72 s | 73 s |
| Direct reads, vanished files | 22 s | 23 s |
| Separate queue | 5.0 s | 7.9 s |
| Pruning | 17 s | 19 s |
| Sorted groups; no violation | 0.73 s | 8.6 s |
| For comparison, static files | 0.56 s | |

The hardest case is seed 2 on four workers of three threads, where three workers are down at once. It had 4,272 violations with the second build, and none with the fifth, at a p99 of 11.6 s.
Its query of the whole `ledger` table needed up to 12 of the 13 permitted attempts. When memory is full that query reads the files directly, so it can still fail with 58P01.

On 5a65a026 neither case had a violation: seed 3 had a p99 of 0.6 s, and seed 2 of 6.9 s. In both, the long query ended with 58P01, which the checker permits.

A mistake: at first a worker that started slowly counted as a failure. On two cores, six cold workers then read an unsorted file 18 times. Failures now count only after a worker's first request to a peer.

## Rejected

- A timeout of 1 s for a peer's extract gained nothing alone: the p99 was 19.6 s before and 21.0 s after. It stays for arriving local files, because it bounds the first wait after a failure.
- Keeping files open, so that a deleted one stays readable. A file that is rewritten in place and then deleted would give rows of two versions, and nothing would be left to compare them with.
- A higher priority for the loading threads, since they did not wait for the CPU.
