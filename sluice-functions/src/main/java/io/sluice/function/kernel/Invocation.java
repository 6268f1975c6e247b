package io.sluice.function.kernel;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arguments and the result buffer of one call site, reused for every batch.
 *
 * <p>A <i>scalar</i> argument has one row, whose value never changes, so a kernel may keep what it
 * derives from it. The kernel of a <i>strict</i> function, whose result is NULL if any argument is,
 * never sees a NULL scalar.
 */
public final class Invocation {
  /** Bounds the memory of one result vector. */
  public static final int MAX_RESULT_BYTES = 32 << 20;

  /** Bounds the time of one call, in steps of roughly 10 ns. */
  private static final long MAX_WORK_STEPS = 100_000_000;

  /** A function reads or writes about this many bytes in one step. */
  private static final int BYTES_PER_STEP = 16;

  private static final int ROWS_PER_STEP = 8;

  private final List<DataType> argumentTypes;
  private final DataType resultType;
  private final boolean[] scalars;
  private final boolean strict;
  private final FormatSettings formatSettings;
  private final CallBudget budget;
  private final FlatVector result;
  private final FlatVector[] arguments;
  private @Nullable FlatVector @Nullable [] broadcasts;
  private boolean @Nullable [] nullRows;
  private @Nullable ZoneConverter zoneConverter;
  private @Nullable Row row;
  private int rowCount;
  private long workSteps;
  private long workspaceBytes;

  public Invocation(
      List<DataType> argumentTypes,
      boolean[] scalars,
      boolean strict,
      DataType resultType,
      FlatVector result,
      FormatSettings formatSettings,
      CallBudget budget) {
    this.budget = budget;
    this.argumentTypes = argumentTypes;
    this.scalars = scalars;
    this.strict = strict;
    this.resultType = resultType;
    this.result = result;
    this.formatSettings = formatSettings;
    this.arguments = new FlatVector[scalars.length];
  }

  /** Starts a batch, for which the caller then sets each argument. */
  public void startBatch(int rowCount) {
    this.rowCount = rowCount;
    workSteps = 0;
  }

  public void setArgument(int index, FlatVector vector) {
    arguments[index] = vector;
  }

  /** Applies {@code kernel} to the arguments, and counts the work that is linear in their size. */
  public FlatVector applyKernel(Kernel kernel) {
    long byteCount = 0;
    for (int index = 0; index < arguments.length; index++) {
      if (!scalars[index] || rowCount == 1) {
        byteCount += getStringBytes(arguments[index]);
      }
    }
    budget.chargeWork(byteCount / BYTES_PER_STEP + rowCount / ROWS_PER_STEP);
    FlatVector values = kernel.computeRows(this);
    budget.chargeWork(getStringBytes(values) / BYTES_PER_STEP);
    return values;
  }

  /** Returns a cursor over the rows of the arguments. */
  public Row getRow() {
    if (row == null) {
      row = new Row(this, arguments, scalars, result);
    }
    return row;
  }

