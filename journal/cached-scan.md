# How far the cached scan is from its roofline

## Problem

Scans take 20 to 26% of the CPU in the live benchmark. With 50 million rows and four minutes of arrivals, that is 12% for decoding, 4.5% for `LIKE`, 2% for filters on codes and 3% for finding and pinning segments.
A query decodes about 100,000 rows of 5 bytes in 0.11 ms, or 5 GB/s. I suspected memory latency.

## Measurements

`experiments/cached-scan` sums one 16-bit column by another in batches of 2,048 rows. Nanoseconds a row on one core of a busy machine, with ZGC and 4 KB pages:

| Before each batch's sum | Columns in the CPU's cache | In memory |
|---|---|---|
| Nothing | 1.19 | 1.62 |
| A load from each column's next batch | 0.99 | 1.48 |
| Loads of its first 8 cache lines | 1.05 | 1.44 |
| Loads of all its cache lines | 1.14 | 1.40 |

With the parallel collector and huge pages, the last column was 1.50, 1.43, 1.56 and 1.52. The differences within a column are noise, as the first column shows.

Memory costs 0.45 ns for 4 bytes, or 9 GB/s, and that time does not overlap with the aggregation. Java has no prefetch instruction, and a load that stands in for one blocks like the load that it precedes.
[light-mix.md](light-mix.md) had the same result in the engine. Huge pages do not change it.

| Reading 30% of a 16-bit column | In the CPU's cache | In memory |
|---|---|---|
| By a list of rows, as the engine does | 0.19, 0.17 | 0.23, 0.22 |
| By masks and the compress instruction | 0.13, 0.14 | 0.18, 0.15 |

## Decision

Neither was built. Gathering is 3.7% of the mix, so compressing would save about 1%, and needs a second form of selection. Decoding is within a factor of two of what one core reads from memory.
What remains is to read fewer bytes: 3-byte codes for identifiers and 4-bit codes for small dictionaries would save an estimated quarter of them, or 3% of the mix.
