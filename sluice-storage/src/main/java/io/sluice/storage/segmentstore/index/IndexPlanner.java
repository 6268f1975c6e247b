package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.Column;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.List;

/** Prepares the inputs of an {@link Indexer}. */
public final class IndexPlanner {
  private static final int MAX_TASK_ROW_COUNT = 1 << 23;
  public static final int MAX_TASK_PART_COUNT = 256;

  private IndexPlanner() {}

  /** Describes a table that has files, with the catalog's shard key. */
  public static IndexedTable describeTable(CatalogSnapshot catalog, TableSnapshot table) {
    return new IndexedTable(
        table.getDefinition(),
        catalog.getShardKeyIndex(table.getName()),
        listJoinKeys(catalog, table));
  }

  /**
   * Returns the identifier columns of {@code table} whose values a larger table repeats. They must
   * share that table's dictionaries, whichever of the two is compacted first.
   */
  public static List<String> listJoinKeys(CatalogSnapshot catalog, TableSnapshot table) {
    List<TableSnapshot> largerTables =
        catalog.listTables().stream()
            .filter(other -> other.getTenantColumnIndex() >= 0)
            .filter(other -> other.getRowCount() > table.getRowCount())
            .toList();
    return table.getColumns().stream()
        .filter(column -> TableLayout.isIdentifierName(column.name()))
        .filter(column -> largerTables.stream().anyMatch(other -> repeatsValues(other, column)))
        .map(Column::name)
        .toList();
  }

  /** Divides {@code parts} into the inputs of tasks, and keeps their order. */
  public static List<List<FilePart>> groupParts(List<FilePart> parts) {
    List<List<FilePart>> tasks = new ArrayList<>();
    long rowCount = 0;
    for (FilePart part : parts) {
      if (tasks.isEmpty()
          || tasks.getLast().size() == MAX_TASK_PART_COUNT
          || rowCount + part.rowCount() > MAX_TASK_ROW_COUNT) {
        tasks.add(new ArrayList<>());
        rowCount = 0;
      }
      tasks.getLast().add(part);
      rowCount += part.rowCount();
    }
    return tasks;
  }

  private static boolean repeatsValues(TableSnapshot table, Column column) {
    int index = table.getColumns().indexOf(column);
    return index >= 0
        && index != table.getTenantColumnIndex()
        && table.getStatistics(index).distinctCount() < table.getRowCount() / 2;
  }
}