  /** Returns a result in which every row is NULL. */
  public FlatVector createNullResult() {
    Vectors.fillNulls(result, rowCount);
    return result;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getArgumentCount() {
    return arguments.length;
  }

  public DataType getType(int index) {
    return argumentTypes.get(index);
  }

  public DataType getResultType() {
    return resultType;
  }

  public boolean isScalar(int index) {
    return scalars[index];
  }

  /** Returns an argument as it is: with one row if it is a scalar. */
  public FlatVector getVector(int index) {
    return arguments[index];
  }

  /** Returns the mask that maps a row of the batch to the row of {@link #getVector}. */
  public int getRowMask(int index) {
    return scalars[index] ? 0 : -1;
  }

  public long getScalarLong(int index) {
    return ((Int64Vector) arguments[index]).getLong(0);
  }

  /** Returns an argument with at least one row for each row of the batch. */
  public FlatVector getColumn(int index) {
    if (!scalars[index] || rowCount == 1) {
      return arguments[index];
    }
    if (broadcasts == null) {
      broadcasts = new FlatVector[arguments.length];
    }
    FlatVector column = broadcasts[index];
    if (column == null) {
      column = budget.createBuffer(argumentTypes.get(index));
      broadcasts[index] = column;
    }
    if (column.getRowCount() < rowCount) {
      Vectors.repeatValue(arguments[index], rowCount, column);
    }
    return column;
  }

  public long[] getLongs(int index) {
    return ((Int64Vector) getColumn(index)).getValues();
  }

  /**
   * Returns bounds of an argument that fits in 64 bits: the declared ones, or else those of its
   * rows.
   */
  public Bounds getBounds(int index) {
    return Bounds.findBounds(arguments[index]);
  }

  public FormatSettings getFormatSettings() {
    return formatSettings;
  }

  public ZoneId getZone() {
    return formatSettings.timeZone();
  }

  public ZoneConverter getZoneConverter() {
    if (zoneConverter == null) {
      zoneConverter = new ZoneConverter(getZone());
    }
    return zoneConverter;
  }

  /** Sizes a 64-bit result and sets the rows that are NULL by strictness. */
  public Int64Vector startInt64Result() {
    return (Int64Vector) startFixedWidthResult();
  }

  /** Sizes a 64-bit or 128-bit result and sets the rows that are NULL by strictness. */
  public FlatVector startFixedWidthResult() {
    Vectors.resetFixedWidthRows(result, rowCount);
    if (strict) {
      for (FlatVector argument : arguments) {
        result.addNullsFrom(argument);
      }
    }
    return result;
  }

  /** Returns an empty result, to which the kernel appends every row. */
  public FlatVector startAppendedResult() {
    result.clear();
    result.ensureCapacity(rowCount);
    return result;
  }

  /** Returns the flags of the rows that are NULL by strictness, or null if there are none. */
  public boolean @Nullable [] findNullRows() {
    boolean[] merged = null;
    for (FlatVector argument : arguments) {
      if (strict && argument.mayHaveNulls()) {
        merged = merged == null ? argument.getNulls() : mergeNulls(merged, argument.getNulls());
      }
    }
    return merged;
  }

  /** Counts the work of a kernel that may read its scalar arguments again for each row. */
  void chargeScalarReads() {
    long byteCount = 0;
    for (int index = 0; index < arguments.length; index++) {
      byteCount += scalars[index] ? getStringBytes(arguments[index]) : 0;
    }
    budget.chargeWork(byteCount * (rowCount - 1) / BYTES_PER_STEP);
  }

  TextBuffer createTextBuffer() {
    return budget.createTextBuffer();
  }

  /** Counts work beyond reading the arguments, and throws 54000 past the limit. */
  public void chargeWork(long stepCount) {
    workSteps += stepCount;
    budget.chargeWork(stepCount);
    if (workSteps > MAX_WORK_STEPS) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a function needs step_count=%d for one batch of rows, above the limit of %d"
              .formatted(workSteps, MAX_WORK_STEPS));
    }
  }

  /** Reserves a workspace of {@code byteCount} bytes, which replaces any earlier one. */
  public void reserveWorkspace(long byteCount) {
    if (byteCount > workspaceBytes) {
      long addedBytes = Math.max(byteCount - workspaceBytes, workspaceBytes / 4);
      budget.addCacheBytes(addedBytes);
      workspaceBytes += addedBytes;
    }
  }

  private static int getStringBytes(FlatVector vector) {
    return vector instanceof BytesVector strings ? strings.getDataLength() : 0;
  }

  private boolean[] mergeNulls(boolean[] first, boolean[] second) {
    if (nullRows == null || nullRows.length < rowCount) {
      nullRows = new boolean[rowCount];
    }
    boolean[] merged = nullRows;
    for (int index = 0; index < rowCount; index++) {
      merged[index] = first[index] || second[index];
    }
    return merged;
  }
}
