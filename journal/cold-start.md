# Streaming or loading on a cold node

Continued in [load-speed.md](load-speed.md).

## Problem

A cold node under load serves 5 to 50 queries a second for 15 s, while DuckDB reads the same files at 82 (4 cores, 50 million rows). Contended scans wait for loads of their neighbors too.

## A wrong guess

A stream of one tenant's row groups costs about what DuckDB's scan does. So I let contended scans stream while the background loads ran, on half of the I/O threads.
Queries a second in successive 5 s, 16 clients, one machine, single runs:

| Policy | 0 s | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 |
|---|---|---|---|---|---|---|---|---|---|---|
| Wait for loads (release 05161f3) | 2 | 13 | 23 | 60 | 1,018 | 3,958 | 5,684 | 6,909 | 6,288 | 5,914 |
| Stream | 16 | 53 | 70 | 77 | 110 | 154 | 255 | 345 | 800 | 2,802 |

It doubled the first 20 s, still below DuckDB, because the compiler took 37% of the CPU. And it was far worse afterwards. Streams have their queries' priority, so they took the threads of the loads.
Eight workers under an open loop needed 220 s and read 63 GB of 1.3 GB of files. One node with 128 clients was still streaming after 700 s. Every 256 misses restarted the pass and cancelled its queued steps, which I take to be the cause.

Letting only small tenants stream helped little. I removed the policy (commit "Make contended cold scans wait for loads again"), and misses no longer restart a running pass.

## What stayed

- Writing to the disk tier took a fifth of a cold load. While memory is being filled, the writes are left to a later pass.
- Files in arrival order start as groups of about a million rows, so that several threads load them, and are merged afterwards.
  On `billing` the first minute went from 60 to 73 queries a second, which is within the noise of single runs.

## With a disk cache

The node reads 1.8 GB from its log and 3 MB of Parquet. It serves 61, 1,053, 1,657, 2,606 and 5,807 queries a second in its first five windows, of 6,100. The aim of 80% after 15 s is missed by 5 s.
In the first 15 s the I/O threads take 10% of the CPU and the compilers 41%, so storage is no longer the limit.

## Unsorted files with unique strings

`billing` (20 million rows, 16 clients) serves 0, 1, 4, 8, 7, 39, 123, 236, 262 and 329 queries a second. Of the first 25 s of CPU, interning strings takes 22%, pre-touching the heap 20%, decoding 18% and the compilers 12%.
Not tried: pruning row groups by the tenant column's Parquet dictionary, which would let a stream read one of its 16 files, and pre-touching after the load.

## Rolling restarts

Eight workers shared 7 cores at 1,500 queries a second under arrivals. Each restarted worker was ready after about 40 s, and no query failed. The worst 5 s had a p99 of 11 s.
With standby loads four times as fast it was 4.8 s, in two of three restarts above the aim of 1 s.
