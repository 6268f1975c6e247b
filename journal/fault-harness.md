# Checking the promises under faults

## Problem

A check of the promises needs real processes, real clients and an answer to compare with. Asking
DuckDB for each answer under load would take the cores that the cluster needs.

## Design

`bench faults` fixes a set of requests, confirms each once against DuckDB, and then compares row
count, checksum and an order-dependent digest of every later answer with that reference. Half of the
clients use pgjdbc and half use HTTP.

## Runs

Dashboard data with 2 million rows, workers with one thread and 512 MB, no TLS, a shared machine.
The harness ran on the same cores as the cluster.

| Run | Complete light / heavy | Errors | Violations | Worst light p99 of a 5 s window | Longest request |
|---|---|---|---|---|---|
| 50 random faults; 4 workers on 4 cores | 60,153 / 41 | 0 | 0 | 4,250 ms | 50.0 s |
| Rolling restart; 8 workers on 2 cores | 10,532 / 10 | 0 | 0 | 5,962 ms | 17.4 s |
| 6 kills and pauses of up to 12 s; 8 workers on 2 cores | 12,413 / none sent | 0 | 0 | 313 ms | 2.9 s |

The first two runs miss the target of a p99 under 1 s. In both, restarting JVMs and heavy queries
shared very few cores; the cause was not isolated. A run of 100 faults was stopped after 48, because
it would not have finished in the time available, and gave no result.

The checker's limit for a hang is 30 s plus 20 times the idle duration. It does not verify that a
request which takes longer than 30 s was progressing in a new attempt.

Not covered: network cuts, delay and loss, coordinator failures, a query of several minutes, TLS,
and a long soak.
