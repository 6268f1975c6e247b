# Segment encodings: bit-packed blocks that scans read in place

Measured on two cores of a 32-core Xeon with AVX-512, at a load average of 30 to 70. Times of one kernel differ by up to 1.7 times between
runs, so old and new always ran side by side. The programs are in `experiments/segment-encodings`.

## Problem

With data three times the memory, every cached byte costs misses, disk space and copying. Codes took 1, 2 or 4 whole bytes, and anything
without codes was a plain vector, which a miss had to read whole. `events` took 29 bytes a row, more than its Parquet files' 25.5.

## Format

```
Column     = Head Body                          SegmentCodec; little-endian; the same in memory, on disk and between workers
Head       = length, block offsets, kind, parameters, block bounds, an own dictionary or symbol table
Body       = one block for each 2,048 rows      ColumnBody; 64 bytes of any content follow it in memory
  packed, dictionary: IntBlock
  wide:               IntBlock of NULL flags, a LongBlock for each 64 bits
  string:             data length, data, IntBlock of offsets, IntBlock of original lengths (-1 is NULL)
IntBlock   = kind, width, sizes, base, parameter (12 bytes), [RankedBitmap], bit-packed residuals
  LINEAR:  base + slope * row + residual        the trend changes every 16 rows, so a vector adds one scalar
  SPARSE:  residuals of the rows with a set bit; the others have the parameter
  RUNS:    a residual and a set bit for the last row of each run
LongBlock  = base, step, shift, IntBlock of the leading 31 or 32 bits, IntBlock of the rest
```

- **Every row is read in constant time.** Time buckets and time ranges are found by binary search, and selective filters gather single rows.
  So sorted values are residuals from a line, not deltas, and a bitmap stores the rank of each 64 rows.
- **The head alone gives the bytes of a row range, and the blocks of a time range** (`ColumnHead`). A column then wraps a pooled buffer without a copy.
  It throws for a block that it was not given, and after `detachBody`, because the rest of the buffer has other tenants' rows.
- **Checksums belong to the layer below.** The kernels trust their bytes; only array bounds are checked.
- **A symbol table belongs to one segment.** One for a whole load would save training time, but put fragments of one tenant's values into another's column.
- The layout is horizontal. Sixteen residuals are one load, two word permutes and two shifts, with constants for the block, and one row is one load.
  A vertical layout, as in FastLanes, needs no permutes but touches two cache lines for a row; I did not build it.
- Loads use scalar loops, since the Vector API is very slow before C2 has compiled it. Without 256-bit vectors, scans use them too.

## Sizes

`ColumnSizes` loads every column of a table. Five weeks of `events`, 77 million rows, in bytes a row:

| Column | Codes before | After | What saves the bits | Dictionary, unchanged |
|---|---|---|---|---|
| `event_time` | 4.04 | 2.73 | Line | |
| `event_id` | 4.04 | 3.06 | Bit-packing | |
| `user_id` | 2.28 | 1.51 | Bit-packing | 0.39 |
| `session_id` | 2.24 | 0.79 | Frame and line | 1.10 |
| `page_path` | 2.04 | 1.74 | Bit-packing | 4.43 |
| `referrer_domain` | 1.87 | 0.90 | Sparse | 0.39 |
| `campaign_id` | 1.04 | 0.42 | Sparse | 0.01 |
| `event_name`, `country`, `device`, `is_error`, `tenant_id` | 4.20 | 2.05 | Bit-packing | 0.05 |
| `duration_ms`, `engagement_score` | 4.08 | 3.75 | Bit-packing | |
| All | 25.8 | 17.0 | | 6.4 |

| Table, all columns | Before | After | Of which shared dictionaries | Largest gains |
|---|---|---|---|---|
| `events`, 5 weeks | 32.2 | 23.3 | 6.4 | |
| `events`, 13 weeks | 29.1 | 21.6 | 4.5 | |
| `errors` | 131.8 | 48.3 | 9.5 | FSST: `message` 92.7 to 21.8. Wide: `received_at` 8.0 to 2.8 |
| `spans` | 126.7 | 73.8 | 43.6 | FSST: `attributes` 50.0 to 12.5, and the mostly NULL `message` 12.7 to 4.7. Runs: `trace_id` 1.9 to 0.5 |
| `usage_events` | 73.5 | 56.0 | 35.7 | FSST: `transaction_id` 23.9 to 11.0 |
| `page_events` | 40.5 | 31.9 | 20.0 | |

The goals were 19 bytes for `events` and half for the others. **Only `errors` meets its goal.** Most of the remaining distance is dictionary entries, which are not compressed.

## Kernels

