package io.sluice.storage.segmentstore.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.store.UnlimitedBudget;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexerTest extends IndexFixture {
  /** Has every layout and encoding, NULLs in the structural columns, and 600 uneven tenants. */
  static final String ROWS =
      """
      SELECT CASE WHEN i %% 97 > 0 THEN (600 ** (hash(i // 4) %% 1000 / 1000))::INT END AS tenant_id,
        CASE WHEN i %% 89 > 0 THEN TIMESTAMP '2026-01-01' + to_seconds(hash(i) %% 900000) END AS at,
        CASE WHEN i %% 83 > 0 THEN (hash(i %% 5000) >> 2)::BIGINT END AS user_id,
        i AS event_id, (hash(i, 1) >> 2)::BIGINT AS trace, i %% 3 = 0 AS flag,
        CASE WHEN i %% 5 > 0 THEN 'page-' || hash(i) %% 300 END AS page, md5(i::TEXT) AS digest,
        (i %% 1000) / 8 AS score, ((i %% 777) * 0.01)::DECIMAL(30, 2) AS amount,
        md5((i %% 50)::TEXT)::UUID AS device, NULL::INT AS nothing
      FROM range(%d, %d) t(i)
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", " ORDER BY 1, 2"})
  void keepsEveryRowThroughLevel0AndCompactions(String order) throws Exception {
    for (int file = 0; file < 3; file++) {
      String rows = ROWS.formatted(12_000 * file, 12_000 * (file + 1)) + order;
      files.writeFile("t/" + file + ".parquet", rows, "ROW_GROUP_SIZE 4096");
    }
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = new IndexedTable(describeTable(catalog, "t").definition(), 2);
    List<FilePart> parts = listParts(catalog, "t");
    map = new PartitionMap(Map.of(Value.fromLong(1), 4, Value.fromLong(2), 1), Map.of());
    maxMemoryBytes = 1 << 20;

    indexParts(table, parts.subList(0, 2));
    assertThat(store.objects).hasSizeGreaterThan(3);
    compactTable(table);
    maxMemoryBytes = 64 << 20;
    indexParts(table, parts.subList(2, 3));
    Map<Long, List<Value>> mixedRows = readRows(table);
    assertStoredRows(table, "t/*");

    compactTable(table);
    assertThat(readRows(table)).isEqualTo(mixedRows);
  }

  @Test
  void numbersRowsByTheirPositionsInTheirParts() throws Exception {
    files.writeFile("t/a.parquet", ROWS.formatted(0, 9000));
    files.writeFile("t/b.parquet", ROWS.formatted(9000, 20_000));
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");

    listParts(catalog, "t").forEach(part -> indexParts(table, List.of(part)));
    compactTable(table);

    Map<Long, List<Value>> rows = readRows(table);
    assertThat(getManifest(table).parts().streamParts())
        .hasSize(2)
        .allSatisfy(part -> {
          long firstEvent = part.rowCount() == 9000 ? 0 : 9000;
          for (int position = 0; position < part.rowCount(); position++) {
            assertThat(rows.get(part.firstRowId() + position).get(3).toLong())
                .isEqualTo(firstEvent + position);
          }
        });
  }

  @Test
  void mixesSmallTenantsInLevel0AndSeparatesThemInSegments() throws Exception {
    files.writeFile("t/a.parquet", "SELECT i % 3000 AS tenant_id, i FROM range(9000) t(i)");
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");

    List<Section> level0 = indexParts(table, listParts(catalog, "t")).batch().sections();
    compactTable(table);

    assertThat(level0).hasSizeLessThanOrEqualTo(256).allMatch(section -> section.tenant() == null);
    assertThat(listPartitions(table).stream().flatMap(each -> listSections(table, each).stream()))
        .hasSize(3000)
        .allMatch(section -> section.tenant() != null);
    assertStoredRows(table, "t/*");
  }

  @Test
  void spreadsATableWithoutTenantsOverItsPartitions() throws Exception {
    files.writeFile("t/a.parquet", "SELECT i, 'name-' || i % 70 AS name FROM range(60000) t(i)");
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    map = map.withTablePartitions(table.computeTableId(), 2);
    maxMemoryBytes = 128 << 10;

    indexParts(table, listParts(catalog, "t"));
    compactTable(table);

    assertThat(partitionManifests).hasSize(2);
    assertStoredRows(table, "t/*");
  }

  @Test
  void staysWithinItsMemoryIfOneRowGroupHasLongValuesAtItsEnd() throws Exception {
    files.writeFile(
        "t/a.parquet",
        """
        SELECT i % 3 AS tenant_id, i, repeat(md5(i::TEXT), CASE WHEN i >= 95000 THEN 400 ELSE 1 END)
        FROM range(100000) t(i)
        """);
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    maxMemoryBytes = 16 << 20;

    indexParts(table, listParts(catalog, "t"));
    compactTable(table);

    // The column has 67 MB. The excess is the Parquet decoder's buffers.
    assertThat(budget.peakBytes).isLessThan(2 * maxMemoryBytes);
    assertStoredRows(table, "t/*");
  }

  @ParameterizedTest
  @CsvSource({"8192, 16", "122880, 40"})
  void readsRemoteFilesOnceAndInFewRequests(int rowGroupSize, int maxRequestCount)
      throws Exception {
    Path file =
        files.writeFile(
            "t/a.parquet",
            "SELECT i % 2 AS tenant_id, i, hash(i) >> 2 AS a, hash(i, 1) >> 2 AS b, md5(i::TEXT) AS c"
                + " FROM range(122880) t(i)",
            "ROW_GROUP_SIZE " + rowGroupSize);
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    remoteFiles = new RemoteFiles(createLocalFiles());
    maxMemoryBytes = 8 << 20;

    indexParts(table, listParts(catalog, "t"));

    assertThat(store.objects).hasSizeGreaterThan(3);
    assertThat(remoteFiles.requestCount()).hasValueLessThanOrEqualTo(maxRequestCount);
    assertThat(remoteFiles.byteCount()).hasValueLessThan(Files.size(file) * 21 / 20);
    assertStoredRows(table, "t/*");
  }

  @Test
  void staysWithinItsMemoryIfAWideRowGroupSpansPieces() throws Exception {
    String columns =
        IntStream.range(0, 200)
            .mapToObj(index -> "i * %d AS c%d".formatted(index + 1, index))
            .collect(Collectors.joining(", "));
    files.writeFile("t/a.parquet", "SELECT " + columns + " FROM range(20000) t(i)");
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    maxMemoryBytes = 4 << 20;

    indexParts(table, listParts(catalog, "t"));

    assertThat(budget.peakBytes).isLessThan(2 * maxMemoryBytes);
    assertThat(readRows(table))
        .hasSize(20_000)
        .allSatisfy((rowId, row) -> assertThat(row.getLast().toLong()).isEqualTo(200 * rowId));
  }

  @Test
  void sortsInfiniteAndNullTimes() throws Exception {
    files.writeFile(
        "t/a.parquet",
        """
        SELECT 'tenant-' || i % 2 AS tenant_id, i,
          [NULL, 'infinity', '-infinity', '2026-01-01', '1900-01-01'][1 + i % 5]::TIMESTAMP AS at
        FROM range(9000) t(i)
        """);
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");

    indexParts(table, listParts(catalog, "t"));
    assertStoredRows(table, "t/*");
    compactTable(table);
    assertStoredRows(table, "t/*");
  }

  @Test
  void reportsAMissingFileAndIndexesTheOthers() throws Exception {
    for (int file = 0; file < 5; file++) {
      files.writeFile("t/" + file + ".parquet", ROWS.formatted(2000 * file, 2000 * (file + 1)));
    }
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    Files.delete(directory.resolve("t/3.parquet"));

    Indexer.Result result = indexParts(table, listParts(catalog, "t"));

    assertThat(result.failedParts().values())
        .singleElement()
        .satisfies(failure -> assertThat(failure.message()).contains("3.parquet"));
    assertThat(result.batch().parts()).hasSize(4);
    assertStoredRows(table, "t/*");
  }

  @Test
  void omitsOnlyTheMalformedColumnOfOnlyThatPart() throws Exception {
    String rows = "SELECT i %% 2 AS tenant_id, md5(i::TEXT) AS digest, i FROM range(%d, %d) t(i)";
    Path damaged =
        files.writeFile("t/a.parquet", rows.formatted(0, 9000), "COMPRESSION uncompressed");
    files.writeFile("t/b.parquet", rows.formatted(9000, 19_000));
    try (RandomAccessFile file = new RandomAccessFile(damaged.toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.write("\u007f".repeat(4096).getBytes(StandardCharsets.UTF_8));
    }
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = new IndexedTable(describeTable(catalog, "t").definition(), -1);

    Indexer.Result result = indexParts(table, listParts(catalog, "t"));
    compactTable(table);

    assertThat(result.failedParts()).isEmpty();
    assertThat(result.batch().parts())
        .hasSize(2)
        .allSatisfy(part -> {
          assertThat(part.columns().containsColumn(table.describeColumn(1).id()))
              .isEqualTo(part.rowCount() == 10_000);
          assertThat(part.columns().containsColumn(table.describeColumn(2).id())).isTrue();
        });
    assertThat(readRows(table).values())
        .hasSize(19_000)
        .allMatch(row -> row.get(2).toLong() < 9000 || !row.get(1).isNull());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ORDER BY 1"})
  void plansKeyRangesForALargeTenantInAnyOrderOfRows(String order) throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT CASE WHEN i % 2 = 0 THEN 7 ELSE 100 + hash(i) % 500 END::INT AS tenant_id,"
            + " (hash(i // 3) >> 2)::BIGINT AS user_id FROM range(200000) t(i)"
            + order,
        "ROW_GROUP_SIZE 4096");

    PartitionMap planned =
        PartitionPlanner.planPartitions(
            openCatalog().getSnapshot(), createFooterCache(), 4, 1000, new UnlimitedBudget());

    assertThat(planned.listSeparateTenants()).containsExactly(Value.fromLong(7));
    assertThat(planned.getRangeCount(Value.fromLong(7))).isEqualTo(4);
  }
}
