package io.sluice.server.postgres;

import io.sluice.cluster.api.SessionState;
import io.sluice.ingest.AppendRequest;
import io.sluice.ingest.BatchBuffer;
import io.sluice.ingest.row.RowFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.IngestGateway;
import io.sluice.server.session.Setting;
import io.sluice.sql.ast.CopyOptions;
import io.sluice.sql.ast.Statement;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Receives the data of {@code COPY ... FROM STDIN}, and commits it as one batch. */
final class CopyInOperation implements Operation {
  private final Session session;
  private final IngestGateway gateway;
  private final AppendRequest request;

  /** The data until it is complete. */
  private @Nullable BatchBuffer buffer;

  private Operation step;
  private boolean isCommitting;

  /** Checks the statement, and starts to look its table up. */
  CopyInOperation(Session session, Statement.CopyIn copy) {
    this.session = session;
    this.gateway =
        IngestGateway.requireAccess(
            session.server.ingest(), session.transaction.getSettings().getUser());
    if (session.transaction.getStatus() != Transaction.Status.IDLE) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "COPY FROM commits by itself, so it cannot run inside a transaction block; use autocommit");
    } else if (isReadOnly(Setting.TRANSACTION_READ_ONLY)
        || isReadOnly("default_" + Setting.TRANSACTION_READ_ONLY)) {
      throw new QueryException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute COPY FROM in a read-only transaction");
    }
    SessionState state = session.getSessionState();
    this.request =
        new AppendRequest(
            gateway.resolveTable(state, copy.tableName()),
            chooseFormat(copy),
            false,
            copy.idempotencyKey(),
            state.tenant(),
            state.timeZone());
    this.step =
        session.awaitValue(
            gateway.getService().countColumns(request.table(), request.tenant()),
            columnCount -> {
              session.writer.writeCopyResponse(
                  MessageWriter.COPY_IN_RESPONSE,
                  copy.columnNames().isEmpty() ? columnCount : copy.columnNames().size(),
                  !copy.options().format().isTextual());
              session.writer.socket().flushOutput();
              BatchBuffer created =
                  gateway.createBuffer(session.transaction.getSettings().getUser());
              buffer = created;
              return () -> receiveData(created);
            });
  }

  @Override
  public boolean advance() {
    return step.advance();
  }

  /**
   * Drops the data after a failure, a cancel request or a disconnection. Returns false if the
   * commit has begun, which nothing can take back.
   */
  boolean tryAbandon() {
    if (buffer != null) {
      buffer.close();
      buffer = null;
    }
    return !isCommitting;
  }

  private boolean isReadOnly(String setting) {
    return session.transaction.getSettings().getValue(setting).equals("on");
  }

  private boolean receiveData(BatchBuffer data) {
    for (PostgresConnection.Message message = session.connection.pollCopyMessage();
        message != null;
        message = session.connection.pollCopyMessage()) {
      switch (message.type()) {
        case 'd' -> data.appendBytes(ByteBuffer.wrap(message.body().readRemainingBytes()));
        case 'c' -> {
          step = commitData(data);
          return step.advance();
        }
        case 'f' ->
            throw new QueryException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.body().readString());
        case 'H', 'S' -> {
          // Clients of the extended protocol send these before they know of the COPY.
        }
        default ->
            throw MessageBody.createProtocolError(
                "unexpected message type %d during COPY from stdin"
                    .formatted((int) message.type()));
      }
    }
    return false;
  }

  /** The session's next query sees the rows. */
  private Operation commitData(BatchBuffer data) {
    session.checkRunnable(null);
    buffer = null;
    isCommitting = true;
    return Operation.awaitValue(
        gateway
            .getService()
            .appendBatch(request, data)
            .thenCompose(result -> gateway.awaitVisibility(request.table()).thenApply(_ -> result)),
        session.connection::scheduleWakeUp,
        result -> {
          session.setCopyIn(null);
          session.writer.writeCommandComplete(
              "COPY " + (result.isDuplicate() ? 0 : result.rowCount()));
          return COMPLETED;
        });
  }

  private static RowFormat chooseFormat(Statement.CopyIn copy) {
    CopyOptions options = copy.options();
    if (!options.format().isTextual() && !copy.columnNames().isEmpty()) {
      throw QueryException.createUnsupported("a column list in COPY FROM of " + options.format());
    } else if (options.escape() != options.quote()) {
      throw QueryException.createUnsupported("an ESCAPE other than the QUOTE in COPY FROM");
    }
    return switch (options.format()) {
      case TEXT, CSV ->
          new RowFormat.Copy(
              options.format() == CopyOptions.Format.CSV,
              copy.columnNames(),
              options.hasHeader(),
              options.delimiter(),
              options.quote(),
              options.nullText());
      case ARROW, ARROW_FILE -> new RowFormat.Arrow();
      case PARQUET -> new RowFormat.Parquet();
      case BINARY -> throw QueryException.createUnsupported("COPY FROM in format BINARY");
    };
  }
}
