package io.sluice.storage.catalog;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.InlineSource;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Tables built from rows in memory, for tests and simulation. Their splits carry the rows, so any
 * node can scan them. Thread-safe.
 */
public final class MemoryCatalog implements Catalog {
  private static final int PARTS_PER_MANIFEST = 2;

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

  /** Adds or replaces a table. Each part has {@code rowGroupSize} rows, and a manifest has two. */
  public void putTable(
      String name, List<Column> columns, List<List<Value>> rows, int rowGroupSize) {
    TableDefinition table = defineTable(columns);
    List<FilePart> parts = new ArrayList<>();
    rows.stream()
        .gather(Gatherers.windowFixed(rowGroupSize))
        .forEach(window -> parts.add(describeRows(table, window, parts.size())));
    putManifests(
        name, table, parts.stream().gather(Gatherers.windowFixed(PARTS_PER_MANIFEST)).toList());
  }

  public TableDefinition defineTable(List<Column> columns) {
    return TableDefinition.defineInlineTable(
        TableLayout.createLayout(
            List.copyOf(columns), TableLayout.findTenantColumn(columns, tenantColumn)));
  }

  /** Describes a part with {@code rows}. No two parts of a table have the same {@code ordinal}. */
  public static FilePart describeRows(TableDefinition table, List<List<Value>> rows, long ordinal) {
    return table.describeBatch(createBatch(table.getLayout().columns(), rows), ordinal);
  }

  /** Adds or replaces a table, with one manifest for each of the non-empty {@code partLists}. */
  public synchronized void putManifests(
      String name, TableDefinition definition, List<List<FilePart>> partLists) {
    TableLayout layout = definition.getLayout();
    List<ManifestSummary> summaries = new ArrayList<>();
    for (List<FilePart> parts : partLists) {
      summaries.add(
          new ManifestSummary(
              Manifest.createManifest(parts.getFirst().id(), definition, List.copyOf(parts), false),
              InlineSource.openParts(layout, parts).getIndex(),
              summaries.size()));
    }
    ManifestTree emptyTree = new ManifestTree(layout, CatalogLimits.MINIMAL);
    List<TableSnapshot> tables = new ArrayList<>(snapshot.listTables());
    tables.removeIf(table -> table.getName().equals(name));
    tables.add(
        new TableSnapshot(
            name,
            definition.getLocationId(),
            layout,
            layout.tenantColumnIndex(),
            emptyTree.replaceManifests(List.of(), summaries),
            emptyTree,
            new TimeColumnSelector(() -> null),
            null));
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
