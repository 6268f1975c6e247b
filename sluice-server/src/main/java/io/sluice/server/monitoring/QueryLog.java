package io.sluice.server.monitoring;

import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each query's outcome and usage if the query log is on, and internal errors always. */
public final class QueryLog {
  static final String LOGGER_NAME = "query";

  private static final Logger QUERY_LOGGER = LoggerFactory.getLogger(LOGGER_NAME);
  private static final Logger NODE_LOGGER = LoggerFactory.getLogger(QueryLog.class);
  private static final int MAX_SQL_LENGTH = 2000;

  private final boolean isEnabled;

  /** The actions that write the lines of ended queries whose usage is not final. */
  private final Set<Runnable> pendingWrites = ConcurrentHashMap.newKeySet();

  private volatile boolean defersWrites = true;

  public QueryLog(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  /** Writes the query's line once its usage is final, which may be after its result has left. */
  public void recordQuery(QueryHandle handle, long rowCount, @Nullable QueryException error) {
    if (error != null && error.getSqlState() == SqlState.INTERNAL_ERROR) {
      NODE_LOGGER
          .atError()
          .addKeyValue("query_id", handle.getQueryId())
          .setCause(error)
          .log("query failed");
    }
    if (isEnabled) {
      Runnable write = () -> writeLine(handle.takeSnapshot(), rowCount, error);
      pendingWrites.add(write);
      if (defersWrites) {
        var _ = handle.awaitFinalUsage().thenRun(() -> runPendingWrite(write));
      } else {
        runPendingWrite(write);
      }
    }
  }

  /** Writes all pending and later lines at once, with the usage that has been reported so far. */
  public void stopDeferringWrites() {
    defersWrites = false;
    pendingWrites.forEach(this::runPendingWrite);
  }

  private void runPendingWrite(Runnable write) {
    if (pendingWrites.remove(write)) {
      write.run();
    }
  }

  /** Records a statement that failed before it could start. */
  public void recordRefusal(QuerySnapshot query, QueryException error) {
    if (isEnabled) {
      writeLine(query, 0, error);
    }
  }

  private static void writeLine(
      QuerySnapshot query, long rowCount, @Nullable QueryException error) {
    QUERY_LOGGER
        .atInfo()
        .addKeyValue("query_id", query.queryId())
        .addKeyValue("user", query.user())
        .addKeyValue("tenant", query.tenant())
        .addKeyValue("sqlstate", error == null ? "00000" : error.getSqlState().getCode())
        .addKeyValue("attempt_count", query.attemptCount())
        .addKeyValue("queued_millis", query.queuedMillis())
        .addKeyValue("cpu_millis", query.cpuMillis())
        .addKeyValue("elapsed_millis", query.elapsedMillis())
        .addKeyValue("wait_millis", query.waitMillis())
        .addKeyValue("slowest_worker_id", query.slowestWorkerId())
        .addKeyValue("slowest_worker_millis", query.slowestWorkerMillis())
        .addKeyValue("application_name", query.applicationName())
        .addKeyValue("traceparent", query.traceparent())
        .addKeyValue("scanned_row_count", query.scannedRowCount())
        .addKeyValue("row_count", rowCount)
        .addKeyValue("sql", QuerySnapshot.truncateText(query.sql(), MAX_SQL_LENGTH))
        .log(error == null ? "query finished" : QuerySnapshot.truncateText(error.getMessage()));
  }
}
