package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.PackedRows;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.StateArena;

/**
 * {@code sum} and {@code avg} of floating-point values. The sum is exact until it is rounded. An
 * input or a result that is a byte string is an {@code AggregateCatalog.UNROUNDED_SUM}.
 */
public final class FloatSumAccumulator extends FloatAccumulator {
  private final boolean average;
  private final boolean singlePrecision;
  private final UsedPaths usedPaths = new UsedPaths();
  private final MutableInt128 runSum = new MutableInt128();
  private long[] residuals = {};

  public FloatSumAccumulator(boolean average, DataType resultType, StateArena arena) {
    super(1, arena);
    this.average = average;
    this.singlePrecision = resultType.kind() == TypeKind.REAL;
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    if (inputs[0].getLayout() == Layout.BYTES) {
      addEncodedSums(inputs[0], groups, true);
      return;
    }
    counts.countRows(groups);
    if (groups.hasRuns() && DecimalFractions.findRows(inputs[0]) instanceof PackedRows rows) {
      addFractions(rows, groups);
    } else {
      sums[0].addValues(decodeWords(inputs[0]), groups);
    }
  }

  private void addFractions(PackedRows rows, GroupAssignment runs) {
    usedPaths.recordUse(FastPath.DECIMAL_FRACTION_RUNS);
    long storedSum =
        runs.getRunCount() == 1 ? rows.findResidualSum(0, runs.getRowCount()) : PackedRows.NO_SUM;
    if (storedSum == PackedRows.NO_SUM) {
      residuals = arena.ensureBuffer(residuals, runs.getRowCount());
      PackedKernels.computeResiduals(rows, runs.getRowCount(), residuals);
    } else {
      usedPaths.recordUse(FastPath.STORED_BLOCK_SUMS);
    }
    for (int run = 0; run < runs.getRunCount(); run++) {
      int startRow = runs.getRunStart(run);
      int endRow = runs.getRunEnd(run);
      int exponent =
          DecimalFractions.combineSums(
              rows.getBase() * (endRow - startRow) + rows.sumCodes(startRow, endRow),
              storedSum == PackedRows.NO_SUM
                  ? RowKernels.sumValues(residuals, startRow, endRow, 0)
                  : storedSum,
              rows.getStep(),
              runSum);
      sums[0].addInteger(runs.getRunGroup(run), runSum, exponent);
    }
  }

  @Override
  void appendResult(int group, long rowCount, Int64Vector target) {
    double result = computeQuotient(sums[0], group, average ? rowCount : 1);
    target.appendDouble(
        singlePrecision && Double.isFinite(result) ? checkFinite((float) result) : result);
  }
}
