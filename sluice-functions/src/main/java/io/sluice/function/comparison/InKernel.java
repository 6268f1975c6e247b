package io.sluice.function.comparison;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests membership in a list: by a {@link ValueSet} of its scalars, then by its other items. */
final class InKernel implements Kernel {
  /** An item's slots in the {@link ValueSet}. */
  private static final int BYTES_PER_ITEM = 8 * Integer.BYTES;

  private @Nullable ValueSet scalars;
  private int[] columnIndexes = {};

  @Override
  public FlatVector computeRows(Invocation call) {
    if (scalars == null) {
      scalars = collectScalars(call);
      columnIndexes =
          IntStream.range(1, call.getArgumentCount())
              .filter(index -> !call.isScalar(index))
              .toArray();
    }
    Int64Vector result = call.startInt64Result();
    FlatVector column = call.getColumn(0);
    scalars.testRows(column, result);
    for (int index : columnIndexes) {
      testCandidates(call.getType(0), column, call.getVector(index), result);
    }
    return result;
  }

  private static ValueSet collectScalars(Invocation call) {
    long byteCount = 0;
    for (int index = 1; index < call.getArgumentCount(); index++) {
      byteCount +=
          call.isScalar(index) ? BYTES_PER_ITEM + 2 * call.getVector(index).getUsedBytes() : 0;
    }
    call.reserveWorkspace(byteCount);
    FlatVector values = call.getType(0).createVector();
    for (int index = 1; index < call.getArgumentCount(); index++) {
      if (call.isScalar(index)) {
        values.appendRow(call.getVector(index), 0);
      }
    }
    return new ValueSet(call.getType(0), values);
  }

  private static void testCandidates(
      DataType type, FlatVector column, FlatVector candidates, Int64Vector result) {
    long[] target = result.getValues();
    boolean[] nulls = result.getWritableNulls();
    for (int row = 0; row < result.getRowCount(); row++) {
      if (column.isNull(row) || candidates.isNull(row)) {
        nulls[row] |= target[row] == 0;
      } else if (ValueOrder.compareRows(type, column, row, candidates, row) == 0) {
        target[row] = 1;
        nulls[row] = false;
      }
    }
  }
}
