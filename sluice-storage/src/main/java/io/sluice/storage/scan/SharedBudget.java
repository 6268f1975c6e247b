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
  private final QueryMemory memory;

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
