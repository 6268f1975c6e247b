package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.plan.catalog.ColumnStatistics;
import io.sluice.storage.source.TableLayout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Chooses the column by whose hash each table's large tenants are divided. Any choice gives right
 * answers; a column on which the large tables are joined also keeps those joins on one worker.
 */
final class ShardKeySelector {
  /** A table below this share of the largest is divided only if it has that table's key. */
  private static final double MIN_TABLE_SHARE = 0.01;

  /** All rows whose key is NULL belong to one shard. */
  private static final double MAX_NULL_FRACTION = 0.02;

  /** A key has this many values, or one for each {@link #MAX_ROWS_PER_VALUE} rows. */
  private static final long MIN_DISTINCT_COUNT = 4096;

  private static final long MAX_ROWS_PER_VALUE = 256;
  private static final long MIN_OWN_DISTINCT_COUNT = 256;

  /** The rows of the tables that have each identifier column. */
  private final Map<Column, Long> rowCountsByColumn = new HashMap<>();

  /**
   * The most distinct values that any table has in each identifier column. A fact table's own
   * estimate is that of one row group, and so of a few tenants in a short time.
   */
  private final Map<Column, Long> distinctCountsByColumn = new HashMap<>();

  private ShardKeySelector(List<TableSnapshot> tables) {
    for (TableSnapshot table : tables) {
      List<Column> columns = listQualifiedColumns(table);
      for (int index = 0; index < columns.size(); index++) {
        Column column = columns.get(index);
        if (TableLayout.isIdentifierName(column.name())) {
          rowCountsByColumn.merge(column, table.getRowCount(), Long::sum);
          distinctCountsByColumn.merge(
              column, table.getStatistics(index).distinctCount(), Math::max);
        }
      }
    }
  }

  /**
   * Returns the key's column index by table name, for the tables that are divided. A declared
   * column that a table lacks, or whose type cannot be hashed, is ignored.
   */
  static Map<String, Integer> selectKeys(
      List<TableSnapshot> allTables, Map<String, String> declaredKeys) {
    List<TableSnapshot> tables =
        allTables.stream()
            .filter(TableSnapshot::isClusteredByTenant)
            .sorted(Comparator.comparingLong(TableSnapshot::getRowCount).reversed())
            .toList();
    ShardKeySelector selector = new ShardKeySelector(tables);
    Map<String, Integer> keyIndexes = new HashMap<>();
    Column mainKey = null;
    for (TableSnapshot table : tables) {
      List<Column> columns = listQualifiedColumns(table);
      int keyIndex =
          table.getColumns().stream()
              .map(Column::name)
              .toList()
              .indexOf(declaredKeys.get(table.getName()));
      if (keyIndex < 0 || !isHashable(table, keyIndex)) {
        keyIndex = mainKey == null ? -1 : columns.indexOf(mainKey);
      }
      if (keyIndex < 0
          && (double) table.getRowCount() / tables.getFirst().getRowCount() >= MIN_TABLE_SHARE) {
        keyIndex = selector.selectOwnKey(table, columns);
      }
      if (keyIndex >= 0) {
        keyIndexes.put(table.getName(), keyIndex);
        mainKey = Objects.requireNonNullElse(mainKey, columns.get(keyIndex));
      }
    }
    return keyIndexes;
  }

  /** Prefers the identifier that most rows of all tables have, and then one that repeats. */
  private int selectOwnKey(TableSnapshot table, List<Column> columns) {
    return IntStream.range(0, columns.size())
        .filter(index -> dividesEvenly(table, index, columns.get(index)))
        .boxed()
        .max(
            Comparator.<Integer>comparingLong(
                    index -> rowCountsByColumn.getOrDefault(columns.get(index), 0L))
                .thenComparing(
                    index -> table.getStatistics(index).distinctCount() < table.getRowCount() / 2))
        .orElse(-1);
  }

  private static boolean isHashable(TableSnapshot table, int columnIndex) {
    Column column = table.getColumns().get(columnIndex);
    return columnIndex != table.getTenantColumnIndex()
        && column.type().hasBitwiseEquality()
        && column.nestedType() == null;
  }

  private boolean dividesEvenly(TableSnapshot table, int columnIndex, Column column) {

    ColumnStatistics statistics = table.getStatistics(columnIndex);
    return isHashable(table, columnIndex)
        && statistics.nullFraction() <= MAX_NULL_FRACTION
        && estimateDistinctCount(statistics, column)
            >= Math.min(MIN_DISTINCT_COUNT, table.getRowCount() / MAX_ROWS_PER_VALUE);
  }

  /** A column that has few values even for one row group does not use those of another table. */
  private long estimateDistinctCount(ColumnStatistics statistics, Column column) {
    return statistics.distinctCount() < MIN_OWN_DISTINCT_COUNT
        ? statistics.distinctCount()
        : distinctCountsByColumn.getOrDefault(column, statistics.distinctCount());
  }

  /** Returns the columns under the names that other tables give them: users.id is user_id. */
  private static List<Column> listQualifiedColumns(TableSnapshot table) {
    return table.getColumns().stream()
        .map(column ->
            column.name().equals("id")
                ? new Column(table.getName().replaceFirst("s$", "") + "_id", column.type())
                : column)
        .toList();
  }
}
