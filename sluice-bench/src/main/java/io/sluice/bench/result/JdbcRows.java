package io.sluice.bench.result;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/** Reads JDBC result sets into PostgreSQL's text format. */
public final class JdbcRows {
  private JdbcRows() {}

  /** Copies the text that PostgreSQL's driver received, without decoding it. */
  public static void copyWireText(ResultSet rows, ResultBuilder builder) throws SQLException {
    ResultSetMetaData metadata = rows.getMetaData();
    int columnCount = metadata.getColumnCount();
    boolean[] isBytea = new boolean[columnCount];
    for (int column = 0; column < columnCount; column++) {
      isBytea[column] = metadata.getColumnType(column + 1) == Types.BINARY;
    }
    while (rows.next()) {
      for (int column = 0; column < columnCount; column++) {
        // getBytes returns the received text for every type but bytea, which it unescapes.
        if (isBytea[column]) {
          builder.appendText(rows.getString(column + 1));
        } else {
          builder.appendValue(rows.getBytes(column + 1));
        }
      }
      builder.finishRow();
    }
  }

  /** Converts another driver's values. Floating-point numbers keep Java's notation. */
  public static void convertValues(ResultSet rows, ResultBuilder builder) throws SQLException {
    ResultSetMetaData metadata = rows.getMetaData();
    int[] types = new int[metadata.getColumnCount()];
    for (int column = 0; column < types.length; column++) {
      types[column] = metadata.getColumnType(column + 1);
    }
    while (rows.next()) {
      for (int column = 0; column < types.length; column++) {
        builder.appendText(
            formatValue(
                types[column] == Types.TIMESTAMP
                    ? rows.getObject(column + 1, LocalDateTime.class)
                    : rows.getObject(column + 1)));
      }
      builder.finishRow();
    }
  }

  private static @Nullable String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Boolean flag -> flag ? "t" : "f";
      case BigDecimal decimal -> decimal.toPlainString();
      case LocalDateTime timestamp ->
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(timestamp).replace('T', ' ');
      case OffsetDateTime timestamp ->
          formatValue(timestamp.withOffsetSameInstant(ZoneOffset.UTC).toLocalDateTime()) + "+00";
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      default -> value.toString();
    };
  }
}
