package io.sluice.ingest.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.store.TransientMemory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Parses the content of requests.
 *
 * @param footerMemory limits the parsing of Parquet footers
 */
public record BatchParser(TransientMemory footerMemory) {
  private static final int DECODING_BUFFER_LENGTH = 8192;

  /**
   * Adds the rows of {@code content[0, length)} to {@code rows}.
   *
   * @throws QueryException for the first bad row, with its line, column and value
   */
  public void parseRows(RowFormat format, byte[] content, int length, RowCollector rows) {
    try {
      switch (format) {
        case RowFormat.Json(Charset charset) ->
            JsonRowReader.readRows(openText(content, length, charset, rows).get(), rows);
        case RowFormat.Csv(Charset charset) ->
            CsvRowReader.readRows(openText(content, length, charset, rows), rows);
        case RowFormat.Copy copy ->
            new CopyRowReader(copy, rows).readRows(openText(content, length, UTF_8, rows).get());
        case RowFormat.Arrow _ ->
            ArrowRowReader.readRows(ByteBuffer.wrap(content, 0, length), rows);
        case RowFormat.Parquet _ -> readParquet(content, length, rows);
      }
    } catch (QueryException error) {
      throw rows.locateError(error);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void readParquet(byte[] content, int length, RowCollector rows) {
    rows.countRows();
    try (ParquetRowReader file =
        new ParquetRowReader("request", content, length, footerMemory, rows.getMemory())) {
      List<ParquetField.Member> members = file.listMembers();
      List<Column> columns =
          members.stream()
              .map(member -> new Column(member.name(), member.field().getDataType()))
              .toList();
      TypedRowAppender appender = new TypedRowAppender(rows, columns);
      file.readRows(
          members,
          members.stream().map(member -> member.field().buildNestedType()).toList(),
          (vectors, rowCount) -> {
            for (int row = 0; row < rowCount; row++) {
              int current = row;
              appender.appendRow(column -> vectors[column].getValue(current));
            }
          });
    } catch (QueryException error) {
      throw error.getSqlState() == SqlState.DATA_CORRUPTED
          ? new QueryException(SqlState.BAD_COPY_FILE_FORMAT, error.getMessage())
          : error;
    }
  }

  /** Returns a source of readers of valid text. A byte order mark overrides {@code declared}. */
  private static Supplier<Reader> openText(
      byte[] content, int length, Charset declared, RowCollector rows) throws IOException {
    ByteOrderMark mark;
    try (BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(new ByteArrayInputStream(content, 0, length))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get()) {
      mark = input.getBOM();
    }
    Charset charset = mark == null ? declared : Charset.forName(mark.getCharsetName());
    int start = mark == null ? 0 : mark.length();
    checkEncoding(ByteBuffer.wrap(content, start, length - start), charset, rows);
    return () ->
        new InputStreamReader(new ByteArrayInputStream(content, start, length - start), charset);
  }

  /** A reader would replace invalid bytes, or report them ahead of their line. */
  private static void checkEncoding(ByteBuffer input, Charset charset, RowCollector rows) {
    CharsetDecoder decoder = charset.newDecoder();
    CharBuffer text = CharBuffer.allocate(DECODING_BUFFER_LENGTH);
    long lineNumber = 1;
    for (CoderResult result = CoderResult.OVERFLOW; !result.isUnderflow(); ) {
      result = decoder.decode(input, text.clear(), true);
      char[] characters = text.array();
      for (int index = text.position() - 1; index >= 0; index--) {
        lineNumber += characters[index] == '\n' ? 1 : 0;
      }
      if (result.isError()) {
        rows.setPosition(lineNumber);
        throw new QueryException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
            "byte 0x%02x at offset=%d is not valid %s; convert the text, or name its charset in Content-Type"
                .formatted(input.get(input.position()), input.position(), charset));
      }
    }
  }
}
