package io.sluice.storage.segment;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets a scan abandon its load while that waits for another worker. Used by one thread. */
public final class PeerWaits {
  private static final ScopedValue<PeerWaits> CURRENT = ScopedValue.newInstance();

  private final BooleanSupplier tryAbandon;
  private boolean isAbandoned;

  private PeerWaits(BooleanSupplier tryAbandon) {
    this.tryAbandon = tryAbandon;
  }

  /**
   * Returns the result of {@code load}, or null if it was abandoned.
   *
   * @param tryAbandon is asked before the load and during its waits, until it returns true
   */
  public static <T> @Nullable T runLoad(BooleanSupplier tryAbandon, Supplier<@Nullable T> load) {
    PeerWaits waits = new PeerWaits(tryAbandon);
    try {
      return waits.checkAbandoned() ? null : ScopedValue.where(CURRENT, waits).call(load::get);
    } catch (QueryException failure) {
      if (waits.isAbandoned && failure.getSqlState() == SqlState.QUERY_CANCELED) {
        return null;
      }
      throw failure;
    }
  }

  /** Ends the load of the calling thread if its scan abandons it. */
  static void checkCurrentLoad() {
    if (CURRENT.isBound() && CURRENT.get().checkAbandoned()) {
      throw new QueryException(SqlState.QUERY_CANCELED, "the scan has abandoned its load");
    }
  }

  private boolean checkAbandoned() {
    isAbandoned = isAbandoned || tryAbandon.getAsBoolean();
    return isAbandoned;
  }
}
