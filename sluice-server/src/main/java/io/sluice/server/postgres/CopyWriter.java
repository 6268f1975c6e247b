package io.sluice.server.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.CopyOptions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Converts one result's DataRow messages to the messages of {@code COPY TO STDOUT}. */
final class CopyWriter implements CopyOutput {
  /** The signature, the flags and the length of the header extension. */
  private static final byte[] BINARY_HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

  private static final int MAX_CONVERTED_BYTES = Integer.MAX_VALUE - 8;
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\u000b";
  private static final String CONTROL_ESCAPES = "bfnrtv";
  private static final byte[] END_OF_DATA = {'\\', '.'};

  private final MessageWriter writer;
  private final CopyOptions options;
  private final ResultStream stream;
  private final boolean isBinary;
  private final boolean isCsv;
  private final byte[] nullBytes;

  /** By unsigned byte: whether the text format escapes it, or CSV quotes a value that has it. */
  private final boolean[] isSpecial = new boolean[256];

  private final BitSet quotedColumns = new BitSet();
  private int columnCount;
  private boolean isBinaryHeaderPending;

  CopyWriter(MessageWriter writer, CopyOptions options, ResultStream stream) {
    this.writer = writer;
    this.stream = stream;
    this.options = options;
    this.isBinary = options.format() == CopyOptions.Format.BINARY;
    this.isCsv = options.format() == CopyOptions.Format.CSV;
    this.nullBytes = options.nullText().getBytes(UTF_8);
    this.isBinaryHeaderPending = isBinary;
    String special =
        options.delimiter() + (isCsv ? "\r\n" + options.quote() : "\\" + CONTROL_CHARACTERS);
    special.chars().forEach(character -> isSpecial[character] = true);
  }

  /** Writes CopyOutResponse, and the header line if there is one. */
  @Override
  public void beginCopy(List<Column> columns) {
    columnCount = columns.size();
    resolveQuotedColumns(columns.stream().map(Column::name).toList());
    writer.writeCopyOutResponse(columnCount, isBinary);
    if (options.hasHeader()) {
      ByteBuf output = writer.socket().getBuffer();
      int start = beginData(output);
      for (int column = 0; column < columnCount; column++) {
        byte[] name = columns.get(column).name().getBytes(UTF_8);
        writeDelimiter(output, column);
        writeField(output, name, 0, name.length, false);
      }
      output.writeByte('\n');
      writer.endMessage(start);
    }
  }

  /**
   * Returns one CopyData for each of the {@code rowCount} DataRows in {@code input}, reserved by
   * {@code stream}.
   */
  @Override
  public ByteBuf convertRows(ByteBuf input, int rowCount) {
    // An escape doubles a byte. A field's length, which is dropped, pays for quotes and a
    // delimiter.
    long maxBytes =
        isBinary
            ? (long) input.readableBytes() + BINARY_HEADER.length
            : 2L * input.readableBytes() + (long) rowCount * columnCount * nullBytes.length;
    if (maxBytes > MAX_CONVERTED_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "rows of a COPY need up to byte_count=%d, above the limit of %d"
              .formatted(maxBytes, MAX_CONVERTED_BYTES));
    }
    byte[] data = input.array();
    ByteBuffer rows = ByteBuffer.wrap(data, input.arrayOffset(), input.readableBytes());
    ByteBuf output = stream.allocateBuffer((int) maxBytes);
    while (rows.hasRemaining()) {
      int bodyOffset = rows.position() + 1 + Integer.BYTES;
      int bodyLength = rows.getInt(rows.position() + 1) - Integer.BYTES;
      int start = beginData(output);
      if (isBinary) {
        output.writeBytes(data, bodyOffset, bodyLength);
      } else {
        writeLine(output, rows.position(bodyOffset + Short.BYTES), data);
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

  private void resolveQuotedColumns(List<String> columnNames) {
    if (options.quotedColumns() == null) {
      quotedColumns.set(0, columnCount);
      return;
    }
    for (String name : options.quotedColumns()) {
      int index = columnNames.indexOf(name);
      if (index < 0) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN, "FORCE_QUOTE column \"" + name + "\" does not exist");
      }
      quotedColumns.set(index);
    }
  }

  private void writeLine(ByteBuf output, ByteBuffer fields, byte[] data) {
    for (int column = 0; column < columnCount; column++) {
      writeDelimiter(output, column);
      int length = fields.getInt();
      if (length < 0) {
        output.writeBytes(nullBytes);
      } else {
        int start = fields.position();
        writeField(output, data, start, start + length, quotedColumns.get(column));
        fields.position(start + length);
      }
    }
    output.writeByte('\n');
  }

  private void writeDelimiter(ByteBuf output, int column) {
    if (column > 0) {
      output.writeByte(options.delimiter());
    }
  }

  private void writeField(ByteBuf output, byte[] data, int start, int end, boolean isQuoted) {
    int index = start;
    while (index < end && !isSpecial[data[index] & 0xFF]) {
      index++;
    }
    if (isCsv && (index < end || isQuoted || isAmbiguous(data, start, end))) {
      writeQuoted(output, data, start, end);
      return;
    }
    output.writeBytes(data, start, index - start);
    for (; index < end; index++) {
      int character = data[index] & 0xFF;
      if (isSpecial[character]) {
        int controlIndex = CONTROL_CHARACTERS.indexOf(character);
        character = controlIndex < 0 ? character : CONTROL_ESCAPES.charAt(controlIndex);
        output.writeByte('\\');
      }
      output.writeByte(character);
    }
  }

  /** Returns whether a CSV reader would take the unquoted value for NULL or the end of the data. */
  private boolean isAmbiguous(byte[] data, int start, int end) {
    return Arrays.equals(data, start, end, nullBytes, 0, nullBytes.length)
        || (columnCount == 1
            && Arrays.equals(data, start, end, END_OF_DATA, 0, END_OF_DATA.length));
  }

  private void writeQuoted(ByteBuf output, byte[] data, int start, int end) {
    output.writeByte(options.quote());
    for (int index = start; index < end; index++) {
      if (data[index] == options.quote() || data[index] == options.escape()) {
        output.writeByte(options.escape());
      }
      output.writeByte(data[index]);
    }
    output.writeByte(options.quote());
  }
}
