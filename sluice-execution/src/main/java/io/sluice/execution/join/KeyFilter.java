package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.rows.IntegerBounds;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.plan.JoinKey;
import java.util.Arrays;

/**
 * The values of one key on the right side of a join: their bounds, and a bitmap if they are dense
 * enough, or else a Bloom filter that sets three bits of one word. Immutable after the build.
 */
final class KeyFilter {
  /** A bitmap that fits in the L2 cache may be this sparse, and a larger one less so. */
  private static final int SMALL_BITMAP_BITS_PER_ROW = 4096;

  private static final int BITMAP_BITS_PER_ROW = 256;
  private static final long MAX_SMALL_BITMAP_BITS = 1 << 23;
  private static final long MAX_BITMAP_BITS = 1 << 28;

  /** A denser bitmap would reject hardly more than the bounds do. */
  private static final double MAX_BITMAP_DENSITY = 0.9;

  private static final int HASHED_WORDS_PER_ROW = 16;
  private static final int BLOOM_ROWS_PER_WORD = 4;

  /** Up to this size, a Bloom filter has one word for each row. */
  private static final int SPARSE_BLOOM_WORD_COUNT = 1 << 13;

  /** A larger Bloom filter misses the cache as often as the join table does. */
  private static final int MAX_BLOOM_ROW_COUNT = 1 << 22;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final IntegerBounds bounds;
  private final boolean acceptsNulls;
  private final boolean isBitmap;

  /** Whether few sparse integers each set the one bit of their hash, which is faster to test. */
  private final boolean hashesBits;

  /** 0 if there are only bounds. */
  private final int wordCount;

  private final PagedBits words;

  /**
   * Creates the filter of {@code column}, which is complete once {@code schedule} has run.
   *
   * @param isUnique whether the values are known to differ
   */
  KeyFilter(
      JoinKey key,
      ReadableColumn column,
      boolean isUnique,
      JoinTable table,
      BuildSchedule schedule) {
    long rowCount = table.getRowCount();
    bounds = column.getBounds();
    acceptsNulls = key.nullsMatch() && column.mayHaveNulls();
    words = new PagedBits(table.getArena(), table.isConcurrent());
    isBitmap =
        bounds.getSpan()
            < Math.max(
                Math.min(MAX_SMALL_BITMAP_BITS, SMALL_BITMAP_BITS_PER_ROW * rowCount),
                Math.min(MAX_BITMAP_BITS, BITMAP_BITS_PER_ROW * rowCount));
    hashesBits =
        !isBitmap && rowCount <= SPARSE_BLOOM_WORD_COUNT && !bounds.equals(IntegerBounds.ALL);
    if (isBitmap && isUnique && rowCount > MAX_BITMAP_DENSITY * (double) bounds.getSpan()) {
      wordCount = 0;
      return;
    } else if (isBitmap) {
      wordCount = (int) ((bounds.getSpan() + 1) / Long.SIZE) + 1;
    } else if (hashesBits) {
      wordCount =
          (int)
              Math.min(
                  Long.highestOneBit(HASHED_WORDS_PER_ROW * (rowCount + 1)),
                  SPARSE_BLOOM_WORD_COUNT);
    } else if (rowCount <= MAX_BLOOM_ROW_COUNT) {
      wordCount =
          (int)
              Math.max(
                  rowCount / BLOOM_ROWS_PER_WORD, Math.min(rowCount + 1, SPARSE_BLOOM_WORD_COUNT));
    } else {
      wordCount = 0;
      return;
    }
    words.scheduleAllocation(schedule, wordCount);
    schedule.addParallelPhase(
        table.getRowCount(), table.getStepRowCount(), (start, end) -> addRows(column, start, end));
  }

  IntegerBounds getBounds() {
    return bounds;
  }

  boolean acceptsNulls() {
    return acceptsNulls;
  }

