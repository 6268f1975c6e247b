# Load, then publish

## Problem

If queries see a file as soon as it is listed, all of them miss it at once, on every worker, and each worker reads it.

## Design

The coordinator advises the changed manifests, the workers load them and confirm, and then queries get the snapshot. The delay has a bound that needs no timer: a snapshot is returned only within 1 s of the
last time at which it was seen to be the latest. A paused coordinator therefore cannot serve a held snapshot afterwards.

| Decoding once | Verdict |
|---|---|
| The decoder pushes each owner its rows | Not built. It would have to know every worker's buckets and columns, including tenants that a worker only replicates, and a lost message needs a pull anyway. |
| Pull, one round trip for each column, as [before](slices.md) | 16 round trips for a small file, and every worker reads the footer, which is most of a late file. |
| Pull, with all columns in one request | Chosen. A part carries its row count, so the requesting worker opens nothing. |

## Thread priority

The first live run had 4 of 476 checked answers that were older than the bound of 3 s, with a refresh every second. Arrivals ran on the I/O threads, whose nice value leaves them a tenth of a busy core, and behind merges.
Arrivals and slices got threads of normal priority, and the bound on the delay went from 1.2 s to 1 s. The refresh got its own threads in the same build, so I cannot say what each change gained.

| One node, closed loop | Oldest change that an answer lacked | Answers beyond the bound |
|---|---|---|
| Before | 3.00 s | 4 of 476 |
| After | 1.22 s | 0 of 629 |

## Throughput

`bench live`: 50 million rows, 10,000 new ones a second, a refresh every second, no reuse of results. The engine has 4 cores of a virtual machine. Single runs, in queries a second.

| Engine | At rest | Under arrivals | Share | Wrong answers |
|---|---|---|---|---|
| One node | 5,254 | 4,625 | 88%; 75% in an earlier pair with a shorter warm-up | 0 of 399 |
| Four workers | 2,992 | 2,455 | 82% | 0 of 192 |
| DuckDB, inserting the same rows | | 222 | | |

Once warm, 4 workers read 0.97 times the bytes that arrived, and 50 workers 0.99 times. Those runs had small tables, of 2 million and 300,000 rows. While they warm up, workers read far more.

Beside four heavy clients, an open loop of 2,000 queries a second had stalls of several seconds, and saturated the node within 15 minutes as the newest day grew. That node had 6 GB.
A later build with 12 GB ran for 7 minutes with a p99 of 27 ms. The p99 of its 5 s windows grew from 5 ms to as much as 497 ms.

## Replaced files

`bench faults` replaces large files every 3 s. On 8 cores with 20 million rows the workers fell behind, and the harness reported 4,394 requests as hung. A bound on the wait for a slice left 1,693.
A replacement made the merged group incomplete, so it was rewritten whole. A table that loses large files now keeps them in separate groups. That build had no violation with 5 million rows, but 6,468 with 20 million.
A sorted file of a few row groups, alone in its group, counted as unsorted, so every miss loaded all tenants. It now counts as clustered, and 10 million rows pass a shorter run (`--seed 3 --faults 10`).
So do 20 million, but they get 83 of 100 queries a second, with a p99 of 17 s.
