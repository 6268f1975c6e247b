# JSON extraction: templates, matched a column at a time

All times are from a shared AMD EPYC virtual machine at a load of 35 to 55 on 32 cores. One build varied by up to 50% between runs.

## Problem

`client_versions`, a tenth of the `observability` requests, took 2,110 ms of CPU for 300 bindings. No other query took over 500, and DuckDB took 2,730.
Each `->>` tokenized and validated a document of about 90 bytes in 130 ns. Stopping at the wanted key is not allowed: PostgreSQL rejects an invalid
document, and returns the last of duplicate keys.

## Idea

Programs write their objects in few layouts. The text between the values of one valid document is a *template*. Another document with the same text between valid
values is valid and has the same keys, and the member's position follows from the template. Documents that match no template are scanned, and
some of them become templates. Nothing is kept between queries.

## Options

Nanoseconds for one member of each of 100,000 such documents, best of 150 rounds, and the CPU time of the query, which has three extractions for each row:

| Option | ns | Query, ms | Kept |
|---|---|---|---|
| Byte-wise scanner with its position in a field | 130 (in a query) | 2,110 | |
| Scanner that passes positions and reads 8 bytes at a time; validation only | 69 | | for documents without a template |
| Templates, one document at a time, 8-byte words | 50 | 1,530 | replaced |
| The same with 32-byte vectors | 39 | | no |
| Templates, one literal at a time over 128 documents, 8-byte words | 57, in a run whose validation took 87 | | no |
| The same with 32-byte vectors | 23 | 990, against 1,210 for the commit before it | yes |

Between the query's second and third figure, short string keys became words ([hash-aggregation.md](hash-aggregation.md)), which gave 1,620 to 1,370 ms.

**Wrong guess.** I expected the short inner loops and their mispredictions to be the cost, and 15 ns from turning the loops inside out. That alone gained nothing:
with words, a document needs about 420 instructions either way, most of them bounds checks and masks. Only a vector comparison removes instructions, and
only the column order lets its constant stay in a register. Vectors made the general scanner slower, 80 against 69 ns.

## Roofline

Reading 90 bytes at 10 GB/s takes 9 ns, so matching is 2.5 times above memory bandwidth. Copying the result and parsing a number from it now cost as much as the match.

## Not built

- One match for several extractions from the same column. It would save a third of this query's matching.
- Storing extracted members in the segment cache. That would be a cache of partial results.
