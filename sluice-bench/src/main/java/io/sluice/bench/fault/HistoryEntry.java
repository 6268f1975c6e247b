package io.sluice.bench.fault;

import io.sluice.bench.result.QueryResult;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request and what its client received: a result with an end marker, or an error.
 *
 * @param startNanos the time since the start of the run
 */
public record HistoryEntry(
    Reference reference,
    long startNanos,
    long elapsedNanos,
    @Nullable QueryResult result,
    @Nullable SQLException error) {
  private static final Duration FAILURE_DEADLINE = Duration.ofSeconds(30);

  /** A loaded cluster that has lost its caches may run this many times slower than an idle one. */
  private static final int SLOWDOWN_ALLOWANCE = 20;

  /**
   * A request with its result and duration on the idle cluster.
   *
   * @param ordered whether the order of the rows is defined
   */
  public record Reference(
      String name,
      String sql,
      boolean heavy,
      boolean ordered,
      QueryResult result,
      long elapsedNanos) {}

  /** Returns the promise that this entry breaks, or null. An explicit error breaks none. */
  public @Nullable String findViolation() {
    QueryResult expected = reference.result();
    if (result != null
        && (result.rowCount() != expected.rowCount() || result.checksum() != expected.checksum())) {
      return "wrong result: row_count=%d checksum=%016x, expected row_count=%d checksum=%016x"
          .formatted(
              result.rowCount(), result.checksum(), expected.rowCount(), expected.checksum());
    }
    if (result != null
        && reference.ordered()
        && result.orderedDigest() != expected.orderedDigest()) {
      return "wrong order";
    }
    // Clients report a sequence gap, and a missing or wrong end marker, in this class too.
    if (error != null && String.valueOf(error.getSQLState()).startsWith("XX")) {
      return "internal error: " + error.getMessage();
    }
    long limitNanos = FAILURE_DEADLINE.toNanos() + SLOWDOWN_ALLOWANCE * reference.elapsedNanos();
    return elapsedNanos > limitNanos
        ? "hang: elapsed_millis=%d, limit_millis=%d"
            .formatted(elapsedNanos / 1_000_000, limitNanos / 1_000_000)
        : null;
  }

  /** Returns the entry as a line of tab-separated values. */
  public String formatLine() {
    String outcome =
        result != null
            ? "%d\t%016x".formatted(result.rowCount(), result.checksum())
            : "error\t" + Objects.requireNonNull(error).getSQLState();
    return "%d\t%d\t%s\t%s"
        .formatted(startNanos / 1000, elapsedNanos / 1000, reference.name(), outcome);
  }
}
