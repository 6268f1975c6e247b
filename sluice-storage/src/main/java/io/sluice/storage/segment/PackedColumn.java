package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.PackedRows;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import java.nio.ByteBuffer;
import java.util.function.Function;

/**
 * Numbers as narrow offsets from their minimum. An integer is {@code base + code * step}. A double
 * with few decimal digits is {@code (base + code) / step}, where the step is a power of ten. The
 * code after that of the maximum is NULL. A 128-bit decimal that fits in 64 bits is an integer too.
 */
final class PackedColumn extends EncodedColumn {
  /** Up to this many codes, a condition is evaluated once per code rather than once per row. */
  private static final int MAX_MEMOIZED_CODE = 0xFFFF;

  private final CodeArray codes;
  private final SummedCodes summedCodes;
  private final long base;
  private final long step;
  private final int maxValueCode;
  private final boolean isFloatingPoint;
  private final boolean isSorted;

  /** {@code blockSums} is empty or the result of {@link SummedCodes#sumBlocks}. */
  PackedColumn(
      CodeArray codes,
      long[] blockSums,
      long base,
      long step,
      int maxValueCode,
      boolean isFloatingPoint,
      boolean isSorted) {
    this.codes = codes;
    this.summedCodes = new SummedCodes(codes, blockSums, isFloatingPoint);
    this.base = base;
    this.step = step;
    this.maxValueCode = maxValueCode;
    this.isFloatingPoint = isFloatingPoint;
    this.isSorted = isSorted;
  }

  static Function<ColumnBody, EncodedColumn> decodeHead(
      ByteBuffer input, DataType type, int rowCount) {
    long base = input.getLong();
    long step = input.getLong();
    int maxValueCode = input.getInt();
    boolean isSorted = input.get() != 0;
    long[] blockSums = SummedCodes.decodeSums(input);
    return CodeArray.decodeHead(input, rowCount)
        .andThen(codes ->
            new PackedColumn(
                codes, blockSums, base, step, maxValueCode, type.isFloatingPoint(), isSorted));
  }

  void encodeHead(ByteBuffer output) {
    output.putLong(base).putLong(step).putInt(maxValueCode).put((byte) (isSorted ? 1 : 0));
    summedCodes.encodeSums(output);
    codes.encodeHead(output);
  }

  @Override
  public int getMaxDistinctCount() {
    return Math.max(codes.getMaxCode(), codes.getMaxCode() + 1);
  }

  @Override
  ColumnBody findBody() {
    return codes.getBody();
  }

  @Override
  public ColumnVector readRows(RowSelection selection, ColumnBuffer buffer) {
    int count = selection.getRowCount();
    int firstRow = selection.getFirstRow();
    int maxCode = codes.getMaxCode(firstRow, selection.getLastRow());
    PackedRows rows = buffer.getPackedRows();
    rows.setEncoding(base, step, isFloatingPoint, isSorted);
    if (selection.isRange()) {
      rows.deferRows(summedCodes, firstRow, count);
    } else if (isSorted && count >= ColumnBuffer.MIN_DEFERRED_ROW_COUNT) {
      ColumnCounters.DEFERRED_SORTED_ROWS.increment();
      rows.deferRows(new SelectedCodes(codes, buffer.copySelection(selection)), 0, count);
    } else {
      codes.readCodes(selection, 0, rows.resetRows(count));
    }
    FlatVector vector = buffer.getFlatVector();
    if (vector instanceof Int64Vector longs) {
      longs.deferRows(count, rows);
      if (!isFloatingPoint) {
        longs.setBounds(getLowerBound(firstRow, selection.getLastRow()), decodeBound(maxCode));
      }
    } else {
      Int128Vector decimals = (Int128Vector) vector;
      decimals.resetRows(count);
      rows.writeRows(decimals.getLowWords());
      decimals.extendSigns(0);
    }
    if (maxCode > maxValueCode) {
      int[] rowCodes = rows.getCodes();
      boolean[] nulls = vector.getWritableNulls();
      for (int row = 0; row < count; row++) {
        nulls[row] = rowCodes[row] == maxCode;
      }
    }
    return vector;
  }

  @Override
  public RowFilter createFilter(ColumnConstraint constraint) {
    if (constraint.getComparison() == ScanPredicate.Comparison.IS_NULL) {
      return CodeFilters.createRangeFilter(codes, maxValueCode + 1, codes.getMaxCode());
    } else if (constraint.getComparison() == ScanPredicate.Comparison.IS_NOT_NULL) {
      return CodeFilters.createRangeFilter(codes, 0, maxValueCode);
    } else if (codes.getMaxCode() > MAX_MEMOIZED_CODE) {
      return new DecodingFilter(this, constraint);
    }
    FlatVector candidate = constraint.getColumn().type().createVector();
    int[] candidateCode = new int[1];
    return CodeFilters.createCodeFilter(
        codes,
        code -> {
          candidateCode[0] = code;
          candidate.clear();
          appendCodes(candidateCode, candidate);
          return code <= maxValueCode && constraint.matchesRow(candidate, 0);
        },
        constraint.countAcceptedValues());
  }

  @Override
  public RowFilter createFilter(Int64Range range) {
    long low = Math.max(range.low(), base);
    long high = Math.min(range.high(), base + maxValueCode * step);
    if (low > high) {
      return RowFilter.NONE;
    }
    return CodeFilters.createRangeFilter(
        codes, (int) Math.ceilDiv(low - base, step), (int) ((high - base) / step));
  }

  @Override
  public boolean mayHaveNulls() {
    return codes.getMaxCode() > maxValueCode;
  }

  @Override
  public long getLowerBound(int firstRow, int lastRow) {
    return decodeBound(codes.getMinCode(firstRow, lastRow));
  }

  @Override
  public long getUpperBound(int firstRow, int lastRow) {
    return decodeBound(codes.getMaxCode(firstRow, lastRow));
  }

  @Override
  public boolean isSorted() {
    return isSorted;
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES + codes.getRetainedBytes() + summedCodes.getSumBytes();
  }

  @Override
  long getInteger(int row) {
    return base + codes.getCode(row) * step;
  }

  @Override
  void appendValues(int rowCount, FlatVector target) {
    appendCodes(codes.copyCodes(rowCount), target);
  }

  private void appendCodes(int[] rowCodes, FlatVector target) {
    int rowCount = rowCodes.length;
    int start = target.extendRows(rowCount);
    long[] words =
        target instanceof Int128Vector decimals
            ? decimals.getLowWords()
            : ((Int64Vector) target).getValues();
    for (int row = 0; row < rowCount; row++) {
      words[start + row] = PackedRows.decodeWord(rowCodes[row], base, step, isFloatingPoint);
    }
    if (target instanceof Int128Vector decimals) {
      decimals.extendSigns(start);
    }
    if (mayHaveNulls()) {
      boolean[] nulls = target.getWritableNulls();
      for (int row = 0; row < rowCount; row++) {
        nulls[start + row] = rowCodes[row] > maxValueCode;
      }
    }
  }

  private long decodeBound(int code) {
    return base + Math.max(0, Math.min(code, maxValueCode)) * step;
  }
}
