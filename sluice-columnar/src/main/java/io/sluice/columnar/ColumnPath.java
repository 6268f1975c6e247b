package io.sluice.columnar;

import java.util.List;

/**
 * The source of a derived column, which a scan reads and caches like a column of its table.
 *
 * @param keys the struct fields, map keys or JSON keys that lead from {@code base} to the value.
 *     Without keys, the column is {@code base} under another name
 * @param isTyped whether the value has its declared type. Otherwise it is the JSON text at the
 *     path, or {@link #INVALID_JSON}
 */
public record ColumnPath(Column base, List<String> keys, boolean isTyped) {
  /** Stands for an invalid document, so that only a query that parses this row's value fails. */
  public static final String INVALID_JSON = "?";

  /**
   * As the last key of an untyped path, selects the object with 0 as each member's value, or any
   * other value unchanged. Many objects have the same keys, so a dictionary encodes them. No SQL
   * text has this character.
   */
  public static final String ONLY_KEYS = "\0keys";
}
