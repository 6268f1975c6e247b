package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.execution.result.ResultFormat;
import io.sluice.server.session.FileFramer;
import io.sluice.server.session.ResultStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends an Arrow or Parquet file, with one CopyData for each piece. */
final class FileCopyWriter implements CopyOutput {
  private final MessageWriter writer;
  private final ResultStream stream;
  private final ResultFormat format;
  private final PortalContext context;
  private @Nullable FileFramer framer;

  FileCopyWriter(
      MessageWriter writer, ResultStream stream, ResultFormat format, PortalContext context) {
    this.context = context;
    this.writer = writer;
    this.stream = stream;
    this.format = format;
  }

  @Override
  public void beginCopy(List<Column> columns) {
    framer = new FileFramer(stream, format);
    writer.writeCopyResponse(MessageWriter.COPY_OUT_RESPONSE, columns.size(), true);
  }

  @Override
  public ByteBuf convertRows(ByteBuf input, int rowCount) {
    return wrapPiece(Objects.requireNonNull(framer).frameChunk(input));
  }

  @Override
  public boolean endCopy() {
    writer
        .socket()
        .appendRetained(wrapPiece(Objects.requireNonNull(framer).frameEnd(context.getWarning())));
    if (framer.isFinished()) {
      writer.writeEmptyMessage('c');
    }
    return framer.isFinished();
  }

  private static ByteBuf wrapPiece(ByteBuf piece) {
    ByteBuf prefix =
        Unpooled.buffer(1 + Integer.BYTES)
            .writeByte('d')
            .writeInt(Integer.BYTES + piece.readableBytes());
    return Unpooled.wrappedBuffer(prefix, piece);
  }
}
