package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.store.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** A query's memory for streamed data, which I/O threads reserve and compute threads release. */
final class SharedBudget implements MemoryBudget {
  /** A spill may wait for the query's consumer, so after this many refusals the margin is used. */
  private static final int MAX_MARGIN_REFUSAL_COUNT = 100;

  private final QueryMemory memory;

  @GuardedBy("this")
  private int marginRefusalCount;

  @GuardedBy("this")
  private @Nullable MemoryAccount account;

  @GuardedBy("this")
  private boolean isClosed;

  SharedBudget(QueryMemory memory) {
    this.memory = memory;
  }

  @Override
  public synchronized void reserve(long bytes) {
    if (isClosed) {
      throw new QueryException(SqlState.QUERY_CANCELED, "the scan has ended");
    }
    if (account == null) {
      account = memory.createAccount();
    }
    account.reserve(bytes);
  }

  /** Reserves {@code bytes} for a caller that retries, and leaves room for the query's spill. */
  synchronized void reserveOutsideSpillMargin(long bytes) {
    QueryException refusal = memory.checkSpillMargin(bytes);
    marginRefusalCount = refusal == null ? 0 : marginRefusalCount + 1;
    if (refusal != null && marginRefusalCount <= MAX_MARGIN_REFUSAL_COUNT) {
      throw refusal;
    }
    reserve(bytes);
  }

  @Override
  public synchronized void release(long bytes) {
    if (account != null) {
      account.release(bytes);
    }
  }

  /** Makes a read that is still running fail at its next reservation. */
  synchronized void refuseReservations() {
    isClosed = true;
  }

  /** Releases everything, once no read is running. */
  synchronized void close() {
    if (account != null) {
      account.releaseAll();
      account = null;
    }
  }
}
