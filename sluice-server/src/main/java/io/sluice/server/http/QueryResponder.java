package io.sluice.server.http;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.Statement.QueryText;
import org.jspecify.annotations.Nullable;

/** Streams one result under backpressure. A subclass frames it. */
abstract sealed class QueryResponder permits JsonResponder, CsvResponder, FileResponder {
  final ResultStream stream;
  final Response response;
  private final @Nullable QueryText source;
  private final RequestContext context;

  QueryResponder(
      ResultStream stream, Response response, @Nullable QueryText source, RequestContext context) {
    this.stream = stream;
    this.response = response;
    this.source = source;
    this.context = context;
  }

  /** Creates a responder; error positions are converted through {@code source}. */
  static QueryResponder create(
      ResultStream stream, Response response, @Nullable QueryText source, RequestContext context) {
    return switch (response.getFormat().protocol()) {
      case JSON -> new JsonResponder(stream, response, source, context);
      case POSTGRES -> new CsvResponder(stream, response, source, context);
      case ARROW, ARROW_FILE, PARQUET -> new FileResponder(stream, response, source, context);
    };
  }

  /**
   * Makes the schema leave on its own, if the format allows, so that the client learns the id of a
   * long query.
   */
  void sendSchemaEarly() {}

  /** Sends a byte without meaning, if the format has one, which reveals a closed connection. */
  void sendWhitespace() {}

  /** Appends {@code chunk}, and releases it. */
  abstract void appendChunk(ByteBuf chunk);

  /** Appends the next piece of the end, and returns whether it was the last. */
  abstract boolean appendEnd(@Nullable String warning);

  /** Appends what should leave while there are no rows. */
  void appendProgress() {}

  void cancelQuery(QueryException reason) {
    stream.cancelQuery(reason);
  }

  /** Sends what is available, and returns whether the response is finished. */
  boolean sendAvailable() {
    try {
      return sendChunks();
    } catch (QueryException e) {
      response.sendQueryError(source == null ? e : source.relocateError(e));
      return true;
    }
  }

  private boolean sendChunks() {
    while (response.getSocket().checkCapacity()) {
      ResultStream.Rows chunk = stream.pollChunk();
      if (chunk != null) {
        appendChunk(chunk.bytes());
      } else if (stream.isComplete()) {
        if (appendEnd(context.getWarning())) {
          response.finishStream();
          return true;
        }
      } else {
        appendProgress();
        response.getSocket().flushOutput();
        return false;
      }
    }
    stream.startReadTimer(response.getSocket()::getWrittenBytes);
    return false;
  }
}
