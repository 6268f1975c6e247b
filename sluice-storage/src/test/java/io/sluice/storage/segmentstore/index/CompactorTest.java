package io.sluice.storage.segmentstore.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.manifest.IndexedPart;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.TableDelta;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.store.UnlimitedBudget;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactorTest extends IndexFixture {
  private static final String EVENTS =
      """
      SELECT 1 AS tenant_id, TIMESTAMP '2026-01-01' + to_seconds(i) AS at,
        (hash(i %% 3000) >> 2)::BIGINT AS user_id, (hash(i // 8, 1) >> 2)::BIGINT AS session_id,
        (hash(i, 2) >> 2)::BIGINT AS event_id
      FROM range(%d, %d) t(i)
      """;

  private final PartitionId partition = map.listTenantPartitions(Value.fromLong(1)).getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesADictionaryBetweenTablesInEitherOrder(boolean startsWithUsers) throws Exception {
    files.writeFile("events/a.parquet", EVENTS.formatted(0, 100_000));
    files.writeFile(
        "users/a.parquet",
        "SELECT 1 AS tenant_id, (hash(i) >> 2)::BIGINT AS user_id FROM range(70000) t(i)");
    CatalogSnapshot catalog = openCatalog().getSnapshot();

    for (String name : startsWithUsers ? List.of("users", "events") : List.of("events", "users")) {
      indexParts(describeTable(catalog, name), listParts(catalog, name));
      compactTable(describeTable(catalog, name));
    }

    PartitionManifest manifest = getManifest(partition);
    assertThat(manifest.dictionaries().values())
        .extracting(StoredDictionary::columnName)
        .containsExactlyInAnyOrder("user_id", "session_id");
    StoredDictionary users = listDictionaries("user_id").getFirst();
    assertThat(users.countEntries()).isEqualTo(70_000);
    assertThat(manifest.tables().values())
        .hasSize(2)
        .allMatch(table -> table.segments().getFirst().dictionaryIds().contains(users.id()));
    assertStoredRows(describeTable(catalog, "users"), "users/*");
    assertStoredRows(describeTable(catalog, "events"), "events/*");
  }

  @Test
  void startsAnotherDictionaryWhenOneIsFullAndKeepsSegmentsDisjointInTime() throws Exception {
    files.writeFile("t/a.parquet", EVENTS.formatted(0, 200_000), "ROW_GROUP_SIZE 4096");
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    maxMemoryBytes = 400 << 10;

    indexParts(table, listParts(catalog, "t"));
    compactTable(table);

    assertThat(listDictionaries("session_id")).hasSize(2);
    assertThat(listDictionaries("user_id")).hasSize(1);
    List<Section> sections = listSections(table, partition);
    for (int index = 1; index < sections.size(); index++) {
      assertThat(sections.get(index).times().low())
          .isGreaterThan(sections.get(index - 1).times().high());
    }
    assertStoredRows(table, "t/*");
  }

  @Test
  void keepsFewSegmentsAndChunksWhileSmallFilesArrive() throws Exception {
    for (int file = 0; file < 40; file++) {
      files.writeFile(
          "t/%02d.parquet".formatted(file), EVENTS.formatted(5000 * file, 5000 * (file + 1)));
    }
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");

    for (FilePart part : listParts(catalog, "t")) {
      indexParts(table, List.of(part));
      compactPartition(table, partition);
    }

    assertThat(listSections(table, partition)).hasSizeLessThanOrEqualTo(4);
    assertThat(listDictionaries("session_id").getFirst().chunks()).hasSizeLessThanOrEqualTo(5);
    assertStoredRows(table, "t/*");
  }

  @Test
  void keepsSegmentsThatItsMemoryCannotEnlarge() throws Exception {
    files.writeFile("t/a.parquet", EVENTS.formatted(0, 20_000));
    files.writeFile("t/b.parquet", EVENTS.formatted(20_000, 40_000));
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    maxMemoryBytes = 1 << 20;
    indexParts(table, listParts(catalog, "t").subList(0, 1));
    compactTable(table);
    List<Section> sections = listSections(table, partition);

    indexParts(table, listParts(catalog, "t").subList(1, 2));
    compactTable(table);

    assertThat(listSections(table, partition)).containsAll(sections);
    assertStoredRows(table, "t/*");
  }

  @Test
  void mergesCompressedStringsWithinItsMemory() throws Exception {
    for (int file = 0; file < 12; file++) {
      files.writeFile(
          "t/" + file + ".parquet",
          "SELECT 1 AS tenant_id, repeat('compress', 60) || i AS text FROM range(%d, %d) t(i)"
              .formatted(2000 * file, 2000 * (file + 1)));
    }
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");

    for (FilePart part : listParts(catalog, "t")) {
      maxMemoryBytes = 64 << 20;
      indexParts(table, List.of(part));
      maxMemoryBytes = 8 << 20;
      budget.peakBytes = 0;
      compactPartition(table, partition);
      assertThat(budget.peakBytes).isLessThan(maxMemoryBytes);
    }

    assertStoredRows(table, "t/*");
  }

  @Test
  void purgesRemovedPartsFromSegmentsAndLevel0() throws Exception {
    for (int file = 0; file < 4; file++) {
      files.writeFile(
          "t/" + file + ".parquet", EVENTS.formatted(10_000 * file, 10_001 * file + 9000));
    }
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    List<FilePart> parts = listParts(catalog, "t");
    indexParts(table, parts.stream().filter(part -> part.rowCount() < 9002).toList());
    compactTable(table);
    indexParts(table, parts.stream().filter(part -> part.rowCount() >= 9002).toList());
    List<IndexedPart> removed =
        getManifest(table).parts().streamParts().filter(part -> part.rowCount() % 2 == 1).toList();

    commitDelta(table, new TableDelta(removed, List.of(), 0, 0));
    compactTable(table);

    assertStoredRows(table, "t/[02].parquet");
    assertThat(getManifest(partition).getTable(table.computeTableId()).cleanVersion())
        .isEqualTo(getManifest(table).version());
  }

  @Test
  void erasesTheValuesOfARemovedPartFromAllObjectsWithoutRecodingOtherTables() throws Exception {
    String rows =
        """
        SELECT 1 AS tenant_id, %s AS name, [name] AS tags, md5(name)::UUID AS device,
          CASE WHEN name < ':' THEN name::BIGINT ELSE (hash(name) >> 2)::BIGINT END AS user_id
        FROM range(9000) t(i)
        """;
    // The kept values include those that placeholders would have.
    String keptNames = "CASE WHEN i % 2 = 0 THEN (i % 100)::TEXT ELSE 'kept-' || i % 100 END";
    files.writeFile("t/a.parquet", rows.formatted("'secret-' || i % 100"));
    files.writeFile("t/b.parquet", rows.formatted(keptNames));
    files.writeFile("u/a.parquet", rows.formatted("'secret-7'"));
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    IndexedTable other = describeTable(catalog, "u");
    indexParts(table, listParts(catalog, "t"));
    compactTable(table);
    indexParts(other, listParts(catalog, "u"));
    compactTable(other);
    List<Section> otherSections = listSections(other, partition);
    StoredDictionary names = listDictionaries("name").getFirst();
    Map<Long, List<Value>> stored = readRows(table);
    List<IndexedPart> removed =
        getManifest(table)
            .parts()
            .streamParts()
            .filter(part -> stored.get(part.firstRowId()).contains(Value.fromText("secret-0")))
            .toList();
    assertThat(readReferencedObjects()).contains("secret-8");

    commitDelta(table, new TableDelta(removed, List.of(), 0, 0));
    compactTable(table);

    assertThat(readReferencedObjects()).contains("secret-7").doesNotContainPattern("secret-[^7]");
    assertThat(listDictionaries("name").getFirst().contentId()).isNotEqualTo(names.contentId());
    assertThat(getManifest(partition).dictionaries().values())
        .hasSize(4)
        .allSatisfy(dictionary -> {
          FlatVector entries =
              new GrowingDictionary(store, dictionary, new UnlimitedBudget())
                  .getDomain()
                  .getDictionary()
                  .getValues();
          assertThat(IntStream.range(0, entries.getRowCount()).mapToObj(entries::getValue))
              .hasSize(200)
              .doesNotHaveDuplicates()
              .doesNotContainAnyElementsOf(
                  stored.get(removed.getFirst().firstRowId()).subList(1, 5));
        });
    assertThat(listSections(other, partition)).isEqualTo(otherSections);
    assertThat(readRows(table).values())
        .containsExactlyElementsOf(
            stored.entrySet().stream()
                .filter(row -> !removed.getFirst().getRowIds().containsValue(row.getKey()))
                .map(Map.Entry::getValue)
                .toList());
    assertThat(readRows(other).values())
        .hasSize(9000)
        .allMatch(row -> row.get(1).equals(Value.fromText("secret-7")));
  }

  @Test
  void dropsTheSecondCopyOfAPartThatWasIndexedTwice() throws Exception {
    files.writeFile("t/a.parquet", EVENTS.formatted(0, 9000));
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");

    indexParts(table, listParts(catalog, "t"));
    indexParts(table, listParts(catalog, "t"));
    compactTable(table);

    assertStoredRows(table, "t/*");
  }

  @Test
  void dividesLevel0OfAnEarlierMap() throws Exception {
    files.writeFile("t/a.parquet", IndexerTest.ROWS.formatted(0, 20_000));
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = new IndexedTable(describeTable(catalog, "t").definition(), 2);
    map = new PartitionMap(Map.of(Value.fromLong(1), 2), Map.of());
    indexParts(table, listParts(catalog, "t"));

    map =
        new PartitionMap(
            Map.of(Value.fromLong(1), 8, Value.fromLong(2), 2, Value.fromLong(400), 2), Map.of());
    compactTable(table);

    assertStoredRows(table, "t/*");
  }

  @Test
  void refusesDamageAnywhereInItsInput() throws Exception {
    files.writeFile("t/a.parquet", EVENTS.formatted(0, 9000));
    CatalogSnapshot catalog = openCatalog().getSnapshot();
    IndexedTable table = describeTable(catalog, "t");
    indexParts(table, listParts(catalog, "t"));
    byte[] object = store.objects.values().iterator().next();

    for (int position = 0; position < object.length; position += 1 + position / 8) {
      object[position] ^= 1;
      assertThatThrownBy(() -> compactTable(table)).matches(SegmentStore::isDamage);
      assertThat(budget.reservedBytes).isZero();
      object[position] ^= 1;
    }
  }

  private String readReferencedObjects() {
    return getManifest(partition).listObjectIds().stream()
        .map(id -> store.readObject(ObjectKey.createDataKey(id)))
        .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
        .collect(Collectors.joining());
  }

  private List<StoredDictionary> listDictionaries(String columnName) {
    return getManifest(partition).dictionaries().values().stream()
        .filter(dictionary -> dictionary.columnName().equals(columnName))
        .toList();
  }
}
