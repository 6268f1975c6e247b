package io.sluice.ingest.row;

import java.nio.charset.Charset;
import java.util.List;

/** How the content of a request encodes its rows. */
public sealed interface RowFormat {
  /** Returns what gives the content its meaning, besides itself. Stored hashes include this. */
  default String describeLayout() {
    return "";
  }

  /** Objects one after another, usually one on each line, or arrays of objects. */
  record Json(Charset charset) implements RowFormat {}

  /** CSV with a header, which also shows the delimiter. */
  record Csv(Charset charset) implements RowFormat {}

  /**
   * The text or CSV format of PostgreSQL's COPY.
   *
   * @param columnNames the columns of the fields, or empty for all in the table's order
   */
  record Copy(
      boolean isCsv,
      List<String> columnNames,
      boolean hasHeader,
      char delimiter,
      char quote,
      String nullText)
      implements RowFormat {
    @Override
    public String describeLayout() {
      return "%b %b %c %c %s\0%s\0"
          .formatted(isCsv, hasHeader, delimiter, quote, nullText, String.join("\0", columnNames));
    }
  }

  /** An Arrow IPC stream or file. */
  record Arrow() implements RowFormat {}

  record Parquet() implements RowFormat {}
}
