package io.sluice.bench.history;

import io.sluice.bench.result.QueryResult;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request and what its client received: a result with an end marker, or an error.
 *
 * @param host the address of the client's coordinator
 * @param startNanos when the request was due, which in an open loop may precede its sending
 * @param rowNanos some times at which rows arrived
 */
public record HistoryEntry(
    long requestId,
    RequestClass requestClass,
    Reference reference,
    String host,
    long startNanos,
    long endNanos,
    List<Long> rowNanos,
    @Nullable QueryResult result,
    @Nullable SQLException error) {
  long getElapsedNanos() {
    return endNanos - startNanos;
  }

  /** Returns the entry as a line of tab-separated values, with times in microseconds. */
  public String formatLine(long originNanos) {
    String outcome =
        result != null
            ? "%d\t%016x".formatted(result.rowCount(), result.checksum())
            : "error\t%s\t%s"
                .formatted(
                    Objects.requireNonNull(error).getSQLState(),
                    String.valueOf(error.getMessage()).replace('\n', ' '));
    return "%d\t%d\t%d\t%s\t%s\t%s\t%s"
        .formatted(
            requestId,
            (startNanos - originNanos) / 1000,
            getElapsedNanos() / 1000,
            requestClass,
            host,
            reference.name(),
            outcome);
  }
}
