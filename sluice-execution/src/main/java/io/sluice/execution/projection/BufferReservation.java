package io.sluice.execution.projection;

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

  void reserveBytes(long byteCount) {
    if (account == null) {
      account = context.createMemoryAccount();
    }
    account.reserve(byteCount);
  }

  void release() {
    if (account != null) {
      account.releaseAll();
    }
  }
}
