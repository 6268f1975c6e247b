package io.sluice.execution.window;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.aggregate.accumulator.SlidingMoments;
import io.sluice.execution.operator.FastPath;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.plan.WindowCall;

/** {@code sum}, {@code avg}, the variances and the standard deviations of doubles. */
final class IncrementalMoments implements IncrementalState {
  private final SlidingMoments moments;

  IncrementalMoments(WindowCall call) {
    FastPath.WINDOW_SLIDING_MOMENTS.recordUse();
    moments = new SlidingMoments(AggregateFunction.getFunction(call.name()));
  }

  static boolean canCompute(WindowCall call) {
    AggregateFunction function = AggregateFunction.getFunction(call.name());
    return (function == AggregateFunction.SUM
            || function == AggregateFunction.AVG
            || function.getFamily() == AggregateFunction.Family.UNIVARIATE)
        && call.type().equals(DataType.DOUBLE)
        && call.arguments().getFirst().type().equals(DataType.DOUBLE);
  }

  @Override
  public void clear() {
    moments.clear();
  }

  @Override
  public void addValue(FlatVector values, int index) {
    moments.changeValue(Double.longBitsToDouble(((Int64Vector) values).getLong(index)), 1);
  }

  @Override
  public void removeValue(FlatVector values, int index) {
    moments.changeValue(Double.longBitsToDouble(((Int64Vector) values).getLong(index)), -1);
  }

  @Override
  public void appendResult(FlatVector results) {
    moments.appendResult((Int64Vector) results);
  }
}
