package io.sluice.server.postgres;

import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.Durations;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The start time and, under REPEATABLE READ, the files of one transaction. Thread-safe. */
final class TransactionSnapshot {
  /** Bounds the age of a result, and the memory that idle transactions retain. */
  static final Duration MAX_PIN_DURATION = Duration.ofMinutes(10);

  private long startMicros;
  private @Nullable CatalogMetadata pinnedSnapshot;
  private boolean isExpired;

  /** Returns the start time, which is {@code nowMicros} of the first call. */
  synchronized long fixStartMicros(long nowMicros) {
    if (startMicros == 0) {
      startMicros = nowMicros;
    }
    return startMicros;
  }

  /** Returns {@code latest} of the first call. */
  synchronized CatalogMetadata pinSnapshot(CatalogMetadata latest) {
    if (isExpired) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "the snapshot of this REPEATABLE READ transaction is older than "
              + Durations.formatDuration(MAX_PIN_DURATION));
    }
    if (pinnedSnapshot == null) {
      pinnedSnapshot = latest;
    }
    return pinnedSnapshot;
  }

  synchronized void expireSnapshot() {
    isExpired = true;
    pinnedSnapshot = null;
  }
}
