package io.sluice.bench.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one query in PostgreSQL's text format.
 *
 * @param checksum the end marker's checksum, recomputed from the rows; independent of their order
 * @param orderedDigest a hash of the rows that depends on their order
 * @param hasEndMarker whether the server sent an end marker, which then matched the rows
 * @param encodedRows the rows in the checksum's encoding, or null if they exceeded the size limit
 */
public record QueryResult(
    int columnCount,
    long rowCount,
    long checksum,
    long orderedDigest,
    boolean hasEndMarker,
    byte @Nullable [] encodedRows) {
  /** Returns a copy with {@code rows} as its encoded rows. */
  public QueryResult replaceRows(byte @Nullable [] rows) {
    return new QueryResult(columnCount, rowCount, checksum, orderedDigest, hasEndMarker, rows);
  }

  /** Decodes the rows, which must have been retained. SQL NULL is a null element. */
  public List<@Nullable String[]> decodeRows() {
    byte[] bytes = Objects.requireNonNull(encodedRows, "encodedRows");
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    List<@Nullable String[]> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      @Nullable String[] row = new String[columnCount];
      for (int column = 0; column < columnCount; column++) {
        int length = buffer.getInt();
        if (length >= 0) {
          row[column] = new String(bytes, buffer.position(), length, UTF_8);
          buffer.position(buffer.position() + length);
        }
      }
      rows.add(row);
    }
    return rows;
  }
}
