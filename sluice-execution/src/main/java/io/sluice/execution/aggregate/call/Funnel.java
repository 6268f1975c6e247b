package io.sluice.execution.aggregate.call;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Value;
import io.sluice.execution.aggregate.call.AggregateSpec.AccumulatorFactory;
import io.sluice.execution.aggregate.holistic.ElementStore;
import io.sluice.execution.aggregate.holistic.Finisher;
import io.sluice.execution.aggregate.holistic.HolisticAccumulator;
import io.sluice.execution.aggregate.holistic.PairElements;
import io.sluice.plan.AggregateCall;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * {@code window_funnel}: the longest prefix of the steps that occur in order within the window. A
 * row is a time and a bit for each step. Rows of one time count as one, so their order is
 * immaterial.
 */
final class Funnel implements Finisher {
  private final long window;

  /** For each reached step, the latest start of a chain that reaches it. */
  private final long[] startTimes = new long[Long.SIZE];

  private int reachedCount;
  private long pendingTime;
  private long pendingSteps;

  private Funnel(long window) {
    this.window = window;
  }

  static AccumulatorFactory createFactory(AggregateCall call) {
    return (query, arena) ->
        new HolisticAccumulator(
            new PairElements(arena),
            new Funnel(
                convertWindow(AggregateSpec.evaluateConstant(call.arguments().getFirst(), query))),
            call.type(),
            arena);
  }

  @Override
  public long @Nullable [] startGroup(long rowCount) {
    reachedCount = 0;
    pendingSteps = 0;
    return null;
  }

  @Override
  public void addElements(ElementStore store, long[] elements, int start, int end, long firstRank) {
    PairElements rows = (PairElements) store;
    for (int index = start; index < end; index++) {
      long time = rows.getWord(elements[index], 0);
      if (time != pendingTime) {
        applyPendingSteps();
        pendingTime = time;
      }
      pendingSteps |= rows.getWord(elements[index], 1);
    }
  }

  @Override
  public void appendResult(FlatVector target) {
    applyPendingSteps();
    ((Int64Vector) target).appendLong(reachedCount);
  }

  private void applyPendingSteps() {
    for (; pendingSteps != 0; pendingSteps &= pendingSteps - 1) {
      int step = Long.numberOfTrailingZeros(pendingSteps);
      // The difference of two ordered times fits in an unsigned word.
      if (step == 0
          || (step <= reachedCount
              && Long.compareUnsigned(pendingTime - startTimes[step - 1], window) <= 0)) {
        startTimes[step] = step == 0 ? pendingTime : startTimes[step - 1];
        reachedCount = Math.max(reachedCount, step + 1);
      }
    }
  }

  /** Returns the window in the unit of the times. */
  private static long convertWindow(Value window) {
    long length = -1;
    if (window instanceof Value.Int128(long high, long micros) && Intervals.getMonths(high) == 0) {
      length =
          BigInteger.valueOf(Intervals.getDays(high))
              .multiply(BigInteger.valueOf(Intervals.MICROS_PER_DAY))
              .add(BigInteger.valueOf(micros))
              .max(BigInteger.valueOf(-1))
              .min(BigInteger.valueOf(Long.MAX_VALUE))
              .longValue();
    } else if (window instanceof Value.Int64) {
      length = window.toLong();
    }
    if (length < 0) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the window of window_funnel must not be NULL or negative, or have months or years");
    }
    return length;
  }
}
