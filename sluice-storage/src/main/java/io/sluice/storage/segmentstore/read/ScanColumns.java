package io.sluice.storage.segmentstore.read;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns of one scan, as the store identifies them. Thread-safe. */
final class ScanColumns {
  /** A column of the table, and its id in sections. */
  record Source(Column column, long id) {
    static @Nullable Source findSource(TableDefinition table, int columnIndex) {
      if (columnIndex < 0) {
        return null;
      }
      Column column = table.getLayout().getColumn(columnIndex);
      return new Source(column, table.computeColumnId(column));
    }
  }

  final List<Column> columns;
  final long[] ids;

  /** The columns of sections from which they are read or derived. */
  final long[] storedIds;

  final boolean[] isIdentifier;

  /** Hashes the table's schema, which determines the decoded values. */
  final long schemaId;

  final int tenantPosition;
  final int timePosition;
  final @Nullable Source tenant;
  final @Nullable Source key;
  private volatile boolean isRecorded;

  /** {@code table} has no shard filter. */
  ScanColumns(TableDefinition table, int keyColumnIndex, List<Column> columns) {
    TableLayout layout = table.getLayout();
    this.columns = columns;
    this.ids = columns.stream().mapToLong(column -> computeValuesId(table, column)).toArray();
    this.storedIds =
        columns.stream().map(Column::findBaseColumn).mapToLong(table::computeColumnId).toArray();
    this.isIdentifier = new boolean[ids.length];
    for (int position = 0; position < ids.length; position++) {
      isIdentifier[position] = TableLayout.isIdentifierName(columns.get(position).name());
    }
    this.schemaId = table.getId();
    this.tenantPosition = findPosition(layout, layout.tenantColumnIndex(), columns);
    this.timePosition = findPosition(layout, layout.timeColumnIndex(), columns);
    this.tenant = Source.findSource(table, layout.tenantColumnIndex());
    this.key = tenant == null ? null : Source.findSource(table, keyColumnIndex);
  }

  /** Returns true only the first time. */
  boolean markUsed() {
    boolean isFirst = !isRecorded;
    if (isFirst) {
      isRecorded = true;
    }
    return isFirst;
  }

  /** A column under another name has the values of its base column. */
  static long computeValuesId(TableDefinition table, Column column) {
    return table.computeColumnId(isAlias(column) ? column.findBaseColumn() : column);
  }

  static boolean isAlias(Column column) {
    return column.path() instanceof ColumnPath path
        && path.keys().isEmpty()
        && path.isTyped()
        && path.base().type().equals(column.type());
  }

  /** Returns whether the column at {@code position} may have a tenant's shared dictionary. */
  boolean mayHaveDictionary(int position) {
    return position != tenantPosition && position != timePosition;
  }

  private static int findPosition(TableLayout layout, int columnIndex, List<Column> columns) {
    return IntStream.range(0, columns.size())
        .filter(position ->
            columnIndex >= 0
                && columns.get(position).path() == null
                && layout.getColumnIndex(columns.get(position)) == columnIndex)
        .findFirst()
        .orElse(-1);
  }
}
