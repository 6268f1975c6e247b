# Single-table queries with many groups

36 queries in the style of ClickBench, written for this purpose, on 10 million synthetic rows. One worker of 8 GB against DuckDB 1.5.1 with its own tables, on 4 cores of a busy machine. Medians of three; unchanged queries varied by 30%.
The geometric mean went from 0.71 of DuckDB's time to 0.58 and 0.55, where the aim is 0.5. That includes other work on regular expressions and `length`. TPC-H at scale factor 3 had 0.41, and at most 1.32.

| Change | Query | Before, ms | After | DuckDB |
|---|---|---|---|---|
| The top-N tests unique rows before their results are computed, and ties by its second key | 10 million groups of one row | 482 | 299 | 316 to 405 |
| Local exchanges keep up to 4 million codes | Counts of 470,000 phrases | 85 | 52 | 108 |
| The same; short DISTINCT lists are compared pairwise, and prefetched | Distinct users of each phrase | 237 | 127 | 174 |
| `<>` finds its operand's code once | Counts of phrases | 52 | 24, 30 | 100 |
| The finest set of a `ROLLUP` gets its own scan | 8 million groups | 853 | 447, 485 | 300 |

## What failed

`KeyClustering` counts the rows that return to earlier groups, so one frequent key hides a clustering. Counting the returning groups instead left two keys of users at 214 ms against 216, and took the counts of 3 million URLs from 324 to 632 ms. Not kept.

## Above 1.5 times

| Query | Sluice, ms | DuckDB | Profile |
|---|---|---|---|
| An absent identifier | 8 | 2 | A search of the whole dictionary |
| `<> 0` on a column that is nearly always 0, in two queries | 10 | 4 to 6 | Expanding the sparse block, and a lookup for each row |
| The `ROLLUP` | 447, 485 | 300 | Not profiled again |

Groups by identifiers stay near 1: over half of their time is cache misses in the hash index, in the partial and the final step.
