package io.sluice.execution.expression;

import io.sluice.execution.operator.OperatorContext;
import io.sluice.runtime.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** Keeps the memory of an operator's buffers reserved. It takes an account at the first batch. */
final class BufferReservation {
  private final OperatorContext context;
  private @Nullable MemoryAccount account;

  BufferReservation(OperatorContext context) {
    this.context = context;
  }

  /** Grows the reservation to {@code byteCount}; buffers never shrink. */
  void growTo(long byteCount) {
    if (account == null && byteCount > 0) {
      account = context.createMemoryAccount();
    }
    if (account != null && byteCount > account.getReservedBytes()) {
      account.resizeReservation(byteCount);
    }
  }

  void release() {
    if (account != null) {
      account.releaseAll();
    }
  }
}
