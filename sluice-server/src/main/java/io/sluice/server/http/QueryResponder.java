package io.sluice.server.http;

import io.netty.buffer.ByteBufUtil;
import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.Statement.QueryText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams one result as JSON Lines. */
final class QueryResponder {
  private final ResultStream stream;
  private final Response response;
  private final @Nullable QueryText source;
  private final RequestContext context;
  private long sequence;
  private boolean isSchemaSent;
  private boolean sendsSchemaEarly;

  /** Creates a responder; error positions are converted through {@code source}. */
  QueryResponder(
      ResultStream stream, Response response, @Nullable QueryText source, RequestContext context) {
    this.stream = stream;
    this.response = response;
    this.source = source;
    this.context = context;
  }

  /** Ends {@code response} with the failure of its statement, which is not an HTTP error. */
  static void sendQueryError(Response response, QueryException error) {
    response.appendLines(output -> ByteBufUtil.writeUtf8(output, JsonLines.formatError(error)));
    response.finishStream();
  }

  /** Makes the schema leave on its own, so that the client learns the id of a long query. */
  void sendSchemaEarly() {
    sendsSchemaEarly = true;
    stream.awaitSchema();
  }

  /** Sends a space, which JSON permits at the start of the next line, unless a write is pending. */
  void sendWhitespace() {
    if (response.getSocket().checkCapacity()) {
      response.appendLines(output -> output.writeByte(' '));
      response.getSocket().flushOutput();
    }
  }

  void cancelQuery(QueryException reason) {
    stream.cancelQuery(reason);
  }

  /** Sends what is available, and returns whether the response is finished. */
  boolean sendLines() {
    try {
      return sendChunks();
    } catch (QueryException e) {
      sendQueryError(response, source == null ? e : source.relocateError(e));
      return true;
    }
  }

  private boolean sendChunks() {
    while (response.getSocket().checkCapacity()) {
      ResultStream.Rows chunk = stream.pollChunk();
      if (chunk != null) {
        appendSchema();
        response.appendRows(
            JsonLines.formatBatchPrefix(sequence++), chunk.bytes(), JsonLines.BATCH_SUFFIX);
      } else if (stream.isComplete()) {
        appendSchema();
        response.appendLines(output ->
            JsonLines.writeEnd(
                output, stream.getRowCount(), stream.formatChecksum(), context.getWarning()));
        response.finishStream();
        return true;
      } else {
        if (sendsSchemaEarly) {
          appendSchema();
        }
        response.getSocket().flushOutput();
        return false;
      }
    }
    stream.startReadTimer(response.getSocket()::getWrittenBytes);
    return false;
  }

  private void appendSchema() {
    List<Column> columns = isSchemaSent ? null : stream.getColumns();
    if (columns != null) {
      isSchemaSent = true;
      response.appendLines(output -> JsonLines.writeSchema(output, stream.getQueryId(), columns));
    }
  }
}
