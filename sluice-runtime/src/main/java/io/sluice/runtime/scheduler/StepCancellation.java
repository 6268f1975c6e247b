package io.sluice.runtime.scheduler;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Ends a step of a cancelled task early. A step's row count does not bound its time if one row can
 * take long, as a comparison with a large document does.
 */
public final class StepCancellation {
  private static final ScopedValue<BooleanSupplier> IS_CANCELLED = ScopedValue.newInstance();

  private StepCancellation() {}

  /** Runs {@code steps}, in which {@link #checkCancellation} tests {@code isCancelled}. */
  public static <T> T runSteps(BooleanSupplier isCancelled, Supplier<T> steps) {
    return ScopedValue.where(IS_CANCELLED, isCancelled).call(steps::get);
  }

  /** Throws 57014 if the caller is within {@link #runSteps} of a cancelled task. */
  public static void checkCancellation() {
    if (IS_CANCELLED.isBound() && IS_CANCELLED.get().getAsBoolean()) {
      throw new QueryException(SqlState.QUERY_CANCELED, "the task was cancelled during a step");
    }
  }
}
