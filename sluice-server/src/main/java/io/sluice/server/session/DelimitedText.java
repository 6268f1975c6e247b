package io.sluice.server.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.CopyOptions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Converts one result's text DataRow messages to lines of COPY's text or CSV format. */
public final class DelimitedText {
  private static final int MAX_CONVERTED_BYTES = Integer.MAX_VALUE - 8;
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\u000b";
  private static final String CONTROL_ESCAPES = "bfnrtv";
  private static final byte[] END_OF_DATA = {'\\', '.'};

  private final CopyOptions options;
  private final List<String> columnNames;
  private final int columnCount;
  private final boolean isCsv;
  private final byte[] nullBytes;

  /** By unsigned byte: whether the text format escapes it, or CSV quotes a value that has it. */
  private final boolean[] isSpecial = new boolean[256];

  private final BitSet quotedColumns = new BitSet();

  public DelimitedText(CopyOptions options, List<Column> columns) {
    this.options = options;
    this.columnNames = columns.stream().map(Column::name).toList();
    this.columnCount = columns.size();
    this.isCsv = options.format() == CopyOptions.Format.CSV;
    this.nullBytes = options.nullText().getBytes(UTF_8);
    String special =
        options.delimiter() + (isCsv ? "\r\n" + options.quote() : "\\" + CONTROL_CHARACTERS);
    special.chars().forEach(character -> isSpecial[character] = true);
    resolveQuotedColumns();
  }

  /** Returns a bound on the lines of {@code rows}, whose NULLs take up to {@code nullByteCount}. */
  public static int computeMaxBytes(ByteBuf rows, long nullByteCount) {
    // An escape doubles a byte. A field's length, which is dropped, pays for quotes and a
    // delimiter.
    long maxBytes = 2L * rows.readableBytes() + nullByteCount;
    if (maxBytes > MAX_CONVERTED_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "rows of delimited text need up to byte_count=%d, above the limit of %d"
              .formatted(maxBytes, MAX_CONVERTED_BYTES));
    }
    return (int) maxBytes;
  }

  public void writeHeader(ByteBuf output) {
    for (int column = 0; column < columnCount; column++) {
      byte[] name = columnNames.get(column).getBytes(UTF_8);
      writeDelimiter(output, column);
      writeField(output, name, 0, name.length, false);
    }
    output.writeByte('\n');
  }

  private void resolveQuotedColumns() {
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

  /**
   * Writes the DataRow at the position of {@code fields}, which wraps {@code data}, and passes it.
   */
  public void writeRow(ByteBuf output, ByteBuffer fields, byte[] data) {
    fields.position(fields.position() + 1 + Integer.BYTES + Short.BYTES);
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
