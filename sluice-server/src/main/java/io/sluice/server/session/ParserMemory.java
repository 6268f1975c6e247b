package io.sluice.server.session;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.sql.budget.PlanningBudget;
import java.util.function.Supplier;

/**
 * Reserves the tokens and parse trees of the statements that are parsed before planning, such as
 * DECLARE.
 */
final class ParserMemory {
  /** The first step is part of the thread's overhead. */
  private static final long RESERVATION_BYTES = 1 << 20;

  private final ClientMemory.Account account;
  private long chargedBytes;
  private long reservedBytes;

  private ParserMemory(ClientMemory.Account account) {
    this.account = account;
  }

  /** Runs {@code parser}, which fails with 53200 if {@code account} cannot hold what it charges. */
  static <T> T runParser(ClientMemory.Account account, Supplier<T> parser) {
    ParserMemory memory = new ParserMemory(account);
    try {
      return PlanningBudget.runWithin(memory::chargeBytes, parser);
    } finally {
      account.addBytes(-memory.reservedBytes);
    }
  }

  private void chargeBytes(long byteCount) {
    chargedBytes += byteCount;
    if (chargedBytes > reservedBytes + RESERVATION_BYTES) {
      account.addBytes(chargedBytes - reservedBytes);
      reservedBytes = chargedBytes;
    }
  }
}
