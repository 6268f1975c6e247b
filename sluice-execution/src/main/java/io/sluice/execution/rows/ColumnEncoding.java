package io.sluice.execution.rows;

/**
 * How a {@link RowStore} may encode a column.
 *
 * @param keepsCodes whether the column is a {@link CodedColumn} while its rows share a dictionary
 * @param internsStrings whether strings otherwise get a dictionary of their own
 */
public record ColumnEncoding(boolean keepsCodes, boolean internsStrings) {
  public static final ColumnEncoding PLAIN = new ColumnEncoding(false, false);
}
