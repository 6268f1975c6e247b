package io.sluice.sql.cache;

import io.sluice.columnar.Column;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Limits how fast a table gains derived columns, each of which leaves some bookkeeping on its
 * workers. Struct members do not count. Past the limit, a query evaluates its paths itself.
 * Thread-safe.
 */
public final class DerivedColumnQuota {
  static final int MAX_COLUMNS_PER_HOUR = 1024;

  private final Map<String, Set<Column>> columnsByTable = new HashMap<>();
  private long currentHour;

  public synchronized boolean tryAdmitColumn(String tableName, Column column, long nowMicros) {
    long hour = TimeUnit.MICROSECONDS.toHours(nowMicros);
    if (hour > currentHour) {
      currentHour = hour;
      columnsByTable.clear();
    }
    Set<Column> columns = columnsByTable.computeIfAbsent(tableName, _ -> new HashSet<>());
    return columns.contains(column)
        || (columns.size() < MAX_COLUMNS_PER_HOUR && columns.add(column));
  }
}
