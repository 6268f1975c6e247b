package io.sluice.expression;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.function.LongConsumer;

/**
 * Limits the memory of constants that are evaluated outside the pool, as a coordinator does. The
 * size of an expression does not bound it, because each cast can multiply that of its argument.
 */
public final class ConstantMemory implements LongConsumer {
  private static final long MAX_BYTES = 4 << 20;

  private long totalBytes;

  /** Counts {@code addedBytes} before they are allocated, or throws 54000. */
  @Override
  public void accept(long addedBytes) {
    totalBytes += addedBytes;
    if (totalBytes > MAX_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a constant that the coordinator evaluates needs byte_count=%d, above the limit of %d"
              .formatted(totalBytes, MAX_BYTES));
    }
  }
}
