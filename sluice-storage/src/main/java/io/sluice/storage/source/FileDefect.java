package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file, or one column of it, that cannot be read, with what is known of the file's rows. */
public final class FileDefect {
  private final String location;
  private final @Nullable String columnName;
  private final SqlState sqlState;
  private final String message;

  /** By the table's column indexes, for one row that stands for all. */
  private final List<ChunkStatistics> statistics;

  private final boolean isProvisional;

  /** The values of one column in one file. A bound is NULL if it is unknown. */
  public record ValueRange(Value min, Value max) {
    boolean containsValue(DataType type, Value value) {
      return new ChunkStatistics(min, max, 0, -1, 0).mayContainValue(type, value);
    }

    /**
     * Returns whether all {@code values} lie within both bounds, which must be known. NULL does
     * not.
     */
    boolean containsRows(DataType type, FlatVector values) {
      FlatVector bounds = type.createVector();
      bounds.appendValue(min);
      bounds.appendValue(max);
      for (int row = 0; row < values.getRowCount(); row++) {
        if (ValueOrder.compareRows(type, bounds, 0, values, row) > 0
            || ValueOrder.compareRows(type, values, row, bounds, 1) > 0) {
          return false;
        }
      }
      return true;
    }
  }

  /** Defects with equal scopes fail the same scans. */
  public record Scope(@Nullable String columnName, List<?> statistics) {}

  FileDefect(
      String location,
      @Nullable String columnName,
      SqlState sqlState,
      String message,
      List<ChunkStatistics> statistics,
      boolean isProvisional) {
    this.isProvisional = isProvisional;
    this.location = location;
    this.columnName = columnName;
    this.sqlState = sqlState;
    this.message = message;
    this.statistics = statistics;
  }

  /** Returns whether a read of the file was denied, so that another search may find less. */
  public boolean isProvisional() {
    return isProvisional;
  }

  public Scope getScope() {
    return new Scope(columnName, statistics);
  }

  SqlState getSqlState() {
    return sqlState;
  }

  String getLocation() {
    return location;
  }

  /** Returns the unreadable column, or null if the whole file is unreadable. */
  public @Nullable String getColumnName() {
    return columnName;
  }

  ChunkStatistics getStatistics(int columnIndex) {
    return statistics.get(columnIndex);
  }

  QueryException createFailure() {
    return new QueryException(
        sqlState, columnName == null ? message : appendLocation(message, location));
  }

  static String appendLocation(String message, String location) {
    return "%s in file \"%s\"".formatted(message, location);
  }
}
