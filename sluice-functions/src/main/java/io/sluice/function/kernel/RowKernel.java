package io.sluice.function.kernel;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** Applies a {@link RowFunction} to each row that is not NULL by strictness. */
public final class RowKernel implements Kernel {
  /** Counts the batches whose function was applied once to each run of equal rows. */
  public static final LongAdder RUN_BATCHES = new LongAdder();

  private static final int MIN_SAMPLED_ROW_COUNT = 64;
  private static final int SAMPLE_COUNT = 8;

  /** Bounds the rows of one argument that are compared again when another ends the run. */
  private static final int MAX_RUN_LENGTH = 64;

  private final RowFunction function;

  public RowKernel(RowFunction function) {
    this.function = function;
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    return applyFunction(call, function);
  }

  public static FlatVector applyFunction(Invocation call, RowFunction function) {
    call.chargeScalarReads();
    Row row = call.getRow();
    FlatVector result = call.startAppendedResult();
    boolean[] nulls = call.findNullRows();
    if (nulls == null && hasRuns(call, result)) {
      RUN_BATCHES.increment();
      applyToRuns(call, function, result);
      return result;
    }
    for (int index = 0, count = call.getRowCount(); index < count; index++) {
      if (nulls != null && nulls[index]) {
        result.appendNull();
      } else {
        row.moveTo(index);
        function.computeRow(row);
      }
    }
    return result;
  }

  /**
   * Returns whether sampled rows equal their predecessors, as time buckets do, and all values have
   * a fixed width. No volatile function has an argument.
   */
  private static boolean hasRuns(Invocation call, FlatVector result) {
    int count = call.getRowCount();
    if (count < MIN_SAMPLED_ROW_COUNT || result instanceof BytesVector) {
      return false;
    }
    boolean hasColumn = false;
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (!call.isScalar(index)) {
        FlatVector column = call.getVector(index);
        if (column instanceof BytesVector || column.mayHaveNulls()) {
          return false;
        }
        hasColumn = true;
      }
    }
    int repeatedCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      int start = sample * (count / SAMPLE_COUNT);
      repeatedCount += findRunEnd(call, start, start + 2) - start - 1;
    }
    return hasColumn && repeatedCount >= SAMPLE_COUNT - 1;
  }

  private static void applyToRuns(Invocation call, RowFunction function, FlatVector result) {
    Row row = call.getRow();
    for (int start = 0, count = call.getRowCount(); start < count; ) {
      int end = findRunEnd(call, start, Math.min(count, start + MAX_RUN_LENGTH));
      row.moveTo(start);
      function.computeRow(row);
      result.extendRows(end - start - 1);
      long[] lowWords = Vectors.getLowWords(result);
      Arrays.fill(lowWords, start, end, lowWords[start]);
      if (result instanceof Int128Vector wide) {
        Arrays.fill(wide.getHighWords(), start, end, wide.getHighWords()[start]);
      }
      if (result.isNull(start)) {
        Arrays.fill(result.getWritableNulls(), start, end, true);
      }
      start = end;
    }
  }

  /**
   * Returns the first row before {@code end} whose arguments differ from those of {@code start}.
   */
  private static int findRunEnd(Invocation call, int start, int end) {
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (!call.isScalar(index)) {
        end = findRunEnd(Vectors.getLowWords(call.getVector(index)), start, end);
        if (call.getVector(index) instanceof Int128Vector wide) {
          end = findRunEnd(wide.getHighWords(), start, end);
        }
      }
    }
    return end;
  }

  private static int findRunEnd(long[] words, int start, int end) {
    int row = start + 1;
    while (row < end && words[row] == words[start]) {
      row++;
    }
    return row;
  }
}
