package io.sluice.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of a COPY. Its characters are ASCII.
 *
 * @param quotedColumns the columns of FORCE_QUOTE, or null for all
 */
public record CopyOptions(
    Format format,
    boolean hasHeader,
    char delimiter,
    String nullText,
    char quote,
    char escape,
    @Nullable List<String> quotedColumns) {
  public enum Format {
    TEXT,
    CSV,
    BINARY,
    ARROW,
    ARROW_FILE,
    PARQUET;

    public boolean isTextual() {
      return this == TEXT || this == CSV;
    }
  }
}
