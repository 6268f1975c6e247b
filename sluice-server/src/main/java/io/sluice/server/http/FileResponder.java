package io.sluice.server.http;

import io.netty.buffer.ByteBuf;
import io.sluice.server.session.FileFramer;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.Statement.QueryText;
import org.jspecify.annotations.Nullable;

/**
 * Streams one result as an Arrow or Parquet file. The response begins with the first rows, so that
 * an earlier failure gets its own status and message.
 */
final class FileResponder extends QueryResponder {
  private @Nullable FileFramer framer;

  FileResponder(
      ResultStream stream, Response response, @Nullable QueryText source, RequestContext context) {
    super(stream, response, source, context);
    response.setQueryId(stream.getQueryId());
  }

  @Override
  void appendChunk(ByteBuf chunk) {
    try {
      response.appendRows("", openFramer().frameChunk(chunk), "");
    } finally {
      chunk.release();
    }
  }

  @Override
  boolean appendEnd(@Nullable String warning) {
    response.appendRows("", openFramer().frameEnd(warning), "");
    return openFramer().isFinished();
  }

  private FileFramer openFramer() {
    if (framer == null) {
      framer = new FileFramer(stream, response.getFormat());
    }
    return framer;
  }
}
