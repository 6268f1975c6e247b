package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.hash.VectorRows;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.execution.rows.Int64Column;
import io.sluice.execution.rows.StoredColumn;
import io.sluice.plan.JoinKey;

/**
 * The values of one key on the right side of a join: their bounds, and a bitmap if they are dense
 * enough, or else a Bloom filter that sets three bits of one word. Immutable after the build.
 */
final class KeyFilter implements ScanFilter {
  private static final int BITMAP_BITS_PER_ROW = 256;
  private static final int EXTRA_BITMAP_BITS = 1 << 18;
  private static final long MAX_BITMAP_BITS = 1L << 28;
  private static final int BLOOM_ROWS_PER_WORD = 4;

  /** A larger Bloom filter misses the cache as often as the join table does. */
  private static final int MAX_BLOOM_ROW_COUNT = 1 << 22;

  private final long lowerBound;
  private final long upperBound;
  private final boolean acceptsNulls;
  private final boolean isBitmap;
  private final int wordCount;
  private final PagedBits words;

  /** Creates the filter of {@code key}, which is complete once {@code schedule} has run. */
  KeyFilter(JoinKey key, JoinTable table, boolean concurrent, BuildSchedule schedule) {
    StoredColumn column = table.getRows().getColumn(key.rightIndex());
    int rowCount = table.getRowCount();
    this.lowerBound = column instanceof Int64Column longs ? longs.getMinValue() : Long.MIN_VALUE;
    this.upperBound = column instanceof Int64Column longs ? longs.getMaxValue() : Long.MAX_VALUE;
    this.acceptsNulls = key.nullsMatch() && column.hasNulls();
    this.words = new PagedBits(table.getArena(), concurrent);
    long span = upperBound - lowerBound;
    long maxSpan =
        Math.min(MAX_BITMAP_BITS, (long) BITMAP_BITS_PER_ROW * rowCount + EXTRA_BITMAP_BITS);
    isBitmap = lowerBound <= upperBound && span >= 0 && span < maxSpan;
    if (isBitmap) {
      wordCount = (int) (span / Long.SIZE) + 1;
    } else {
      wordCount = rowCount > MAX_BLOOM_ROW_COUNT ? 0 : rowCount / BLOOM_ROWS_PER_WORD + 1;
    }
    if (wordCount > 0) {
      words.scheduleAllocation(schedule, wordCount);
      schedule.addParallelPhase(
          rowCount,
          table.getStepRowCount(),
          (start, end) -> {
            RightColumns values = new RightColumns(table.getRows(), key.rightIndex());
            addValues(values.gatherRange(start, end, new int[end - start]).getColumn(0));
          });
    }
  }

  @Override
  public long getLowerBound() {
    return lowerBound;
  }

  @Override
  public long getUpperBound() {
    return upperBound;
  }

  @Override
  public boolean acceptsNulls() {
    return acceptsNulls;
  }

  @Override
  public boolean testsRows() {
    return wordCount > 0;
  }

  @Override
  public int selectRows(ColumnVector column, int rowCount, int[] rows) {
    if (isBitmap && column instanceof Int64Vector longs && !longs.mayHaveNulls()) {
      return selectByBitmap(longs.getValues(), rowCount, rows);
    }
    FlatVector values = VectorRows.getValues(column);
    int[] indexes = VectorRows.getIndexes(column);
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += testValue(values, indexes[row]);
    }
    return count;
  }

  private int selectByBitmap(long[] values, int rowCount, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += testBit(values[row]);
    }
    return count;
  }

  /** Returns 1 if the value may be among the keys, and otherwise 0. */
  private int testValue(FlatVector values, int row) {
    if (values.isNull(row)) {
      return acceptsNulls ? 1 : 0;
    }
    if (isBitmap) {
      return testBit(((Int64Vector) values).getLong(row));
    }
    long hash = VectorHasher.hashRow(values, row);
    long missingBits = getBloomBits(hash) & ~words.getWord(getBloomWord(hash));
    return (Long.bitCount(missingBits) - 1) >>> 31;
  }

  private int testBit(long value) {
    long offset = value - lowerBound;
    long insideMask = ~((offset | (upperBound - lowerBound - offset)) >> 63);
    return (int) ((words.getWord((int) ((offset & insideMask) >>> 6)) >>> offset) & insideMask & 1);
  }

  private void addValues(ColumnVector column) {
    FlatVector values = VectorRows.getValues(column);
    int[] indexes = VectorRows.getIndexes(column);
    for (int row = 0; row < column.getRowCount(); row++) {
      if (values.isNull(indexes[row])) {
        continue;
      }
      if (isBitmap) {
        long offset = ((Int64Vector) values).getLong(indexes[row]) - lowerBound;
        words.setBits((int) (offset >>> 6), 1L << offset);
      } else {
        long hash = VectorHasher.hashRow(values, indexes[row]);
        words.setBits(getBloomWord(hash), getBloomBits(hash));
      }
    }
  }

  private int getBloomWord(long hash) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long getBloomBits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }
}
