package io.sluice.bench.load;

import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.workload.Request;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The result of a request, with the {@link System#nanoTime} of its send and its completion. */
public record Answer(Request request, QueryResult result, long sendNanos, long finishNanos) {
  /** Describes how the result differs from that of {@code oracle}, or returns null. */
  public @Nullable String findDifference(Oracle oracle) throws SQLException {
    return oracle
        .computeExpected(request.renderSql(), result.encodedRows() == null ? 0 : Integer.MAX_VALUE)
        .findDifference(result);
  }

  Answer replaceRows(byte @Nullable [] rows) {
    return new Answer(request, result.replaceRows(rows), sendNanos, finishNanos);
  }
}
