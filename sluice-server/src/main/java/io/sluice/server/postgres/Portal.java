package io.sluice.server.postgres;

import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.ParameterValue;
import io.sluice.server.session.RequestSizes;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.session.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with bound parameters, or a cursor. Its query starts at the first fetch. */
final class Portal {
  private final PreparedStatement prepared;
  private final List<ParameterValue> parameters;
  private final ResultFormat format;
  private final PortalContext context;
  private @Nullable RowSender rows;
  private volatile boolean isHoldable;
  private boolean outlastsTransaction;

  /** The rows that a FETCH statement has yet to take from its cursor, or -1 before it starts. */
  private long remainingFetchCount = -1;

  /** Creates a portal whose query runs with {@code context}, whatever the session sets later. */
  Portal(
      PreparedStatement prepared,
      List<ParameterValue> parameters,
      ResultFormat format,
      PortalContext context) {
    this.prepared = prepared;
    this.parameters = parameters;
    this.format = format;
    this.context = context;
  }

  StatementContext.OpenCursor describeCursor(String name) {
    return new StatementContext.OpenCursor(
        name, QuerySnapshot.truncateText(prepared.sql()), isHoldable);
  }

  PreparedStatement getPrepared() {
    return prepared;
  }

  @Nullable Statement getStatement() {
    return prepared.statement();
  }

  List<ParameterValue> getParameters() {
    return parameters;
  }

  ResultFormat getFormat() {
    return format;
  }

  PortalContext getContext() {
    return context;
  }

  /** Returns the portal's result, or null if it has not started. */
  @Nullable RowSender getRows() {
    return rows;
  }

  void setRows(RowSender rows) {
    this.rows = rows;
  }

  long getRemainingFetchCount() {
    return remainingFetchCount;
  }

  void setRemainingFetchCount(long remainingFetchCount) {
    this.remainingFetchCount = remainingFetchCount;
  }

  /** Makes the portal outlast its transaction, if that commits. */
  void markHoldable() {
    isHoldable = true;
  }

  /** Notes the end of a transaction, and returns whether the portal stays open. */
  boolean endTransaction(boolean isCommit) {
    if (isHoldable && isCommit && !outlastsTransaction) {
      outlastsTransaction = true;
      context.getSnapshot().retainSnapshot();
    }
    return outlastsTransaction;
  }

  /** Returns the size without that of the prepared statement. */
  long estimateRetainedBytes() {
    return context.estimateRetainedBytes() + RequestSizes.estimateValueBytes(parameters);
  }

  void closePortal() {
    if (outlastsTransaction) {
      outlastsTransaction = false;
      context.getSnapshot().releaseSnapshot();
    }
    if (rows != null && !rows.getStream().isClosed()) {
      cancelQuery(
          new QueryException(
              SqlState.QUERY_CANCELED, "canceling statement because its portal was closed"));
    }
    if (rows != null) {
      rows.releaseChunk();
    }
  }

  /** Stops the portal's query, if it runs. */
  void cancelQuery(QueryException reason) {
    if (rows != null) {
      rows.getStream().cancelQuery(reason);
    }
  }
}
