package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.protocol.Signal;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.session.BackendSignal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The process ids of one {@code pg_cancel_backend} or {@code pg_terminate_backend} statement. */
final class SignalTargets {
  /** The format of the chunks that {@link #addRows} reads. */
  static final ResultFormat ROW_FORMAT = ResultFormat.JSON;

  private static final int MAX_TARGET_COUNT = 1000;

  private final BackendSignal signal;
  private final List<Value> processIds = new ArrayList<>();

  SignalTargets(BackendSignal signal) {
    this.signal = signal;
    if (signal.processId() != null) {
      processIds.add(signal.processId());
    }
  }

  void addRows(ResultChunk chunk) {
    if (processIds.size() + chunk.rowCount() > MAX_TARGET_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statement signals more process ids than max_count=" + MAX_TARGET_COUNT);
    }
    new String(chunk.data(), 0, chunk.length(), StandardCharsets.US_ASCII)
        .replace(',', '\n')
        .lines()
        .map(row -> row.substring(1, row.length() - 1))
        .forEach(text ->
            processIds.add(
                text.equals("null") ? Values.NULL : Value.fromLong(Long.parseLong(text))));
  }

  /** Sends the signals, and returns the value of each row of the result. */
  CompletableFuture<List<Value>> sendSignals(SignalRouter router, AccessScope requester) {
    Signal.Kind kind =
        signal.terminate() ? Signal.Kind.TERMINATE_BACKEND : Signal.Kind.CANCEL_BACKEND;
    List<CompletableFuture<Value>> outcomes =
        processIds.stream()
            .map(processId ->
                processId.isNull()
                    ? CompletableFuture.completedFuture(processId)
                    : router
                        .routeSignal(new Signal(kind, processId.toLong(), requester, null))
                        .<Value>thenApply(Value::fromBoolean))
            .toList();
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            outcomes.stream()
                .map(CompletableFuture::resultNow)
                .filter(outcome -> !signal.omitsMissing() || outcome.equals(Values.TRUE))
                .toList());
  }
}
