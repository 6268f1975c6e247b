package io.sluice.server.http;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.session.DelimitedText;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.CopyOptions;
import io.sluice.sql.ast.Statement.QueryText;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Streams one result of DataRow messages as {@code COPY ... CSV HEADER} would. Like a file, the
 * response begins with the first rows.
 */
final class CsvResponder extends QueryResponder {
  private static final CopyOptions OPTIONS =
      new CopyOptions(CopyOptions.Format.CSV, true, ',', "", '"', '"', List.of());

  private final RequestContext context;
  private @Nullable DelimitedText text;

  CsvResponder(
      ResultStream stream, Response response, @Nullable QueryText source, RequestContext context) {
    super(stream, response, source, context);
    this.context = context;
    response.setQueryId(stream.getQueryId());
  }

  @Override
  void appendChunk(ByteBuf chunk) {
    try {
      ByteBuf output = stream.allocateBuffer(DelimitedText.computeMaxBytes(chunk, 0));
      DelimitedText lines = beginText();
      ByteBuffer rows = ByteBuffer.wrap(chunk.array(), chunk.arrayOffset(), chunk.readableBytes());
      while (rows.hasRemaining()) {
        lines.writeRow(output, rows, chunk.array());
      }
      response.appendRows("", output, "");
    } catch (QueryException e) {
      stream.cancelQuery(e);
      throw e;
    } finally {
      chunk.release();
    }
  }

  @Override
  boolean appendEnd(@Nullable String warning) {
    beginText();
    return true;
  }

  private DelimitedText beginText() {
    if (text == null) {
      text = new DelimitedText(OPTIONS, Objects.requireNonNull(stream.getColumns()));
      response.setWarning(context.getWarning());
      response.appendLines(text::writeHeader);
    }
    return text;
  }
}
