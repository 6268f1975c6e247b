package io.sluice.sql.budget;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Limits the planning of one statement. The parser, the binder and the optimizer call {@link
 * #chargeMemory} in every loop whose length the statement controls, and the budget of the current
 * thread ends them by throwing.
 */
public final class PlanningBudget {
  /** The approximate size of one token, syntax node, column or plan node. */
  public static final int NODE_BYTES = 128;

  /** The approximate size of one element of a list. */
  public static final int REFERENCE_BYTES = 8;

  private static final ScopedValue<LongConsumer> CURRENT = ScopedValue.newInstance();

  private PlanningBudget() {}

  /** Runs {@code action}, which passes each of its charges, in bytes, to {@code enforcer}. */
  public static <T> T runWithin(LongConsumer enforcer, Supplier<T> action) {
    return ScopedValue.where(CURRENT, enforcer).call(action::get);
  }

  /** Runs {@code action} outside any budget of the current thread. */
  public static void runWithoutBudget(Runnable action) {
    ScopedValue.where(CURRENT, _ -> {}).run(action);
  }

  /** Announces {@code byteCount} bytes that may stay in use until planning ends. */
  public static void chargeMemory(long byteCount) {
    if (CURRENT.isBound()) {
      CURRENT.get().accept(byteCount);
    }
  }

  /** Throws if the statement was cancelled or has used up its time. */
  public static void checkDeadline() {
    chargeMemory(0);
  }
}
