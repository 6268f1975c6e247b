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