  /**
   * Lists the rows whose value may be among the keys, and returns their count.
   *
   * @param column flat if it has 64-bit values
   */
  int selectRows(ColumnVector column, int rowCount, int[] rows) {
    // Until the last pass, a row's entry is negative if the row is rejected.
    if (wordCount == 0 && isBitmap) {
      computeBitIndexes(((Int64Vector) column).getValues(), rowCount, rows);
      for (int row = 0; row < rowCount; row++) {
        rows[row]--;
      }
    } else if (wordCount == 0) {
      Arrays.fill(rows, 0, rowCount, 0);
    } else if (isBitmap || hashesBits) {
      computeBitIndexes(((Int64Vector) column).getValues(), rowCount, rows);
      words.retainSetBits(rows, rowCount);
    } else if (column instanceof Int64Vector longs) {
      long[] values = longs.getValues();
      for (int row = 0; row < rowCount; row++) {
        rows[row] = testHash(hashLong(values[row])) - 1;
      }
    } else {
      FlatVector values = VectorRows.getValues(column);
      int[] indexes = VectorRows.getIndexes(column);
      for (int row = 0; row < rowCount; row++) {
        rows[row] = testHash(hashRow(values, indexes[row])) - 1;
      }
    }
    if (column.mayHaveNulls()) {
      boolean[] nulls = VectorRows.getValues(column).getNulls();
      int[] indexes = VectorRows.getIndexes(column);
      int nullEntry = acceptsNulls ? 0 : -1;
      for (int row = 0; row < rowCount; row++) {
        rows[row] = nulls[indexes[row]] ? nullEntry : rows[row];
      }
    }
    return RowKernels.listNonNegativeRows(rows, rowCount, rows);
  }

  /** Bit 0 stands for all values out of bounds, and is never set. */
  private void computeBitIndexes(long[] values, int count, int[] bitIndexes) {
    if (hashesBits) {
      int shift = Long.numberOfLeadingZeros((long) Long.SIZE * wordCount - 1);
      for (int row = 0; row < count; row++) {
        bitIndexes[row] = Math.max(1, (int) ((values[row] * GOLDEN_RATIO) >>> shift));
      }
      return;
    }
    long min = bounds.min();
    long span = bounds.getSpan();
    for (int row = 0; row < count; row++) {
      long offset = values[row] - min;
      bitIndexes[row] = (int) (offset | ((offset | (span - offset)) >> 63)) + 1;
    }
  }

  /** Returns 1 if the Bloom filter has all bits of {@code hash}, and otherwise 0. */
  private int testHash(long hash) {
    long word = words.getWord(getBloomWord(hash));
    return (int) ((word >>> hash) & (word >>> (hash >>> 6)) & (word >>> (hash >>> 12))) & 1;
  }

  private void addRows(ReadableColumn source, int start, int end) {
    int[] bitIndexes = new int[end - start];
    ColumnVector column = new RightColumns(source).gatherRange(start, end, bitIndexes).getColumn(0);
    if (isBitmap || hashesBits) {
      Int64Vector longs = (Int64Vector) column.flattenInto(new Int64Vector());
      computeBitIndexes(longs.getValues(), bitIndexes.length, bitIndexes);
      for (int row = 0; longs.mayHaveNulls() && row < bitIndexes.length; row++) {
        bitIndexes[row] = longs.isNull(row) ? 0 : bitIndexes[row];
      }
      words.setListedBits(bitIndexes, bitIndexes.length);
      return;
    }
    FlatVector values = VectorRows.getValues(column);
    int[] indexes = VectorRows.getIndexes(column);
    for (int row = 0; row < column.getRowCount(); row++) {
      if (!values.isNull(indexes[row])) {
        long hash = hashRow(values, indexes[row]);
        words.setBits(
            getBloomWord(hash), (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)));
      }
    }
  }

  private int getBloomWord(long hash) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long hashRow(FlatVector values, int row) {
    return values instanceof Int64Vector longs
        ? hashLong(longs.getLong(row))
        : VectorHasher.hashRow(values, row);
  }

  /** A cheaper mix than the one that exchanges need. */
  private static long hashLong(long value) {
    long product = value * GOLDEN_RATIO;
    return product ^ (product >>> Integer.SIZE);
  }
}
