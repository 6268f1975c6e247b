package io.sluice.storage.catalog;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.source.InlineSource;
import io.sluice.storage.source.SourceSet;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Tables built from rows in memory, for tests and simulation. Their splits carry the rows, so any
 * node can scan them. Thread-safe.
 */
public final class MemoryCatalog implements Catalog {
  private static final int ROW_GROUPS_PER_SET = 2;

  private final String tenantColumn;
  private volatile CatalogSnapshot snapshot = new CatalogSnapshot(List.of());

  /**
   * Creates an empty catalog whose tables are clustered by {@code tenantColumn} if they have it.
   */
  public MemoryCatalog(String tenantColumn) {
    this.tenantColumn = tenantColumn;
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    return snapshot;
  }

  /** Adds or replaces a table. Each row group has {@code rowGroupSize} rows, and a set has two. */
  public synchronized void putTable(
      String name, List<Column> columns, List<List<Value>> rows, int rowGroupSize) {
    int tenantColumnIndex = TableLayout.findTenantColumn(columns, tenantColumn);
    TableLayout layout = TableLayout.createLayout(List.copyOf(columns), tenantColumnIndex);
    List<SourceSetSummary> sets =
        rows.stream()
            .gather(Gatherers.windowFixed(rowGroupSize))
            .map(rowGroup -> createBatch(columns, rowGroup))
            .gather(Gatherers.windowFixed(ROW_GROUPS_PER_SET))
            .map(batches ->
                new SourceSetSummary(
                    SourceSet.describeBatches(layout, batches),
                    new InlineSource(layout, batches).getIndex()))
            .toList();
    List<TableSnapshot> tables = new ArrayList<>(snapshot.listTables());
    tables.removeIf(table -> table.getName().equals(name));
    tables.add(new TableSnapshot(name, layout, tenantColumnIndex, sets, null));
    snapshot = new CatalogSnapshot(tables);
  }

  private static Batch createBatch(List<Column> columns, List<List<Value>> rows) {
    ColumnVector[] vectors = new ColumnVector[columns.size()];
    for (int index = 0; index < vectors.length; index++) {
      FlatVector vector = columns.get(index).type().createVector();
      for (List<Value> row : rows) {
        vector.appendValue(row.get(index));
      }
      vectors[index] = vector;
    }
    return new Batch(rows.size(), vectors);
  }
}
