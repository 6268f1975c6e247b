package io.sluice.storage.parquet;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/**
 * Fails with {@link SqlState#INDEX_CORRUPTED} on a decoded row that the statistics of its chunk
 * exclude. No such row is therefore cached, so cached rows and pruned row groups always agree.
 */
final class StatisticsValidator {
  private static final int MIN_ROW = 0;
  private static final int MAX_ROW = 1;

  /** The difference of two such words cannot overflow. */
  private static final int WORD_BYTES = 7;

  private final ParquetField.Primitive leaf;

  private final boolean isEnabled;

  /** Has a NULL for an unknown bound. */
  private final FlatVector bounds;

  private boolean hasBounds;
  private boolean excludesNulls;
  private boolean excludesValues;

  /** A valid dictionary may have entries outside the bounds, if no row refers to them. */
  private boolean hasEntryOutsideBounds;

  StatisticsValidator(ParquetField.Primitive leaf) {
    this.leaf = leaf;
    this.isEnabled = leaf.type().conversion() != PrimitiveType.Conversion.UNSCALED_NANOS;
    this.bounds = leaf.getDataType().createVector();
  }

  void openChunk(ColumnChunk chunk) {
    if (isEnabled) {
      bounds.clear();
      bounds.appendValue(chunk.min());
      bounds.appendValue(chunk.max());
      hasBounds = !chunk.min().isNull() || !chunk.max().isNull();
      // Writers differ in whether an empty list counts, so that count is not used.
      excludesNulls = chunk.nullCount() == 0 && leaf.repetitionLevel() == 0;
      excludesValues = chunk.nullCount() == chunk.valueCount();
    }
  }

  /** Accepts all rows until the next chunk is opened. */
  void disableChecks() {
    hasBounds = false;
    excludesNulls = false;
    excludesValues = false;
    hasEntryOutsideBounds = false;
  }

  /** Checks {@code rowCount} rows, of which {@code definedCount} are not NULL. */
  void checkNullCount(int rowCount, int definedCount) {
    if ((excludesNulls && definedCount < rowCount) || (excludesValues && definedCount > 0)) {
      throw createContradiction("NULL count");
    }
  }

  /** Checks {@code values}, none of which is NULL. */
  void checkValues(FlatVector values) {
    if (hasBounds && !areWithinBounds(values)) {
      throw createContradiction("bounds");
    }
  }

  /** Examines the {@code entries} of the chunk's dictionary, none of which is NULL. */
  void openDictionary(FlatVector entries) {
    hasEntryOutsideBounds = hasBounds && !areWithinBounds(entries);
  }

  /** Checks the dictionary {@code entries} of the first {@code codeCount} {@code codes}. */
  void checkCodes(FlatVector entries, int[] codes, int codeCount) {
    for (int index = 0; hasEntryOutsideBounds && index < codeCount; index++) {
      if (!isWithinBounds(entries, codes[index])) {
        throw createContradiction("bounds");
      }
    }
  }

  private boolean areWithinBounds(FlatVector values) {
    int rowCount = values.getRowCount();
    if (values instanceof Int64Vector integers) {
      return areIntegersWithinBounds(integers.getValues(), rowCount);
    } else if (values instanceof BytesVector strings) {
      return areStringsWithinBounds(strings);
    }
    for (int row = 0; row < rowCount; row++) {
      if (!isWithinBounds(values, row)) {
        return false;
      }
    }
    return true;
  }

  private boolean areIntegersWithinBounds(long[] values, int count) {
    long min = bounds.isNull(MIN_ROW) ? Long.MIN_VALUE : ((Int64Vector) bounds).getLong(MIN_ROW);
    long max = bounds.isNull(MAX_ROW) ? Long.MAX_VALUE : ((Int64Vector) bounds).getLong(MAX_ROW);
    for (int index = 0; index < count; index++) {
      if (values[index] < min || values[index] > max) {
        return false;
      }
    }
    return true;
  }

  /**
   * Compares prefixes of two words without a branch, and a whole string only if its prefix is not
   * strictly between those of the bounds.
   */
  private boolean areStringsWithinBounds(BytesVector values) {
    BytesVector limits = (BytesVector) bounds;
    long minHigh = limits.isNull(MIN_ROW) ? -1 : readWord(limits, MIN_ROW, 0);
    long minLow = readWord(limits, MIN_ROW, 1);
    long maxHigh = limits.isNull(MAX_ROW) ? Long.MAX_VALUE : readWord(limits, MAX_ROW, 0);
    long maxLow = readWord(limits, MAX_ROW, 1);
    for (int row = 0; row < values.getRowCount(); row++) {
      long high = readWord(values, row, 0);
      long low = readWord(values, row, 1);
      long distanceToMin = high - minHigh + ((low - minLow - 1) >> 63);
      long distanceToMax = maxHigh - high + ((maxLow - low - 1) >> 63);
      if ((distanceToMin | distanceToMax) < 0 && !isWithinBounds(values, row)) {
        return false;
      }
    }
    return true;
  }

  /** Returns a big-endian word of a string that is padded with zeros. */
  private static long readWord(BytesVector strings, int row, int wordIndex) {
    int length = strings.getLength(row);
    int start = Math.min(length, wordIndex * WORD_BYTES);
    return Long.reverseBytes(
            LittleEndian.readPrefix(
                strings.getData(),
                strings.getOffset(row) + start,
                Math.min(length - start, WORD_BYTES)))
        >>> Byte.SIZE;
  }

  private boolean isWithinBounds(FlatVector values, int row) {
    // An unknown maximum is NULL, which is ordered above every value.
    return (bounds.isNull(MIN_ROW)
            || ValueOrder.compareRows(leaf.getDataType(), bounds, MIN_ROW, values, row) <= 0)
        && ValueOrder.compareRows(leaf.getDataType(), values, row, bounds, MAX_ROW) <= 0;
  }

  private QueryException createContradiction(String statisticName) {
    return new QueryException(
        SqlState.INDEX_CORRUPTED,
        "a row contradicts the footer's %s of column_index=%d"
            .formatted(statisticName, leaf.leafIndex()));
  }
}
