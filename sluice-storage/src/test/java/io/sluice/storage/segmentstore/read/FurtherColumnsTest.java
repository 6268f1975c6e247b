package io.sluice.storage.segmentstore.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.index.IndexPlanner;
import io.sluice.storage.segmentstore.maintenance.IndexLimits;
import io.sluice.storage.segmentstore.maintenance.LocalIndexing;
import io.sluice.storage.segmentstore.manifest.ColumnSet;
import io.sluice.storage.source.FieldIdentity;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns that no section stores: derived ones, and those that were added after indexing. */
class FurtherColumnsTest extends CatalogFixture {
  @TempDir Path storeDirectory;

  private TestWorker node;
  private RefreshingCatalog tables;
  private StoreGeneration generation;

  @BeforeEach
  void startNode() {
    node =
        new TestWorker(
            StorageConfig.forDirectory(directory.toString())
                .withSegmentStore(storeDirectory.toString()),
            1 << 29);
    Storage storage = node.getStorage();
    generation = storage.findStoreRoot().openGeneration(storage.describeStore("tenant_id"));
    tables = storage.openCatalog("tenant_id");
  }

  @Test
  void derivesPathsFromStoredDocumentsAsFromTheFiles() throws Exception {
    // The documents of each tenant fill more pages than one read takes.
    files.writeFile(
        "t/a.parquet",
        """
        SELECT '{"a":' || i % 2 || '}' AS tenant_id, i,
          CASE WHEN i % 11 = 0 THEN NULL WHEN i % 13 = 0 THEN '{"a": broken' ELSE
            json_object('pad', repeat(md5(i::TEXT), 14), 'a', json_object('b', i % 7))::TEXT END AS payload,
          '{"a":"v' || i % 3 || '"}' AS repeated,
          CASE WHEN i % 5 > 0 THEN {'count': i, 'ratio': CASE WHEN i % 7 = 0 THEN 'NaN' ELSE i / 3 END,
            'at': TIMESTAMP '2026-01-01' + to_microseconds(i), 'name': 'n"\\' || i % 9} END AS fields,
          MAP {'k' || i % 3: i} AS counts
        FROM range(40000) t(i)
        """);
    indexTables();

    assertIndexedRows(
        List.of(
            findColumn("i"),
            deriveColumn("payload", DataType.TEXT, false, "a", "b"),
            deriveColumn("payload", DataType.TEXT, false, ColumnPath.ONLY_KEYS),
            deriveColumn("repeated", DataType.TEXT, false, "a"),
            deriveColumn("tenant_id", DataType.TEXT, false, "a"),
            deriveColumn("fields", DataType.BIGINT, true, "count"),
            deriveColumn("fields", DataType.DOUBLE, true, "ratio"),
            deriveColumn("fields", DataType.TIMESTAMP, true, "at"),
            deriveColumn("fields", DataType.TEXT, true, "name"),
            deriveColumn("counts", DataType.BIGINT, true, "k1")));
  }

  @Test
  void indexesNoOldFileAgainForAnAddedColumn() throws Exception {
    files.writeFile("t/a.parquet", "SELECT i % 3 AS tenant_id, i FROM range(9000) t(i)");
    indexTables();
    files.writeFile(
        "t/b.parquet",
        "SELECT i % 2 AS tenant_id, i, '{\"a\":' || i || '}' AS added FROM range(500) t(i)");

    assertThat(indexTables()).isEqualTo(9500);
    assertIndexedRows(
        List.of(
            findColumn("i"),
            findColumn("added"),
            deriveColumn("added", DataType.TEXT, false, "a")));
  }

  @Test
  void indexesOnlyTheFilesThatHaveAColumnWhoseTypeChanges() throws Exception {
    String rows = "SELECT i %% 3 AS tenant_id, i %s FROM range(%d) t(i)";
    files.writeFile("t/a.parquet", rows.formatted("", 9000));
    files.writeFile("t/b.parquet", rows.formatted(", i::INT AS \"Amount\"", 500));
    indexTables();
    files.writeFile("t/c.parquet", rows.formatted(", i << 40 AS amount", 20));

    assertThat(indexTables()).isEqualTo(9500 + 500 + 20);
    assertIndexedRows(tables.getSnapshot().findTable("t").getColumns());
  }

  @Test
  void findsAnIcebergColumnByItsFieldIdItsMappedNameOrItsDefault() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS old_name", "FIELD_IDS {old_name: 7}");
    tables.refreshSnapshot();
    FilePart part =
        tables.getSnapshot().findTable("t").listManifests().getFirst().parts().getFirst();
    List<Column> columns =
        List.of("renamed", "mapped", "defaulted", "old_name").stream()
            .map(name -> new Column(name, DataType.INTEGER))
            .toList();
    TableDefinition table =
        TableDefinition.defineFileTable(
            new FileBinder(
                TableLayout.createLayout(columns, -1),
                directory.resolve("t").toString(),
                List.of(
                    new FieldIdentity(7, List.of(), Values.NULL, List.of()),
                    new FieldIdentity(8, List.of("old_name"), Values.NULL, List.of()),
                    new FieldIdentity(9, List.of(), Value.fromLong(5), List.of()),
                    new FieldIdentity(10, List.of(), Values.NULL, List.of()))));

    ColumnSet unindexed =
        new ColumnSet(Set.of(), table.readFieldKeys(part, node.getStorage().getFooters()));

    assertThat(columns)
        .filteredOn(column -> unindexed.coversColumn(table.identifyBaseColumn(column)))
        .extracting(Column::name)
        .containsExactly("old_name");
  }

  /** Returns the number of rows that have been indexed so far. */
  private long indexTables() throws InterruptedException {
    tables.refreshSnapshot();
    CatalogSnapshot catalog = tables.getSnapshot();
    Storage storage = node.getStorage();
    assertThat(
            new LocalIndexing(
                    storage.findStoreRoot(),
                    storage.getFooters(),
                    node.getPool(),
                    1,
                    IndexLimits.DEFAULT)
                .indexCatalog(storage.describeStore("tenant_id"), catalog, 1, () -> {}))
        .isNull();
    long tableId = IndexPlanner.describeTable(catalog, catalog.findTable("t")).computeTableId();
    return generation.getTableLog(tableId).readLatest().state().rowIdLimit();
  }

  /** Checks that a scan of {@code columns} reads no file, and has the rows of one that does. */
  private void assertIndexedRows(List<Column> columns) {
    IndexedCatalog catalog = new IndexedCatalog(tables, node.getStorage().findStoreRoot());
    catalog.followLogs();
    CatalogSnapshot snapshot = tables.getSnapshot();
    List<Split> splits = catalog.selectSplits(snapshot, "t", columns, List.of());

    assertThat(splits).isNotEmpty().allMatch(split -> split.manifests().isEmpty());
    TestWorker.assertSameRows(
        node.readRows(splits, columns, List.of()),
        worker.readRows(snapshot.selectSplits("t", columns, List.of()), columns, List.of()));
  }

  private Column findColumn(String name) {
    return tables.getSnapshot().findTable("t").getColumns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private Column deriveColumn(String baseName, DataType type, boolean isTyped, String... keys) {
    Column base = new Column(baseName, findColumn(baseName).type());
    return Column.createDerived(
        baseName + List.of(keys), type, new ColumnPath(base, List.of(keys), isTyped));
  }
}