`BlockKernels`, in ns for a row that is read; whole bytes first, then bit-packed. At 10 GB/s, 15 bits take 0.19 ns from memory. The unpack loop
has seven vector instructions for two ports, so about 0.08 ns a row is its limit in the cache.

| 15 bits | From the cache | From memory |
|---|---|---|
| A range | 0.10, 0.16 | 0.34, 0.37 |
| Its sum | 0.10, 0.11 | 0.24, 0.31 |
| 50% of the rows | 0.48, 0.85 | 1.0, 1.1 |
| 20% | 0.5 to 0.9, 1.3 | 1.8, 2.4 |
| 5% | 0.6 to 1.0, 1.7 | 5.1, 5.8 |
| 1% | 0.8, 4.4 | 9.5, 21 |

A line costs no more than a frame. A bitmap takes 0.3 to 0.6 ns for a range, and 9 ns for a single row, so it must save a quarter of the block.
Encoding takes 2 to 4 ns instead of 0.9, and 5 to 7 with a line.

| Reading selected rows, from the cache | 50% | 20% | 5% | |
|---|---|---|---|---|
| Scalar extraction | | | 3.3 | Only above 25 bits |
| Unpack the block, then a vector gather | 1.1 | 2.1 | | Dropped. I had guessed 0.3 ns for the gather; it takes about 0.8 |
| Unpack and compress by a bitmap that the filters maintain | 0.7 to 1.0 | 2.2 to 2.7 | | Above 37%, and above 6% for blocks with a bitmap. I had guessed half of this time |
| Vector passes for the positions and the shifts, around scalar loads | 1.3 | 1.3 | 1.7 | Otherwise |

`StringKernels`, for a segment of 65,536 rows; uncompressed first, then FSST:

| | Bytes | Encoding, ns | A range, ns | 20% of the rows, ns |
|---|---|---|---|---|
| Identifier of 20 bytes | 21.2, 10.7 | 42, 133 | 1.4, 21 | 10, 35 |
| Message of 89 bytes | 90.8, 21.5 | 60, 223 | 4.6, 33 | 18, 53 |

- **Wrong guess:** a matcher without branches took 261 and 396 ns, because each match waits for the previous one's hash and loads. It now branches on long symbols, and indexes a table by two bytes.
- Decompressing eight codes at a time, with one test for escapes, gained nothing: 19 and 33 ns.
- Looking up each selected row's two offsets cost 21 ns. Gathering its start, and stopping at the original length, costs 10.

## What it costs

| Against the parent commit, in memory | Before | After |
|---|---|---|
| Dashboard mix with bit-packed codes, CPU ms a query, three runs | 2.61, 2.71, 2.55 | 2.81, 2.73, 2.57 |
| The same, share of the profile in this package | 13.7% | 16.8% |
| Error-tracking mix with all encodings, CPU ms a query | 2.74, 2.52, 2.44 | 3.08, 2.72, 2.73 |
| Loading a row of `events`, ns, one run | 398 | 465 |

The dashboard pays about 3%, and will pay more as its operators get faster. Error tracking paid 11%, twice the goal, for holding 2.7 times the rows. Half of that is
decompressing `message`, mostly for `ILIKE`. Both mixes were measured before the last row of the table on selected rows, and before wide integers were passed on as codes.

## Lookups by identifier

An equality used to test the entry of each row until it met the value. `EntryLookupFilter` searches the entries within the blocks' code bounds instead. Entries are in the
order of their first occurrence, so the bounds of a session's blocks are narrow, and no other block is read. There is no index to build or to store.

| One tenant with 3.5 million rows, median ms of 100 values | Before | After |
|---|---|---|
| `session_id` | 20.6 | 3.2 |
| `user_id`, whose code is within the bounds of every block | 15.6 | 4.3 |
| `event_id`, packed | 1.2 | 1.1 |
| `page_path`, 28,000 rows on average | 4.1 | 4.4 |

The search is still linear in the dictionary. Strings without one are compared in compressed form, and UUIDs by 32 of their bits first; I did not time those.

## Next

1. **Compress the entries of shared string dictionaries.** About 25 places outside the storage module index `Dictionary.getValues()` as a flat vector, and would have to
   gather entries into a buffer instead. At the ratios above that takes `events` to about 20 bytes, and `spans` and `usage_events` below half.
   Doing it only in the disk tier's records is a small change, but adds about 20 ns to each entry of every dictionary miss.
2. Test `LIKE '%text%'` on the codes, with an automaton over the symbols.
3. Two widths in a block would save about a byte a row on the skewed columns of `events`, by calculation, for the unpacking time of a bitmap.
4. Defer the selected rows of a sorted column, so that a filtered time bucket never unpacks it. Move block headers into the head: a very sparse read now waits for two cache misses in turn.
