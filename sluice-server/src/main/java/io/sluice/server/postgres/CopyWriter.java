package io.sluice.server.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.server.session.DelimitedText;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.CopyOptions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts one result's DataRow messages to the messages of {@code COPY TO STDOUT}. */
final class CopyWriter implements CopyOutput {
  /** The signature, the flags and the length of the header extension. */
  private static final byte[] BINARY_HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

  private final MessageWriter writer;
  private final CopyOptions options;
  private final ResultStream stream;
  private final boolean isBinary;
  private @Nullable DelimitedText text;
  private int columnCount;
  private boolean isBinaryHeaderPending;

  CopyWriter(MessageWriter writer, CopyOptions options, ResultStream stream) {
    this.writer = writer;
    this.stream = stream;
    this.options = options;
    this.isBinary = options.format() == CopyOptions.Format.BINARY;
    this.isBinaryHeaderPending = isBinary;
  }

  /** Writes CopyOutResponse, and the header line if there is one. */
  @Override
  public void beginCopy(List<Column> columns) {
    columnCount = columns.size();
    text = new DelimitedText(options, columns);
    writer.writeCopyResponse(MessageWriter.COPY_OUT_RESPONSE, columnCount, isBinary);
    if (options.hasHeader()) {
      ByteBuf output = writer.socket().getBuffer();
      int start = beginData(output);
      text.writeHeader(output);
      writer.endMessage(start);
    }
  }

  /**
   * Returns one CopyData for each of the {@code rowCount} DataRows in {@code input}, reserved by
   * {@code stream}.
   */
  @Override
  public ByteBuf convertRows(ByteBuf input, int rowCount) {
    int maxBytes =
        isBinary
            ? input.readableBytes() + BINARY_HEADER.length
            : DelimitedText.computeMaxBytes(
                input, (long) rowCount * columnCount * options.nullText().getBytes(UTF_8).length);
    byte[] data = input.array();
    ByteBuffer rows = ByteBuffer.wrap(data, input.arrayOffset(), input.readableBytes());
    ByteBuf output = stream.allocateBuffer(maxBytes);
    while (rows.hasRemaining()) {
      int bodyOffset = rows.position() + 1 + Integer.BYTES;
      int bodyLength = rows.getInt(rows.position() + 1) - Integer.BYTES;
      int start = beginData(output);
      if (isBinary) {
        output.writeBytes(data, bodyOffset, bodyLength);
      } else {
        Objects.requireNonNull(text).writeRow(output, rows, data);
      }
      output.setInt(start, output.writerIndex() - start);
      rows.position(bodyOffset + bodyLength);
    }
    return output;
  }

  /** Writes the binary format's trailer, and CopyDone. */
  @Override
  public boolean endCopy() {
    if (isBinary) {
      int start = beginData(writer.socket().getBuffer());
      writer.socket().getBuffer().writeShort(-1);
      writer.endMessage(start);
    }
    writer.writeEmptyMessage('c');
    return true;
  }

  /** As in PostgreSQL, the binary header shares the first row's message. ADBC depends on that. */
  private int beginData(ByteBuf output) {
    int start = output.writeByte('d').writeInt(0).writerIndex() - Integer.BYTES;
    if (isBinaryHeaderPending) {
      isBinaryHeaderPending = false;
      output.writeBytes(BINARY_HEADER);
    }
    return start;
  }
}
