package io.sluice.ingest;

import io.sluice.ingest.row.RowFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * All of a batch but its content. The caller has checked the writer's right to ingest.
 *
 * @param tenant the only tenant whose rows may be written, or null for all
 * @param zone the zone of a {@code timestamptz} without an offset
 */
public record AppendRequest(
    String table,
    RowFormat format,
    boolean isGzipped,
    @Nullable String idempotencyKey,
    @Nullable String tenant,
    ZoneId zone) {
  private static final int MAX_KEY_LENGTH = 255;

  public AppendRequest {
    if (idempotencyKey != null
        && (idempotencyKey.isEmpty() || idempotencyKey.length() > MAX_KEY_LENGTH)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the idempotency key has character_count=%d; expected 1 to %d"
              .formatted(idempotencyKey.length(), MAX_KEY_LENGTH));
    }
  }
}
