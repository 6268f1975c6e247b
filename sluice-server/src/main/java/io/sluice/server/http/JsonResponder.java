package io.sluice.server.http;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.Statement.QueryText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams one result as JSON Lines. */
final class JsonResponder extends QueryResponder {
  private long sequence;
  private boolean isSchemaSent;
  private boolean sendsSchemaEarly;

  JsonResponder(
      ResultStream stream, Response response, @Nullable QueryText source, RequestContext context) {
    super(stream, response, source, context);
  }

  @Override
  void sendSchemaEarly() {
    sendsSchemaEarly = true;
    stream.awaitSchema();
  }

  /** Sends a space, which JSON permits at the start of the next line, unless a write is pending. */
  @Override
  void sendWhitespace() {
    if (response.getSocket().checkCapacity()) {
      response.appendLines(output -> output.writeByte(' '));
      response.getSocket().flushOutput();
    }
  }

  @Override
  void appendChunk(ByteBuf chunk) {
    appendSchema();
    response.appendRows(JsonLines.formatBatchPrefix(sequence++), chunk, JsonLines.BATCH_SUFFIX);
  }

  @Override
  boolean appendEnd(@Nullable String warning) {
    appendSchema();
    response.appendLines(output ->
        JsonLines.writeEnd(output, stream.getRowCount(), stream.formatChecksum(), warning));
    return true;
  }

  @Override
  void appendProgress() {
    if (sendsSchemaEarly) {
      appendSchema();
    }
  }

  private void appendSchema() {
    List<Column> columns = isSchemaSent ? null : stream.getColumns();
    if (columns != null) {
      isSchemaSent = true;
      response.appendLines(output -> JsonLines.writeSchema(output, stream.getQueryId(), columns));
    }
  }
}
