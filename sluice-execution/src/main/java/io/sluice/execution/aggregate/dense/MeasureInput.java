package io.sluice.execution.aggregate.dense;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DeferredRows;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.PackedRows;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.accumulator.DecimalFractions;
import io.sluice.execution.aggregate.accumulator.TotalOrder;
import io.sluice.execution.aggregate.dense.Measure.Kind;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of one batch contribute to a {@link Measure}. A row's value is its element of
 * {@link #values} if that is set, else {@code base + code * step}, or {@code base} without codes.
 */
final class MeasureInput {
  /** Wider declared bounds are probably those of a type, so the values are measured instead. */
  private static final double MAX_TRUSTED_MAGNITUDE = 0x1p32;

  private final StateArena arena;

  long base;
  long step;
  int @Nullable [] codes;
  long @Nullable [] values;

  /** -1 for the rows that count and 0 for the others, or null if all count. */
  int @Nullable [] mask;

  /** A bound on the magnitudes of the values that count. An extremum has none. */
  double magnitude;

  /** The divisor of the digits of doubles, and otherwise 0. */
  long divisor;

  /** For packed integers, bounds on the values that count, and whether they ascend. */
  long lowerBound;

  long upperBound;
  boolean isSorted;

  private int[] maskBuffer = {};
  private int[] codeBuffer = {};
  private long[] valueBuffer = {};
  private @Nullable FlatVector decodedVector;

  MeasureInput(StateArena arena) {
    this.arena = arena;
  }

  /** Returns false if the values have no such form. */
  boolean tryLoad(Measure measure, Batch batch) {
    base = measure.kind() == Kind.COUNT ? 1 : 0;
    magnitude = 1;
    codes = null;
    values = null;
    mask = null;
    if (measure.filterIndex() != Measure.NONE) {
      loadFilter(batch.getColumn(measure.filterIndex()));
    }
    if (measure.columnIndex() == Measure.NONE) {
      return true;
    }
    ColumnVector column = batch.getColumn(measure.columnIndex());
    excludeNulls(column);
    return switch (measure.kind()) {
      case COUNT -> true;
      case SUM -> tryLoadAddends(column);
      case DIGIT_SUM, RESIDUAL_SUM -> tryLoadFractions(measure.kind(), column);
      case MIN, MAX -> tryLoadIntegers(column) && !mayHaveExtremeLong(column);
      case FLOAT_MIN, FLOAT_MAX -> {
        loadOrderedDoubles(column);
        yield true;
      }
    };
  }

  /** Returns a bound on the magnitudes of the codes of a sum's rows that count. */
  double getMaxCode() {
    return (magnitude + Math.abs((double) base)) / Math.abs((double) step) + 1;
  }

  /** Returns whether every row has the value 1. */
  boolean isOne() {
    return base == 1 && codes == null && values == null && mask == null;
  }

  private void loadFilter(ColumnVector condition) {
    int rowCount = condition.getRowCount();
    maskBuffer = arena.ensureBuffer(maskBuffer, rowCount);
    mask = maskBuffer;
    if (condition instanceof Int64Vector flags
        && flags.findDeferredRows() instanceof PackedRows rows) {
      DenseKernels.negateFlags(
          rows.getCodes(), rowCount, (int) rows.getBase(), (int) rows.getStep(), maskBuffer);
    } else {
      DenseKernels.negateFlags(decodeWords(condition), rowCount, maskBuffer);
    }
    excludeNulls(condition);
  }

  private void excludeNulls(ColumnVector column) {
    if (!column.mayHaveNulls()) {
      return;
    }
    int rowCount = column.getRowCount();
    if (mask == null) {
      maskBuffer = arena.ensureBuffer(maskBuffer, rowCount);
      Arrays.fill(maskBuffer, 0, rowCount, -1);
      mask = maskBuffer;
    }
    boolean[] nulls = VectorRows.getValues(column).getNulls();
    if (column instanceof DictionaryVector encoded) {
      DenseKernels.excludeNulls(nulls, encoded.getCodes(), rowCount, maskBuffer);
    } else {
      RowKernels.clearFlaggedRows(nulls, rowCount, maskBuffer);
    }
  }

  private boolean tryLoadAddends(ColumnVector column) {
    if (!tryLoadIntegers(column)) {
      return false;
    }
    magnitude =
        column instanceof Int64Vector longs
            ? getMagnitude(longs.getLowerBound(), longs.getUpperBound())
            : Double.POSITIVE_INFINITY;
    if (values instanceof long[] addends) {
      int rowCount = column.getRowCount();
      long[] maskedAddends = applyMask(addends, rowCount);
      values = maskedAddends;
      if (magnitude > MAX_TRUSTED_MAGNITUDE) {
        magnitude = measureMagnitude(maskedAddends, rowCount);
      }
    }
    return true;
  }

  private boolean tryLoadIntegers(ColumnVector column) {
    if (column instanceof Int64Vector longs
        && longs.hasBounds()
        && longs.findDeferredRows() instanceof PackedRows rows) {
      codes = rows.getCodes();
      base = rows.getBase();
      step = rows.getStep();
      lowerBound = longs.getLowerBound();
      upperBound = longs.getUpperBound();
      isSorted = rows.isSorted();
    } else if (column.getLayout() == Layout.INT64) {
      values = decodeWords(column);
    } else {
      if (decodedVector == null) {
        arena.reserveBytes(2L * Long.BYTES * Batch.MAX_ROW_COUNT);
        decodedVector = new Int128Vector();
      }
      Int128Vector decimals = (Int128Vector) column.flattenInto(decodedVector);
      values = decimals.getLowWords();
      return decimals.fitsInLowWords();
    }
    return true;
  }

  private boolean tryLoadFractions(Kind kind, ColumnVector column) {
    PackedRows rows = DecimalFractions.findRows(column);
    if (rows == null) {
      return false;
    }
    int rowCount = column.getRowCount();
    divisor = rows.getStep();
    magnitude =
        getMagnitude(
            rows.getBase(), rows.getBase() + RowKernels.combineBits(rows.getCodes(), rowCount));
    if (kind == Kind.DIGIT_SUM) {
      codes = rows.getCodes();
      base = rows.getBase();
      step = 1;
      return true;
    }
    magnitude *= 2;
    if (magnitude <= Integer.MAX_VALUE) {
      codeBuffer = arena.ensureBuffer(codeBuffer, rowCount);
      PackedKernels.computeResiduals(rows, rowCount, codeBuffer);
      codes = codeBuffer;
      step = 1;
    } else {
      valueBuffer = arena.ensureBuffer(valueBuffer, rowCount);
      PackedKernels.computeResiduals(rows, rowCount, valueBuffer);
      values = applyMask(valueBuffer, rowCount);
    }
    return true;
  }

  private void loadOrderedDoubles(ColumnVector column) {
    int rowCount = column.getRowCount();
    valueBuffer = arena.ensureBuffer(valueBuffer, rowCount);
    long[] keys = valueBuffer;
    long[] words = decodeWords(column);
    for (int row = 0; row < rowCount; row++) {
      keys[row] = TotalOrder.encodeDouble(words[row]);
    }
    values = keys;
  }

  /** Returns the words of a 64-bit vector. A packed one stays so, for the other measures. */
  private long[] decodeWords(ColumnVector column) {
    DeferredRows deferred = column instanceof Int64Vector longs ? longs.findDeferredRows() : null;
    if (deferred == null && column instanceof Int64Vector longs) {
      return longs.getValues();
    }
    int rowCount = column.getRowCount();
    valueBuffer = arena.ensureBuffer(valueBuffer, rowCount);
    long[] words = valueBuffer;
    if (deferred != null) {
      deferred.writeRows(words);
      return words;
    }
    long[] entries = ((Int64Vector) VectorRows.getValues(column)).getValues();
    int[] indexes = VectorRows.getIndexes(column);
    for (int row = 0; row < rowCount; row++) {
      words[row] = entries[indexes[row]];
    }
    return words;
  }

  /** The least or the greatest long would be stored as {@link DenseTable#NO_EXTREMUM}. */
  private boolean mayHaveExtremeLong(ColumnVector column) {
    if (column instanceof Int64Vector longs
        && getMagnitude(longs.getLowerBound(), longs.getUpperBound()) < 0x1p63) {
      return false;
    }
    return values == null || measureMagnitude(values, column.getRowCount()) >= 0x1p63;
  }

  private long[] applyMask(long[] source, int rowCount) {
    if (!(mask instanceof int[] rowMask)) {
      return source;
    }
    valueBuffer = arena.ensureBuffer(valueBuffer, rowCount);
    DenseKernels.applyMask(source, rowMask, rowCount, valueBuffer);
    return valueBuffer;
  }

  private static double measureMagnitude(long[] values, int rowCount) {
    return getMagnitude(
        ~RowKernels.findGreatest(values, 0, rowCount, -1),
        RowKernels.findGreatest(values, 0, rowCount, 0));
  }

  private static double getMagnitude(long lowerBound, long upperBound) {
    return Math.max(Math.abs((double) lowerBound), Math.abs((double) upperBound));
  }
}
