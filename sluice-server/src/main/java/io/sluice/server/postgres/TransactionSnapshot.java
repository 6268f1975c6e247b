package io.sluice.server.postgres;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.Durations;
import io.sluice.server.session.PinnedSnapshots;
import io.sluice.storage.catalog.CatalogSnapshot;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The start time and, under REPEATABLE READ, the files of one transaction. Thread-safe. */
final class TransactionSnapshot {
  /** Bounds the age of a result. */
  static final Duration MAX_PIN_DURATION = Duration.ofMinutes(10);

  private final PinnedSnapshots pins;
  private long startMicros;
  private PinnedSnapshots.@Nullable Pin pin;

  /** Counts the transaction, and each cursor that outlasts it. */
  private int referenceCount = 1;

  /** Why the transaction has no snapshot any longer, or null. */
  private @Nullable String expiryReason;

  TransactionSnapshot(PinnedSnapshots pins) {
    this.pins = pins;
  }

  /** Returns the start time, which is {@code nowMicros} of the first call. */
  synchronized long fixStartMicros(long nowMicros) {
    if (startMicros == 0) {
      startMicros = nowMicros;
    }
    return startMicros;
  }

  /** Returns {@code latest} of the first call. */
  synchronized CatalogSnapshot pinSnapshot(CatalogSnapshot latest) {
    if (expiryReason == null) {
      pin = pin == null ? pins.pinSnapshot(latest) : pin;
      if (pin.getSnapshot() instanceof CatalogSnapshot snapshot) {
        return snapshot;
      }
      releasePin(
          "was dropped, because outdated snapshots exceeded their memory: limit_bytes="
              + pins.getLimitBytes());
    }
    throw new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "the snapshot of this REPEATABLE READ transaction " + expiryReason);
  }

  void expireSnapshot() {
    releasePin("is older than " + Durations.formatDuration(MAX_PIN_DURATION));
  }

  /** Keeps the snapshot until one more {@link #releaseSnapshot}. */
  synchronized void retainSnapshot() {
    referenceCount++;
  }

  synchronized void releaseSnapshot() {
    if (--referenceCount == 0) {
      releasePin("has been released");
    }
  }

  private synchronized void releasePin(String reason) {
    expiryReason = reason;
    if (pin != null) {
      pins.releasePin(pin);
      pin = null;
    }
  }
}
