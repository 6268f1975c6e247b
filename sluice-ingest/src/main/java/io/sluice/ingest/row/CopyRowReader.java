package io.sluice.ingest.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the text and CSV formats of PostgreSQL's COPY, in which fields go by position. */
final class CopyRowReader {
  private static final String END_MARKER = "\\.";
  private static final String ESCAPE_LETTERS = "bfnrtv";
  private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013";

  private final RowFormat.Copy format;
  private final RowCollector rows;
  private final int[] columns;

  CopyRowReader(RowFormat.Copy format, RowCollector rows) {
    this.format = format;
    this.rows = rows;
    this.columns =
        format.columnNames().isEmpty()
            ? IntStream.range(0, rows.getTable().columns().size()).toArray()
            : format.columnNames().stream().mapToInt(rows::resolveColumn).toArray();
  }

  void readRows(Reader input) throws IOException {
    if (format.isCsv()) {
      readCsv(new CsvRecords(input, format.delimiter(), format.quote()));
    } else {
      readText(new BufferedReader(input));
    }
  }

  private void readCsv(CsvRecords records) {
    if (format.hasHeader() && !CsvRowReader.advanceRecord(records, rows)) {
      return;
    }
    while (CsvRowReader.advanceRecord(records, rows)) {
      List<String> fields = records.getFields();
      // psql before release 18 sends the marker that ends a script's data.
      if (fields.equals(List.of(END_MARKER)) && !records.isQuoted(0)) {
        requireEnd(!records.advanceRecord());
        return;
      }
      readRow(
          fields.size(),
          field ->
              !records.isQuoted(field) && fields.get(field).equals(format.nullText())
                  ? null
                  : fields.get(field));
    }
  }

  private void readText(BufferedReader input) throws IOException {
    long lineNumber = 0;
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      rows.setPosition(++lineNumber);
      if (line.equals(END_MARKER)) {
        requireEnd(input.read() < 0);
        return;
      } else if (lineNumber > 1 || !format.hasHeader()) {
        List<String> fields = splitFields(line);
        readRow(
            fields.size(),
            field ->
                fields.get(field).equals(format.nullText())
                    ? null
                    : decodeEscapes(fields.get(field)));
      }
    }
  }

  private static void requireEnd(boolean isEnd) {
    if (!isEnd) {
      throw new QueryException(SqlState.BAD_COPY_FILE_FORMAT, "data follows the end marker \\.");
    }
  }

  private void readRow(int fieldCount, IntFunction<@Nullable String> fields) {
    if (fieldCount != columns.length) {
      throw createCountError(fieldCount);
    }
    for (int field = 0; field < fieldCount; field++) {
      rows.selectColumn(columns[field]);
      String text = fields.apply(field);
      if (text == null) {
        rows.appendValue(Values.NULL);
      } else {
        rows.appendText(text);
      }
    }
    rows.endRow();
  }

  private QueryException createCountError(int fieldCount) {
    return new QueryException(
        SqlState.BAD_COPY_FILE_FORMAT,
        fieldCount > columns.length
            ? "the row has more fields than column_count=" + columns.length
            : "the row has field_count=%d, but column_count=%d"
                .formatted(fieldCount, columns.length));
  }

  private List<String> splitFields(String line) {
    List<String> fields = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < line.length() && fields.size() <= columns.length; index++) {
      if (line.charAt(index) == '\\') {
        if (++index == line.length()) {
          throw new QueryException(
              SqlState.BAD_COPY_FILE_FORMAT,
              "the line ends with a backslash; write a line break as \\n");
        }
      } else if (line.charAt(index) == format.delimiter()) {
        fields.add(line.substring(start, index));
        start = index + 1;
      }
    }
    fields.add(line.substring(start));
    return fields;
  }

  /** A numeric escape stands for one byte, so several can form a character. */
  private static String decodeEscapes(String field) {
    if (field.indexOf('\\') < 0) {
      return field;
    }
    byte[] input = field.getBytes(UTF_8);
    ByteArrayOutputStream output = new ByteArrayOutputStream(input.length);
    for (int index = 0; index < input.length; ) {
      int character = input[index++];
      if (character == '\\') {
        boolean isHex =
            input[index] == 'x'
                && index + 1 < input.length
                && Character.digit(input[index + 1], 16) >= 0;
        int radix = isHex ? 16 : 8;
        int end = Math.min(input.length, index + 3);
        int start = isHex ? ++index : index;
        for (character = 0; index < end && Character.digit(input[index], radix) >= 0; index++) {
          character = character * radix + Character.digit(input[index], radix);
        }
        if (index == start) {
          int letter = ESCAPE_LETTERS.indexOf(input[index++]);
          character = letter < 0 ? input[start] : ESCAPED_CHARACTERS.charAt(letter);
        }
      }
      output.write(character);
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(output.toByteArray())).toString();
    } catch (CharacterCodingException _) {
      throw new QueryException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "the escapes of \"%s\" are not UTF-8".formatted(RowCollector.abbreviateText(field)));
    }
  }
}
