package io.sluice.execution.aggregate.call;

import io.sluice.columnar.FlatVector;
import io.sluice.execution.aggregate.holistic.ElementStore;
import io.sluice.execution.aggregate.holistic.Finisher;
import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Builds a large collection in long steps, and refuses one that no retry could hold.
 *
 * @param minBytesPerRow what each row adds at least to the estimate of {@code builder}
 */
record LargeResultGuard(Finisher builder, int minBytesPerRow, QueryContext query)
    implements Finisher {
  /** Completing a result with this estimate takes about a quantum. */
  private static final long LONG_STEP_BYTES = 4 << 20;

  @Override
  public long @Nullable [] startGroup(long rowCount) {
    checkSize(rowCount * minBytesPerRow);
    return builder.startGroup(rowCount);
  }

  @Override
  public void addElements(ElementStore store, long[] elements, int start, int end, long firstRank) {
    builder.addElements(store, elements, start, end, firstRank);
    checkSize(builder.estimateResultBytes());
  }

  @Override
  public void appendResult(FlatVector target) {
    builder.appendResult(target);
  }

  @Override
  public long estimateResultBytes() {
    return builder.estimateResultBytes();
  }

  private void checkSize(long byteCount) {
    if (byteCount < LONG_STEP_BYTES) {
      return;
    }
    long limitBytes = query.getMemory().getPool().getCapacityBytes() / 3 * 2;
    if (byteCount > limitBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the collection of one group needs byte_count=%d or more, above limit_bytes=%d, two thirds of the pool"
              .formatted(byteCount, limitBytes));
    }
    // The current step is still short, so it continues whatever the outcome.
    var _ = query.getTaskGroup().tryStartLongStep();
  }
}
