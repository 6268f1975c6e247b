package io.sluice.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.DataType;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.PartDeletes;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.catalog.RefreshSchedule;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.ReadProgress;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class IcebergTableTest extends CatalogFixture {
  private static final String FIELD_IDS = "FIELD_IDS {id: 1, tenant_id: 2, name: 3}";
  private static final String ROWS =
      "SELECT i::INTEGER AS id, (i % 7)::INTEGER AS tenant_id, 'n' || nullif(i % 5, 0) AS name FROM range(12000) t(i)";
  private static final Schema SCHEMA =
      new Schema(
          NestedField.optional(1, "id", Types.IntegerType.get()),
          NestedField.optional(2, "tenant_id", Types.IntegerType.get()),
          NestedField.optional(3, "name", Types.StringType.get()));

  private static final RefreshSchedule SCHEDULE =
      new RefreshSchedule(Duration.ofHours(1), Duration.ofSeconds(30));

  private BaseTable table;

  @Test
  void followsSnapshotsAndResolvesColumnsById() throws Exception {
    createTable(3, PartitionSpec.unpartitioned());
    RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id");
    assertRows(catalog, ROWS + " WHERE false");
    files.writeFile("t/data/uncommitted.parquet", ROWS, FIELD_IDS);
    Path first = appendFile("a", ROWS, "", FIELD_IDS);
    assertRows(catalog, ROWS);

    table
        .updateSchema()
        .renameColumn("name", "label")
        .updateColumn("id", Types.LongType.get())
        .commit();
    table.updateSchema().addColumn("name", Types.StringType.get(), Literal.of("none")).commit();
    assertRows(catalog, "SELECT id, tenant_id, name AS label, 'none' AS name FROM (" + ROWS + ")");

    table.newDelete().deleteFile(first.toString()).commit();
    assertRows(catalog, "SELECT *, name AS label FROM (" + ROWS + ") WHERE false");
  }

  @Test
  void appliesPositionAndEqualityDeletesToOlderFilesOnly() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    Path first = appendFile("a", ROWS, "", FIELD_IDS);
    Path positions =
        files.writeFile(
            "t/data/positions.parquet",
            "SELECT '%s' AS file_path, i AS pos FROM range(12000) t(i) WHERE i %% 3 = 0 OR i BETWEEN 2000 AND 4200"
                .formatted(first));
    Path keys =
        files.writeFile(
            "t/data/keys.parquet",
            "FROM (VALUES (1, 'n2'), (3, NULL)) t(tenant_id, name)",
            "FIELD_IDS {tenant_id: 2, name: 3}");
    table
        .newRowDelta()
        .addDeletes(describeDeletes(positions).ofPositionDeletes().build())
        .addDeletes(describeDeletes(keys).ofEqualityDeletes(2, 3).build())
        .commit();
    appendFile("b", ROWS + " LIMIT 100", "", FIELD_IDS);
    assertRows(
        worker.getStorage().openCatalog("tenant_id"),
        """
        FROM (%1$s) WHERE id %% 3 > 0 AND id NOT BETWEEN 2000 AND 4200
          AND (tenant_id, id %% 5) NOT IN ((1, 2), (3, 0))
        UNION ALL (%1$s LIMIT 100)\
        """
            .formatted(ROWS));
  }

  @Test
  void findsWrongBoundThatExcludesKeyOfEqualityDelete() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    Path data = appendFile("a", "SELECT unnest([1, 1234567]) AS id", "", "FIELD_IDS {id: 1}");
    byte[] content = Files.readAllBytes(data);
    int trailerStart = content.length - 2 * Integer.BYTES;
    ByteBuffer words = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    for (int offset = trailerStart - words.getInt(trailerStart); offset < trailerStart; offset++) {
      if (words.getInt(offset) == 1234567) {
        words.putInt(offset, 1);
      }
    }
    Files.write(data, content);
    Path keys = files.writeFile("t/data/keys.parquet", "SELECT 1234567 AS id", "FIELD_IDS {id: 1}");
    table.newRowDelta().addDeletes(describeDeletes(keys).ofEqualityDeletes(1).build()).commit();
    assertFailure(
        () -> refreshAndScan(openCatalog(), "name"), SqlState.INDEX_CORRUPTED, "contradicts");
  }

  /** A refresh does not wait for the rows of the large file, so only its footer shows the fault. */
  @ParameterizedTest
  @CsvSource({"100, 5, 7, true", "100, 5, 7, false", "100, 99, 200, true", "2200000, 5, 7, false"})
  void appliesEqualityDeleteDespiteWrongManifestBounds(
      int rowCount, int statedMax, int statedKey, boolean isCatalogOpen) throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    Path data =
        files.writeFile(
            "t/data/a.parquet",
            "SELECT i::INTEGER AS id FROM range(%d) t(i)".formatted(rowCount),
            "FIELD_IDS {id: 1}");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(data.toString())
                .withFileSizeInBytes(Files.size(data))
                .withMetrics(describeBounds(1, Types.IntegerType.get(), 0, statedMax))
                .withRecordCount(rowCount)
                .build())
        .commit();
    RefreshingCatalog earlierCatalog = openCatalog();
    Path keys = files.writeFile("t/data/keys.parquet", "SELECT 7 AS id", "FIELD_IDS {id: 1}");
    table
        .newRowDelta()
        .addDeletes(
            describeDeletes(keys)
                .ofEqualityDeletes(1)
                .withMetrics(describeBounds(1, Types.IntegerType.get(), statedKey, statedKey))
                .build())
        .commit();
    assertThat(refreshAndScan(isCatalogOpen ? earlierCatalog : openCatalog(), "id", "id=7"))
        .isEmpty();
  }

  @Test
  void verifiesBoundsOfFileThatArrivesBetweenEqualityDeletes() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    // A table that is clustered by tenant has its files verified without any delete.
    appendFile("a", ROWS.replace("12000", "100, 20000"), "", FIELD_IDS);
    long firstSnapshotId = table.currentSnapshot().snapshotId();
    deleteIdWithBounds(3);
    RefreshingCatalog catalog = openCatalog();
    table.manageSnapshots().rollbackTo(firstSnapshotId).commit();
    Path data = files.writeFile("t/data/b.parquet", ROWS + " WHERE i BETWEEN 10 AND 19", FIELD_IDS);
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(data.toString())
                .withFileSizeInBytes(Files.size(data))
                .withMetrics(describeBounds(1, Types.IntegerType.get(), 10, 14))
                .withRecordCount(10)
                .build())
        .commit();
    assertThat(refreshAndScan(catalog, "id", "id=19")).containsExactly("19");

    deleteIdWithBounds(19);
    assertThat(refreshAndScan(catalog, "id", "id=19")).isEmpty();
  }

  @Test
  void verifiesBoundsOfSmallDeleteFileWhoseKeysExceedCoordinatorMemory() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    Path data = files.writeFile("t/data/a.parquet", ROWS + " WHERE i < 10", FIELD_IDS);
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(data.toString())
                .withFileSizeInBytes(Files.size(data))
                .withMetrics(describeBounds(1, Types.IntegerType.get(), 0, 9))
                .withRecordCount(10)
                .build())
        .commit();
    Path keys =
        files.writeFile(
            "t/data/keys.parquet",
            "SELECT i::INTEGER AS id FROM range(9, 2000000) t(i)",
            "FIELD_IDS {id: 1}, PARQUET_VERSION v2");
    assertThat(Files.size(keys)).isLessThan(1 << 20);
    table
        .newRowDelta()
        .addDeletes(
            describeDeletes(keys)
                .ofEqualityDeletes(1)
                .withMetrics(describeBounds(1, Types.IntegerType.get(), 10, 2000000))
                .build())
        .commit();
    RefreshingCatalog catalog =
        new TestWorker(directory.toString(), 1 << 24).getStorage().openCatalog("tenant_id");
    // Waits for the background check, which a later refresh collects.
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (!refreshAndScan(catalog, "id", "id=9").isEmpty()) {
      assertThat(System.nanoTime() - deadlineNanos).isNegative();
      Thread.sleep(20);
    }
  }

  private void deleteIdWithBounds(int id) throws Exception {
    Path keys =
        files.writeFile(
            "t/data/keys%d.parquet".formatted(id),
            "SELECT %d AS id".formatted(id),
            "FIELD_IDS {id: 1}");
    table
        .newRowDelta()
        .addDeletes(
            describeDeletes(keys)
                .ofEqualityDeletes(1)
                .withMetrics(describeBounds(1, Types.IntegerType.get(), id, id))
                .build())
        .commit();
  }

  @Test
  void appliesPositionDeletesDespiteWrongBoundsOfTheirLocations() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    Path first = appendFile("a", ROWS, "", FIELD_IDS);
    Path second = appendFile("b", ROWS, "", FIELD_IDS);
    Path positions =
        files.writeFile(
            "t/data/positions.parquet",
            "SELECT unnest(['%s', '%s']) AS file_path, 7::BIGINT AS pos".formatted(first, second));
    Metrics bounds =
        describeBounds(
            MetadataColumns.DELETE_FILE_PATH.fieldId(),
            Types.StringType.get(),
            first.toString(),
            first.toString());
    table
        .newRowDelta()
        .addDeletes(describeDeletes(positions).ofPositionDeletes().withMetrics(bounds).build())
        .commit();
    assertThat(refreshAndScan(openCatalog(), "id", "id=7")).isEmpty();
  }

  private static Metrics describeBounds(
      int fieldId, org.apache.iceberg.types.Type type, Object min, Object max) {
    return new Metrics(
        1L,
        null,
        null,
        Map.of(fieldId, 0L),
        null,
        Map.of(fieldId, Conversions.toByteBuffer(type, min)),
        Map.of(fieldId, Conversions.toByteBuffer(type, max)));
  }

  @Test
  void servesCompactedFilesWhileWorkersLoadTheirReplacement() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    String rows = ROWS.replace("12000", "70000");
    DataFile first = writeDataFile("a", rows, 70_000);
    table.newAppend().appendFile(first).commit();
    RefreshingCatalog catalog = openCatalog();
    DataFile second = writeDataFile("b", rows, 70_000);
    table.newAppend().appendFile(second).commit();
    String compactedRows = rows + " UNION ALL " + rows;
    DataFile compacted = writeDataFile("c", compactedRows, 140_000);
    table.newRewrite().deleteFile(first).deleteFile(second).addFile(compacted).commit();
    appendFile("d", ROWS, "", FIELD_IDS);
    String allRows = compactedRows + " UNION ALL " + ROWS;

    List<Integer> partCounts = new ArrayList<>();
    for (int refresh = 0; refresh < 4; refresh++) {
      assertRows(catalog, allRows);
      partCounts.add(countScannedParts(catalog));
    }
    assertThat(partCounts).containsExactly(3, 3, 3, 2);

    table
        .newRewrite()
        .deleteFile(compacted)
        .addFile(writeDataFile("e", compactedRows, 140_000))
        .commit();
    deleteTenant(1);
    assertRows(catalog, "FROM (" + allRows + ") WHERE tenant_id <> 1");
  }

  @Test
  void keepsCachedColumnsAcrossSchemaChanges() throws Exception {
    createTable(3, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    RefreshingCatalog catalog =
        new TestWorker(directory.toString(), 1 << 28).getStorage().openCatalog("tenant_id");
    StorageConfig config =
        TestWorker.configureDisk(directory.toString(), directory.resolve("_cache"), 1 << 26);
    worker = new TestWorker(config, 1 << 24);
    assertRows(catalog, ROWS);
    worker.runOperations();
    long readBytes = worker.getCache().getReadBytes();

    table.updateSchema().deleteColumn("id").commit();
    assertRows(catalog, "SELECT tenant_id, name FROM (" + ROWS + ")");
    assertThat(worker.getCache().getReadBytes()).isEqualTo(readBytes);
    assertThat(worker.getCache().getDiskReadBytes()).isZero();
    worker.runOperations();
    assertThat(worker.getCache().countGroups()).isEqualTo(1);

    worker.getStorage().close();
    worker = new TestWorker(config, 1 << 24);
    table.updateSchema().moveFirst("name").commit();
    assertRows(catalog, "SELECT name, tenant_id FROM (" + ROWS + ")");
    assertThat(worker.getCache().getReadBytes()).isZero();

    table
        .updateSchema()
        .deleteColumn("name")
        .addColumn("name", Types.StringType.get(), Literal.of("none"))
        .commit();
    assertRows(catalog, "SELECT tenant_id, 'none' AS name FROM (" + ROWS + ")");
    worker.getStorage().close();
  }

  /** The groups have tenants or none, and are small or stored. Tenant 7 shares a remainder. */
  @ParameterizedTest
  @CsvSource({"tenant_id, 12000", "tenant_id, 150000", "absent, 12000", "absent, 150000"})
  void erasesMaskedRowsAndStillServesOtherSnapshots(String tenantColumn, int rowCount)
      throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    String rows =
        "SELECT i::INTEGER AS id, if(i < 100, 7, i %% 7)::INTEGER AS tenant_id, 'n' || i %% 5 AS name FROM range(%d) t(i)"
            .formatted(rowCount);
    appendFile("a", rows, "", FIELD_IDS);
    long firstSnapshotId = table.currentSnapshot().snapshotId();
    RefreshingCatalog catalog =
        new TestWorker(directory.toString(), 1 << 28).getStorage().openCatalog(tenantColumn);
    StorageConfig config =
        TestWorker.configureDisk(directory.toString(), directory.resolve("_cache"), 1 << 27);
    worker = new TestWorker(config, 1 << 27);
    assertRows(catalog, rows);
    TableSnapshot oldSnapshot = catalog.getSnapshot().findTable("t");
    worker.runOperations();

    Path keys =
        files.writeFile("t/data/keys.parquet", "SELECT 'n2' AS name", "FIELD_IDS {name: 3}");
    table.newRowDelta().addDeletes(describeDeletes(keys).ofEqualityDeletes(3).build()).commit();
    deleteTenant(1);
    String remainingRows = "FROM (%s) WHERE name <> 'n2' AND tenant_id <> 1".formatted(rows);
    assertRows(catalog, remainingRows);
    worker.runOperations();
    int remainingCount = worker.readTable(catalog.getSnapshot().findTable("t")).size();
    assertThat(countCachedRows()).isEqualTo(remainingCount);
    long readBytes = worker.getCache().getReadBytes();
    assertRows(catalog, remainingRows);
    assertThat(worker.getCache().getReadBytes()).isEqualTo(readBytes);

    assertThat(worker.readTable(oldSnapshot)).hasSize(rowCount);
    assertThat(countCachedRows()).isEqualTo(remainingCount);

    worker.getStorage().close();
    worker = new TestWorker(config, 1 << 27);
    assertRows(catalog, remainingRows);
    worker.runOperations();
    assertThat(countCachedRows()).isEqualTo(remainingCount);
    assertThat(worker.getCache().getDiskReadBytes() > 0)
        .isEqualTo(rowCount > SourceChunk.MAX_ROW_COUNT);

    table.manageSnapshots().rollbackTo(firstSnapshotId).commit();
    for (int scan = 0; scan < 3; scan++) {
      assertRows(catalog, rows);
      worker.advanceTime(PartInventory.RETENTION_TIME);
    }
    assertThat(countCachedRows()).isEqualTo(rowCount);
    worker.getStorage().close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"tenant_id", "absent"})
  void erasesAllRowsOfFile(String tenantColumn) throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    String rows = ROWS.replace("i % 7", "1");
    appendFile("a", rows, "", FIELD_IDS);
    RefreshingCatalog catalog = worker.getStorage().openCatalog(tenantColumn);
    assertRows(catalog, rows);
    deleteTenant(1);
    for (int scan = 0; scan < 2; scan++) {
      assertRows(catalog, rows + " WHERE false");
      worker.runOperations();
    }
    assertThat(countCachedRows()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void loadsColdGroupWithoutDeletedTenant(int tenant) throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    String rows = ROWS.replace("i % 7", "i // 4096");
    appendFile("a", rows, "", FIELD_IDS);
    deleteTenant(tenant);
    assertRows(openCatalog(), "FROM (%s) WHERE tenant_id <> %d".formatted(rows, tenant));
  }

  /**
   * Each snapshot gives the rows that it gave on a new worker, whatever has been erased, merged,
   * copied or evicted since.
   */
  @ParameterizedTest
  @CsvSource({"1, tenant_id", "2, tenant_id", "3, absent"})
  void keepsRowsOfEverySnapshotDuringErasures(int seed, String tenantColumn) throws Exception {
    Random random = new Random(seed);
    createTable(2, PartitionSpec.unpartitioned());
    RefreshingCatalog catalog =
        new TestWorker(directory.toString(), 1 << 28).getStorage().openCatalog(tenantColumn);
    TestWorker[] workers = new TestWorker[2];
    IntConsumer starter =
        index -> {
          workers[index] =
              new TestWorker(
                  TestWorker.configureDisk(
                      directory.toString(), directory.resolve("_cache" + index), 1 << 27),
                  48 << 20);
          workers[index]
              .getCache()
              .getLoader()
              .setPeers((request, _) -> workers[1 - index].answerRequest(request), 1 + seed % 2);
        };
    IntStream.range(0, workers.length).forEach(starter);
    List<Long> snapshotIds = new ArrayList<>();
    List<Map.Entry<TableSnapshot, Long>> checksums = new ArrayList<>();
    for (int step = 0; step < 14; step++) {
      int kind = step < 2 ? 0 : random.nextInt(6);
      if (kind == 0) {
        int rowCount = random.nextBoolean() ? 30_000 : 9000;
        appendFile(
            "rows" + step,
            "SELECT (i + %d)::INTEGER AS id, (i * i // %d)::INTEGER AS tenant_id, 'n' || i %% 50 AS name FROM range(%d) t(i)"
                .formatted(step * 100_000, rowCount * rowCount / 8, rowCount),
            "",
            FIELD_IDS);
      } else if (kind == 1) {
        table
            .manageSnapshots()
            .setCurrentSnapshot(snapshotIds.get(random.nextInt(snapshotIds.size())))
            .commit();
      } else {
        boolean deletesTenant = kind == 2;
        Path keys =
            files.writeFile(
                "t/data/keys" + step + ".parquet",
                deletesTenant
                    ? "SELECT %d AS tenant_id".formatted(random.nextInt(8))
                    : "SELECT 'n%d' AS name".formatted(random.nextInt(50)),
                deletesTenant ? "FIELD_IDS {tenant_id: 2}" : "FIELD_IDS {name: 3}");
        table
            .newRowDelta()
            .addDeletes(describeDeletes(keys).ofEqualityDeletes(deletesTenant ? 2 : 3).build())
            .commit();
      }
      snapshotIds.add(table.currentSnapshot().snapshotId());
      catalog.refreshSnapshot();
      TableSnapshot latest = catalog.getSnapshot().findTable("t");
      checksums.add(
          Map.entry(latest, sumRowHashes(new TestWorker(directory.toString(), 1 << 28), latest)));
      for (int scan = 0; scan < 4; scan++) {
        int index = random.nextInt(workers.length);
        TestWorker reader = workers[index];
        var expected =
            random.nextInt(3) > 0
                ? checksums.getLast()
                : checksums.get(random.nextInt(checksums.size()));
        reader.setScanInterleaving(() -> reader.runRandomOperation(random));
        assertThat(sumRowHashes(reader, expected.getKey())).isEqualTo(expected.getValue());
        reader.advanceTime(Duration.ofSeconds(random.nextInt(20)));
        switch (random.nextInt(5)) {
          case 0 -> reader.evictBytes(random.nextInt(1 << 20));
          case 1 -> {
            reader.getStorage().close();
            starter.accept(index);
          }
          default -> reader.runOperations();
        }
      }
    }
    Arrays.stream(workers).forEach(each -> each.getStorage().close());
  }

  private static long sumRowHashes(TestWorker reader, TableSnapshot snapshot) {
    return reader.readTable(snapshot).stream()
        .mapToLong(row ->
            row.stream().mapToLong(VectorHasher::hashValue).reduce(0, VectorHasher::hashWords))
        .sum();
  }

  /** The second delete file fails the read, so no part's deletes are complete. */
  @Test
  void countsEachReadOfDeleteFileAsProgressOfAllWaiters() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    deleteTenant(1);
    deleteTenant(2);
    Manifest manifest =
        TestWorker.listManifests(openCatalog().getSnapshot().findTable("t")).getFirst();
    Files.delete(directory.resolve("t/data/keys2.parquet"));
    CachedTable cached = worker.getCache().getTable(manifest.table());
    ReadProgress first = new ReadProgress();
    ReadProgress second = new ReadProgress();
    PartDeletes.Reader reader =
        (definition, parts) -> {
          assertThat(second.runReads(() -> cached.tryOpenManifestView(manifest, _ -> {}) == null))
              .isTrue();
          return definition.findDeletedRows(parts, cached.getResources().footers());
        };

    assertFailure(
        () -> first.runReads(() -> cached.openManifestViews(List.of(manifest), reader)),
        SqlState.UNDEFINED_FILE,
        "keys2");
    assertThat(List.of(first.pollProgress(), second.pollProgress())).containsOnly(true);
  }

  @Test
  void deletesCachedPartWhoseAnnouncedDeletesNoScanReads() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    RefreshingCatalog catalog = openCatalog();
    PartInventory inventory = new PartInventory();
    for (int tenant = 0; tenant < 2; tenant++) {
      assertRows(catalog, "FROM (%s) WHERE tenant_id >= %d".formatted(ROWS, tenant));
      inventory.updateSnapshot(catalog.getSnapshot(), 0);
      worker.getCache().announceVersions(inventory.takeChangedVersionIds());
      worker.runOperations();
      assertThat(countCachedRows()).isPositive();
      deleteTenant(tenant);
    }
    catalog.refreshSnapshot();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);
    worker.getCache().announceVersions(inventory.takeChangedVersionIds());
    worker.runOperations();
    assertThat(worker.getCache().countGroups()).isZero();
  }

  @Test
  void deletesMaskedRowsThatAnOlderSnapshotHasLoaded() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    RefreshingCatalog catalog = openCatalog();
    TableSnapshot oldSnapshot = catalog.getSnapshot().findTable("t");
    deleteTenant(1);
    catalog.refreshSnapshot();
    PartInventory inventory = new PartInventory();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);
    var _ = inventory.takeChangedVersionIds();

    assertThat(worker.readTable(oldSnapshot)).hasSize(12000);
    inventory.addLateManifests(TestWorker.listManifests(oldSnapshot), 0);
    worker.getCache().announceVersions(inventory.takeChangedVersionIds());
    worker.runOperations();
    assertThat(worker.getCache().countGroups()).isZero();
  }

  @Test
  void keepsGroupWhileOlderAndCurrentSnapshotAlternate() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    RefreshingCatalog catalog = openCatalog();
    Manifest older = TestWorker.listManifests(catalog.getSnapshot().findTable("t")).getFirst();
    deleteTenant(1);
    catalog.refreshSnapshot();
    Manifest current = TestWorker.listManifests(catalog.getSnapshot().findTable("t")).getFirst();
    CachedTable cached = worker.getCache().getTable(current.table());

    Set<FileGroup> currentGroups = new HashSet<>();
    for (int round = 0; round < 10; round++) {
      currentGroups.add(cached.openManifestView(current).views().getFirst().getGroup());
      var _ = cached.openManifestView(older);
      worker.advanceTime(PartInventory.RETENTION_TIME);
    }
    assertThat(currentGroups).hasSize(2);

    worker.runOperations();
    assertThat(cached.listGroups()).noneMatch(group -> group.getErasedRows().isEmpty());
  }

  @Test
  void erasesRowsThatAreDeletedAfterRollback() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    long firstSnapshotId = table.currentSnapshot().snapshotId();
    deleteTenant(1);
    RefreshingCatalog catalog = openCatalog();
    assertRows(catalog, "FROM (%s) WHERE tenant_id <> 1".formatted(ROWS));
    worker.runOperations();
    assertThat(countCachedRows()).isEqualTo(12000 - 1715);

    table.manageSnapshots().rollbackTo(firstSnapshotId).commit();
    deleteTenant(2);
    assertRows(catalog, "FROM (%s) WHERE tenant_id <> 2".formatted(ROWS));
    worker.runOperations();
    assertThat(countCachedRows()).isEqualTo(12000 - 1715 - 1714);
    assertRows(catalog, "FROM (%s) WHERE tenant_id <> 2".formatted(ROWS));
  }

  private int countCachedRows() {
    return worker
        .getCache()
        .streamTables()
        .flatMap(cached -> cached.listGroups().stream())
        .flatMap(group -> group.listEntries(TenantBuckets.selectAllBuckets()).stream())
        .mapToInt(BucketDirectory.Entry::rowCount)
        .sum();
  }

  @Test
  void takesDeletedRowsFromAnotherWorker() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    appendFile("b", ROWS + " WHERE i > 99", "", FIELD_IDS);
    String allRows = "FROM (%1$s UNION ALL %1$s WHERE i > 99)".formatted(ROWS);
    RefreshingCatalog catalog =
        new TestWorker(directory.toString(), 1 << 28).getStorage().openCatalog("tenant_id");
    assertRows(catalog, allRows);
    TestWorker peer = new TestWorker(directory.toString(), 1 << 28);
    worker.getCache().getLoader().setPeers((request, _) -> peer.answerRequest(request), 2);
    long readBytes = worker.getCache().getReadBytes();

    for (int tenant = 0; tenant < 2; tenant++) {
      deleteTenant(tenant);
      catalog.refreshSnapshot();
      var _ =
          worker
              .getCache()
              .getPreloader()
              .loadArrivals(
                  TestWorker.listManifests(catalog.getSnapshot().findTable("t")), new BitSet());
      worker.runOperations();
      assertRows(catalog, allRows + " WHERE tenant_id > " + tenant);
    }
    assertThat(worker.getCache().getReadBytes()).isEqualTo(readBytes);
  }

  @Test
  void unitesEqualityDeletesOfAnySizeThatRepeatKeys() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    for (int divisor = 5; divisor <= 9; divisor++) {
      // The first file has more keys than the table has rows.
      Path keys =
          files.writeFile(
              "t/data/keys" + divisor + ".parquet",
              "SELECT i::INTEGER AS id FROM range(0, %d, %d) t(i)"
                  .formatted(divisor == 5 ? 99_000 : 12_000, divisor),
              "FIELD_IDS {id: 1}");
      table.newRowDelta().addDeletes(describeDeletes(keys).ofEqualityDeletes(1).build()).commit();
      if (divisor == 7) {
        appendFile("b", ROWS, "", FIELD_IDS);
      }
    }
    assertRows(
        worker.getStorage().openCatalog("tenant_id"),
        """
        FROM (FROM (%1$s) WHERE id %% 5 > 0 AND id %% 6 > 0 AND id %% 7 > 0 UNION ALL %1$s)
        WHERE id %% 8 > 0 AND id %% 9 > 0
        """
            .formatted(ROWS));
  }

  @Test
  void refusesEqualityDeletesThatExceedPool() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    Path keys =
        files.writeFile(
            "t/data/keys.parquet",
            "SELECT i::INTEGER AS id FROM range(1, 1000000) t(i)",
            "FIELD_IDS {id: 1}");
    table.newRowDelta().addDeletes(describeDeletes(keys).ofEqualityDeletes(1).build()).commit();
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("0");
    worker = new TestWorker(directory.toString(), 1 << 24);
    assertFailure(() -> refreshAndScan(openCatalog(), "id"), SqlState.OUT_OF_MEMORY, "memory");
  }

  @Test
  void appliesDeletionVectors() throws Exception {
    createTable(3, PartitionSpec.unpartitioned());
    Path first = appendFile("a", ROWS, "", FIELD_IDS);
    BaseDVFileWriter writer =
        new BaseDVFileWriter(
            OutputFileFactory.builderFor(table, 1, 1).format(FileFormat.PUFFIN).build(), _ -> null);
    try (writer) {
      for (int position = 5; position < 12000; position += 11) {
        writer.delete(first.toString(), position, table.spec(), null);
      }
    }
    table.newRowDelta().addDeletes(writer.result().deleteFiles().getFirst()).commit();
    assertRows(worker.getStorage().openCatalog("tenant_id"), ROWS + " WHERE i % 11 <> 5");
  }

  @Test
  void readsMigratedFilesThroughNameMappingAndPartitionValues() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("tenant_id").build());
    appendFile("a", "SELECT 1 AS id, 'x' AS name", "tenant_id=42", "COMPRESSION snappy");
    RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id");
    assertThatThrownBy(() -> refreshAndScan(catalog, "id")).hasMessageContaining("name mapping");
    String mapping = NameMappingParser.toJson(MappingUtil.create(SCHEMA));
    table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
    assertRows(catalog, "SELECT 1 AS id, 42 AS tenant_id, 'x' AS name");
  }

  @Test
  void rejectsDataFileInAnotherFormat() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(directory + "/t/data/a.orc")
                .withFileSizeInBytes(9)
                .withRecordCount(1)
                .build())
        .commit();
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.FEATURE_NOT_SUPPORTED, "a.orc");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy"})
  void readsCompressedManifests(String codec) throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    table.updateProperties().set("write.manifest.compression-codec", codec).commit();
    appendFile("a", ROWS + " LIMIT 1", "", FIELD_IDS);
    Path manifest = Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path());
    assertThat(Files.readString(manifest, StandardCharsets.ISO_8859_1))
        .containsAnyOf("zstandard", "snappy");
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("0");
  }

  @Test
  void resolvesStructMembersById() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    table
        .updateSchema()
        .addColumn(
            "point",
            Types.StructType.of(
                NestedField.optional(
                    1, "x", Types.ListType.ofOptional(2, Types.IntegerType.get()))))
        .commit();
    appendFile(
        "a",
        "FROM (VALUES ({'x': [1, 2]}), (NULL), ({'x': []})) t(point)",
        "",
        "FIELD_IDS {point: {__duckdb_field_id: 4, x: {__duckdb_field_id: 5, element: 6}}}");
    RefreshingCatalog catalog = openCatalog();
    table.updateSchema().renameColumn("point.x", "y").commit();
    table.updateSchema().addColumn("point", "x", Types.StringType.get()).commit();
    assertThat(refreshAndScan(catalog, "point"))
        .containsExactly("", "{\"y\":[1,2],\"x\":null}", "{\"y\":[],\"x\":null}");
    table.updateSchema().deleteColumn("point.y").commit();
    assertThat(refreshAndScan(catalog, "point"))
        .containsExactly("", "{\"x\":null}", "{\"x\":null}");
  }

  @Test
  void followsVersionHintAndReplacedMetadataFile() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS + " LIMIT 1", "", FIELD_IDS);
    Path hinted = Path.of(table.operations().current().metadataFileLocation());
    appendFile("b", ROWS + " LIMIT 2", "", FIELD_IDS);
    writeText("t/metadata/version-hint.text", "1\n");
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id")).containsExactly("0");
    Files.write(
        hinted, Files.readAllBytes(Path.of(table.operations().current().metadataFileLocation())));
    assertThat(refreshAndScan(catalog, "id")).containsExactly("0", "0", "1");
  }

  @Test
  void refusesVersionThatOnlyCatalogCanConfirm() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS + " LIMIT 1", "", FIELD_IDS);
    appendFile("b", ROWS + " LIMIT 2", "", FIELD_IDS);
    worker = new TestWorker(StorageConfig.forDirectory(directory.toString()), 1 << 28);
    RefreshingCatalog catalog = openCatalog();
    assertFailure(
        () -> refreshAndScan(catalog, "id"),
        SqlState.FEATURE_NOT_SUPPORTED,
        "--iceberg-guess-version");
    writeText("t/metadata/version-hint.text", "1");
    assertThat(refreshAndScan(catalog, "id")).containsExactly("0");
    assertThat(catalog.getSnapshot().getWarnings().get("t").fileCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "0", ""})
  void readsRenamedMetadataFileThatIsLaterThanHint(String hint) throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    for (String name : List.of("v1", "v2", "12345678-1234-1234-1234-123456789abc")) {
      appendFile(name, ROWS + " LIMIT 1", "", FIELD_IDS);
      writeText(
          "u/metadata/" + name + ".metadata.json",
          TableMetadataParser.toJson(table.operations().current()));
    }
    writeText("u/metadata/version-hint.text", hint);
    worker = new TestWorker(StorageConfig.forDirectory(directory.toString()), 1 << 28);
    assertThat(openCatalog().getSnapshot().findTable("u").getRowCount()).isEqualTo(2);
  }

  @Test
  void refusesDataFilesBeforeFirstCommit() throws Exception {
    files.writeFile("t/data/a.parquet", ROWS, FIELD_IDS);
    RefreshingCatalog catalog = openCatalog();
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.UNDEFINED_TABLE, "no committed");
    createTable(2, PartitionSpec.unpartitioned());
    assertThat(refreshAndScan(catalog, "id")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readsNewContentOfFileThatIsAddedAgain(int formatVersion) throws Exception {
    createTable(formatVersion, PartitionSpec.unpartitioned());
    Path path = appendFile("a", "SELECT 1 AS id", "", "FIELD_IDS {id: 1}");
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
    table.newDelete().deleteFile(path.toString()).commit();
    appendFile("a", "SELECT 2 AS id", "", "FIELD_IDS {id: 1}");
    assertThat(refreshAndScan(catalog, "id")).containsExactly("2");

    byte[] descriptor = getFirstDescriptor(catalog);
    table.rewriteManifests().clusterBy(_ -> 0).commit();
    catalog.refreshSnapshot();
    assertThat(getFirstDescriptor(catalog)).isEqualTo(descriptor);
  }

  @Test
  void appliesNoOlderDeleteToManifestThatIsCommittedAgain() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    DataFile file = writeDataFile("a", ROWS, 12000);
    var writer =
        ManifestFiles.write(
            2, table.spec(), table.io().newOutputFile(directory + "/load.avro"), null);
    try (writer) {
      writer.add(file);
    }
    table.newFastAppend().appendManifest(writer.toManifestFile()).commit();
    deleteTenant(1);
    RefreshingCatalog catalog = openCatalog();
    assertRows(catalog, "FROM (%s) WHERE tenant_id IS DISTINCT FROM 1".formatted(ROWS));

    table.newDelete().deleteFile(file).commit();
    table.newFastAppend().appendManifest(writer.toManifestFile()).commit();
    assertRows(catalog, ROWS);
  }

  @Test
  void prefersPartitionValueToMappedColumn() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("tenant_id").build());
    appendFile("a", "SELECT 1 AS id, 1 AS tenant_id", "tenant_id=7", "COMPRESSION snappy");
    String mapping = NameMappingParser.toJson(MappingUtil.create(SCHEMA));
    table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
    assertThat(refreshAndScan(openCatalog(), "id", "tenant_id")).containsExactly("1|7");
  }

  @Test
  void readsMappedFileWhoseColumnsWereAllDropped() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", "SELECT 1 AS id", "", "COMPRESSION snappy");
    String mapping = NameMappingParser.toJson(MappingUtil.create(SCHEMA));
    table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
    table.updateSchema().deleteColumn("id").commit();
    assertThat(refreshAndScan(openCatalog(), "name")).containsExactly("");
  }

  @Test
  void keepsPartsWithPartitionValuesWhenColumnsMove() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("tenant_id").build());
    appendFile("a", "SELECT 1 AS id, 'x' AS name", "tenant_id=7", "FIELD_IDS {id: 1, name: 3}");
    RefreshingCatalog catalog = openCatalog();
    byte[] descriptor = getFirstDescriptor(catalog);
    table.updateSchema().deleteColumn("id").commit();
    assertThat(refreshAndScan(catalog, "tenant_id", "name")).containsExactly("7|x");
    assertThat(getFirstDescriptor(catalog)).isEqualTo(descriptor);
  }

  @Test
  void comparesNanosecondsOfEqualityDelete() throws Exception {
    createTable(3, PartitionSpec.unpartitioned());
    table.updateSchema().addColumn("time", Types.TimestampNanoType.withoutZone()).commit();
    String rows =
        "SELECT i::INTEGER AS id, ('2024-01-01 00:00:00.000000' || nullif(i, 4))::TIMESTAMP_NS AS time FROM range(5) t(i)";
    String fieldIds = "FIELD_IDS {id: 1, time: 4}";
    appendFile("a", rows, "", fieldIds);
    appendFile("b", "SELECT 5 AS id", "", "FIELD_IDS {id: 1}");
    Path keys = files.writeFile("t/data/keys.parquet", rows + " WHERE i IN (2, 4)", fieldIds);
    table.newRowDelta().addDeletes(describeDeletes(keys).ofEqualityDeletes(4).build()).commit();
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("0", "1", "3");
  }

  @Test
  void ignoresBoundsOfDateThatBecameTimestamp() {
    Schema promoted =
        new Schema(NestedField.optional(1, "time", Types.TimestampType.withoutZone()));
    PartitionSpec spec = PartitionSpec.unpartitioned();
    IcebergSchema schema =
        IcebergSchema.convertSchema(TableMetadata.newTableMetadata(promoted, spec, "/t", Map.of()));
    Map<Integer, ByteBuffer> bounds =
        Map.of(1, Conversions.toByteBuffer(Types.DateType.get(), 20_000));
    DataFile file =
        DataFiles.builder(spec)
            .withPath("/t/a.parquet")
            .withFileSizeInBytes(1)
            .withMetrics(new Metrics(1L, null, null, Map.of(1, 0L), null, bounds, bounds))
            .build();
    assertThat(schema.getRanges(file, List.of(0))).isEmpty();
  }

  @Test
  void limitsDamageToRangeOfItsPartition() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).truncate("id", 10).build());
    appendFile("a", "SELECT 1 AS id", "id_trunc=0", "FIELD_IDS {id: 1}");
    Map<Integer, ByteBuffer> bounds =
        Map.of(1, Conversions.toByteBuffer(Types.IntegerType.get(), 11));
    Path damaged = writeText("t/data/b.parquet", "PAR1 damaged footer PAR1");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(damaged.toString())
                .withPartitionPath("id_trunc=10")
                .withFileSizeInBytes(Files.size(damaged))
                .withMetrics(new Metrics(1L, null, null, Map.of(1, 0L), null, bounds, bounds))
                .build())
        .commit();
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id", "id=1")).containsExactly("1");
    assertFailure(
        () -> refreshAndScan(catalog, "id", "id=11"), SqlState.DATA_CORRUPTED, "b.parquet");
  }

  @Test
  void readsTableThatWasDroppedAndCreatedAgain() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS + " WHERE i = 1", "", FIELD_IDS);
    appendFile("b", ROWS + " WHERE i = 2", "", FIELD_IDS);
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "2");
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS + " WHERE i = 3", "", FIELD_IDS);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("3");
  }

  @Test
  void readsOnlyNewManifestsAndFiles() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS + " LIMIT 1", "", FIELD_IDS);
    Path manifest = Path.of(table.currentSnapshot().allManifests(table.io()).getFirst().path());
    RefreshingCatalog catalog = openCatalog();
    appendFile("b", ROWS + " LIMIT 1", "", FIELD_IDS);
    Files.delete(manifest);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("0", "0");
  }

  @Test
  void limitsDeletesAndDamageToTheirPartitions() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("tenant_id").build());
    for (int tenant = 1; tenant <= 3; tenant++) {
      appendFile(
          "f" + tenant, "FROM (VALUES (1), (2)) t(id)", "tenant_id=" + tenant, "FIELD_IDS {id: 1}");
    }
    Path keys = files.writeFile("t/data/keys.parquet", "SELECT 1 AS id", "FIELD_IDS {id: 1}");
    table
        .newRowDelta()
        .addDeletes(
            describeDeletes(keys).withPartitionPath("tenant_id=1").ofEqualityDeletes(1).build())
        .commit();
    Files.delete(directory.resolve("t/data/f3.parquet"));
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id", "tenant_id=1")).containsExactly("2");
    assertThat(refreshAndScan(catalog, "id", "tenant_id=2")).containsExactly("1", "2");
    assertFailure(
        () -> refreshAndScan(catalog, "id", "tenant_id=3"), SqlState.UNDEFINED_FILE, "f3.parquet");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsDamagedDeleteFileToItsPartition(boolean hasFooter) throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("tenant_id").build());
    appendFile("a", "SELECT 1 AS id", "tenant_id=1", "FIELD_IDS {id: 1}");
    appendFile("b", "SELECT 2 AS id", "tenant_id=2", "FIELD_IDS {id: 1}");
    Path keys = files.writeFile("t/data/keys.parquet", "SELECT 2 AS id", "FIELD_IDS {id: 1}");
    Files.write(keys, new byte[hasFooter ? 20 : (int) Files.size(keys)], StandardOpenOption.WRITE);
    table
        .newRowDelta()
        .addDeletes(
            describeDeletes(keys).withPartitionPath("tenant_id=2").ofEqualityDeletes(1).build())
        .commit();
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id", "tenant_id=1")).containsExactly("1");
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.DATA_CORRUPTED, "keys.parquet");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void limitsDeleteFileThatOnlyWorkerFindsDamagedToItsPartition(int rowCount) throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("tenant_id").build());
    for (int tenant = 1; tenant <= 3; tenant++) {
      appendFile(
          "rows" + tenant,
          "SELECT i::INTEGER AS id FROM range(%d) t(i)".formatted(rowCount + 1),
          "tenant_id=" + tenant,
          "FIELD_IDS {id: 1}");
      Path keys =
          files.writeFile(
              "t/data/keys" + tenant + ".parquet", "SELECT 0 AS id", "FIELD_IDS {id: 1}");
      table
          .newRowDelta()
          .addDeletes(
              describeDeletes(keys)
                  .withPartitionPath("tenant_id=" + tenant)
                  .ofEqualityDeletes(1)
                  .build())
          .commit();
    }
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    for (String name : List.of("keys2", "keys3")) {
      Files.write(
          directory.resolve("t/data/" + name + ".parquet"), new byte[20], StandardOpenOption.WRITE);
    }
    assertThat(scanTable(snapshot, "id", "tenant_id=1")).hasSize(rowCount).doesNotContain("0");
    assertFailure(
        () -> scanTable(snapshot, "id", "tenant_id=3"), SqlState.DATA_CORRUPTED, "keys3.parquet");
    assertFailure(() -> scanTable(snapshot, "id"), SqlState.DATA_CORRUPTED, "keys");
  }

  @Test
  void limitsDamagedPageOfLargeDeleteFileToItsPartitionUntilItIsRestored() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("tenant_id").build());
    appendFile("a", "SELECT 1 AS id", "tenant_id=1", "FIELD_IDS {id: 1}");
    appendFile("b", "SELECT 2 AS id", "tenant_id=2", "FIELD_IDS {id: 1}");
    Path keys =
        files.writeFile(
            "t/data/keys.parquet",
            "SELECT i::INTEGER AS id FROM range(300000) t(i)",
            "FIELD_IDS {id: 1}",
            "COMPRESSION uncompressed");
    assertThat(Files.size(keys)).isGreaterThan(1 << 20);
    byte[] content = Files.readAllBytes(keys);
    Files.write(keys, new byte[20], StandardOpenOption.WRITE);
    table
        .newRowDelta()
        .addDeletes(
            describeDeletes(keys).withPartitionPath("tenant_id=2").ofEqualityDeletes(1).build())
        .commit();
    RefreshingCatalog catalog = openCatalog();
    awaitUnreadableFileCount(catalog, 1);
    assertThat(refreshAndScan(catalog, "id", "tenant_id=1")).containsExactly("1");
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.DATA_CORRUPTED, "keys.parquet");
    Files.write(keys, content);
    awaitUnreadableFileCount(catalog, 0);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
  }

  @Test
  void readsDataFileAgainAfterItIsRestored() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    Path path = appendFile("a", "SELECT 1 AS id", "", "FIELD_IDS {id: 1}");
    byte[] content = Files.readAllBytes(path);
    Files.write(path, new byte[content.length]);
    RefreshingCatalog catalog = openCatalog();
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.DATA_CORRUPTED, "a.parquet");
    Files.write(path, content);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
  }

  @Test
  void readsEqualityIdsThatAreDeclaredAsLong() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS, "", FIELD_IDS);
    deleteTenant(3);
    Path manifest = Path.of(table.currentSnapshot().deleteManifests(table.io()).getFirst().path());
    String content = Files.readString(manifest, StandardCharsets.ISO_8859_1);
    // The schema keeps its length at the expense of the field's comment.
    String changed =
        content.replaceFirst("\"int\"(,\"element-id\":136.{0,60}Equality) ", "\"long\"$1");
    assertThat(changed).hasSameSizeAs(content).isNotEqualTo(content);
    Files.writeString(manifest, changed, StandardCharsets.ISO_8859_1);
    assertRows(openCatalog(), "FROM (%s) WHERE tenant_id <> 3".formatted(ROWS));
  }

  @Test
  void appliesEqualityDeletesToDerivedColumns() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    table
        .updateSchema()
        .addColumn(
            "point", Types.StructType.of(NestedField.optional(1, "x", Types.IntegerType.get())))
        .commit();
    appendFile(
        "a",
        "SELECT i::INTEGER AS tenant_id, {'x': 10 * i::INTEGER} AS point FROM range(3) t(i)",
        "",
        "FIELD_IDS {tenant_id: 2, point: {__duckdb_field_id: 4, x: 5}}");
    RefreshingCatalog catalog = openCatalog();
    Column point = catalog.getSnapshot().findTable("t").getColumns().getLast();
    Column derived =
        Column.createDerived(
            "point.x", DataType.INTEGER, new ColumnPath(point, List.of("x"), true));
    List<String> expected = new ArrayList<>(List.of("0", "10", "20"));
    for (int tenant = 0; tenant < 3; tenant++) {
      catalog.refreshSnapshot();
      List<Column> columns = List.of(derived);
      assertThat(
              worker.readRows(
                  catalog.getSnapshot().selectSplits("t", columns, List.of()), columns, List.of()))
          .extracting(row -> String.valueOf(row.getFirst().toLong()))
          .containsExactlyInAnyOrderElementsOf(expected);
      deleteTenant(tenant);
      expected.removeFirst();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void keepsOnlyRecentSnapshotsAndCurrentOne(String codec) throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    table.updateProperties().set(TableProperties.METADATA_COMPRESSION, codec).commit();
    appendFile("a", "SELECT 1 AS id", "", "FIELD_IDS {id: 1}");
    long firstId = table.currentSnapshot().snapshotId();
    appendFile("b", "SELECT 2 AS id", "", "FIELD_IDS {id: 1}");
    table.manageSnapshots().createTag("old", table.currentSnapshot().snapshotId()).commit();
    for (int index = 0; index < 50; index++) {
      table.newFastAppend().commit();
    }
    table.updateProperties().set("comment", "x".repeat(100_000)).commit();
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "2");
    table.manageSnapshots().rollbackTo(firstId).commit();
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
    assertThat(readMetadata().snapshots()).hasSize(33);
  }

  @Test
  void keepsOnlyLastSchemaAndCurrentOne() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("name").build());
    appendFile("a", "SELECT 1 AS id", "name=x", "FIELD_IDS {id: 1}");
    table.updateSpec().removeField("name").commit();
    table.updateSchema().deleteColumn("name").commit();
    table.updateSchema().addColumn("first", Types.IntegerType.get()).commit();
    table.updateSchema().addColumn("second", Types.IntegerType.get()).commit();
    table.updateSchema().deleteColumn("second").commit();
    assertThat(refreshAndScan(openCatalog(), "id", "first")).containsExactly("1|");
    assertThat(readMetadata().schemas()).extracting(Schema::schemaId).containsExactly(2, 3);
  }

  @Test
  void refusesDefaultValueOfListByName() throws Exception {
    createTable(3, PartitionSpec.unpartitioned());
    table
        .updateSchema()
        .addColumn("tags", Types.ListType.ofOptional(1, Types.IntegerType.get()))
        .commit();
    Path path = Path.of(table.operations().current().metadataFileLocation());
    Files.writeString(
        path,
        Files.readString(path)
            .replace("\"name\":\"tags\"", "\"name\":\"tags\",\"initial-default\":[1]"));
    assertFailure(
        () -> openCatalog().getSnapshot().selectSplits("t", List.of(), List.of()),
        SqlState.FEATURE_NOT_SUPPORTED,
        "default value");
  }

  @Test
  void refreshesTablesOfRestCatalogIndependently() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", ROWS + " WHERE i < 6000", "", FIELD_IDS);
    appendFile("b", ROWS + " WHERE i >= 6000", "", FIELD_IDS);
    Map<String, String> responses = new ConcurrentHashMap<>();
    HttpServer server = startRestCatalog(responses);
    try (RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id")) {
      assertRows(catalog, ROWS);
      worker.runOperations();
      long readBytes = worker.getCache().getReadBytes();
      assertRows(catalog, ROWS);
      assertThat(worker.getCache().getReadBytes()).isEqualTo(readBytes);
      assertFailure(
          () -> catalog.getSnapshot().findTable("forbidden"),
          SqlState.INSUFFICIENT_PRIVILEGE,
          "forbidden");
      responses.remove("/v1/namespaces/web/tables/t");
      assertFailure(
          () -> refreshAndScan(catalog, "id"), SqlState.INSUFFICIENT_PRIVILEGE, "refuses table");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void readsRepliesOfRestCatalogWithinReservedMemory() throws Exception {
    createTable(2, PartitionSpec.builderFor(SCHEMA).identity("name").build());
    appendFile("a", "SELECT 1 AS id", "name=x", "FIELD_IDS {id: 1}");
    long firstId = table.currentSnapshot().snapshotId();
    appendFile("b", "SELECT 2 AS id", "name=x", "FIELD_IDS {id: 1}");
    table.updateSpec().removeField("name").commit();
    table.updateSchema().deleteColumn("name").commit();
    for (int index = 0; index < 50; index++) {
      table.newFastAppend().commit();
    }
    table.updateProperties().set("comment", "x".repeat(100_000)).commit();
    Map<String, String> responses = new ConcurrentHashMap<>();
    HttpServer server = startRestCatalog(responses);
    try (RefreshingCatalog catalog = openCatalog()) {
      assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "2");
      table.manageSnapshots().rollbackTo(firstId).commit();
      publishMetadata(responses);
      assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
      table.updateProperties().set("comment", "x".repeat(12_000_000)).commit();
      publishMetadata(responses);
      assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.OUT_OF_MEMORY, "metadata");
      table.updateProperties().remove("comment").commit();
      publishMetadata(responses);
      assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false", "3,true", "3,false"})
  void readsFixedPartitionValues(int formatVersion, boolean hasLengthPrefixes) throws Exception {
    createTable(formatVersion, PartitionSpec.unpartitioned());
    table.updateSchema().addColumn("code", Types.FixedType.ofLength(2)).commit();
    table.updateSpec().addField("code").commit();
    // As Avro length prefixes, the first bytes 2 and 4 mean one and two bytes.
    List<String> codes = List.of("at", "\2\7", "__HIVE_DEFAULT_PARTITION__", "\4\7");
    for (int id = 0; id < codes.size(); id++) {
      Path path =
          files.writeFile(
              "t/data/" + id + ".parquet", "SELECT " + id + " AS id", "FIELD_IDS {id: 1}");
      DataFile file =
          DataFiles.builder(table.spec())
              .withPath(path.toString())
              .withPartitionPath("code=" + codes.get(id))
              .withFileSizeInBytes(Files.size(path))
              .withRecordCount(12000)
              .build();
      table.newFastAppend().appendFile(file).commit();
      if (!hasLengthPrefixes) {
        removeLengthPrefixes(table.currentSnapshot().dataManifests(table.io()).getFirst());
      }
    }
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id", "code"))
        .containsExactly("0|\\x6174", "1|\\x0207", "2|", "3|\\x0407");
    if (formatVersion > 1) {
      Path keys =
          files.writeFile(
              "t/data/keys.parquet", "SELECT unnest([0, 1]) AS id", "FIELD_IDS {id: 1}");
      table
          .newRowDelta()
          .addDeletes(
              describeDeletes(keys).ofEqualityDeletes(1).withPartitionPath("code=at").build())
          .commit();
      if (!hasLengthPrefixes) {
        removeLengthPrefixes(table.currentSnapshot().deleteManifests(table.io()).getFirst());
      }
      assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "2", "3");
      table.updateSpec().removeField("code").commit();
      table.updateSchema().deleteColumn("code").commit();
      assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "2", "3");
    }
  }

  @Test
  void refusesTruncatedManifestListUntilItIsComplete() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", "SELECT 1 AS id", "", "FIELD_IDS {id: 1}");
    RefreshingCatalog catalog = openCatalog();
    appendFile("b", "SELECT 2 AS id", "", "FIELD_IDS {id: 1}");
    Path list = Path.of(table.currentSnapshot().manifestListLocation());
    byte[] content = Files.readAllBytes(list);
    String text = new String(content, StandardCharsets.ISO_8859_1);
    String syncMarker = text.substring(text.length() - DataFileConstants.SYNC_SIZE);
    int headerBytes = text.indexOf(syncMarker) + syncMarker.length();
    for (int length :
        new int[] {content.length - 1, content.length - 40, headerBytes + 1, headerBytes, 40, 0}) {
      Files.write(list, Arrays.copyOf(content, length));
      assertFailure(() -> refreshAndScan(openCatalog(), "id"), SqlState.IO_ERROR, list.toString());
      catalog.refreshSnapshot();
    }
    Files.write(list, content);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "2");

    Path metadata = Path.of(table.operations().current().metadataFileLocation());
    Files.writeString(metadata, Files.readString(metadata).replace("\"total-d", "\"other-d"));
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("1", "2");
    Files.write(list, Arrays.copyOf(content, headerBytes));
    assertFailure(() -> refreshAndScan(openCatalog(), "id"), SqlState.IO_ERROR, "record_count=0");

    // Without the optional totals, only the sync marker shows the truncation.
    Files.writeString(metadata, Files.readString(metadata).replace("\"total-", "\"other-"));
    Files.write(list, Arrays.copyOf(content, content.length - 40));
    assertFailure(() -> refreshAndScan(openCatalog(), "id"), SqlState.IO_ERROR, "sync marker");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "missing list",
        "truncated list",
        "missing manifest",
        "truncated manifest",
        "damaged manifest",
        "truncated metadata",
        "overstated summary"
      })
  void retiresPartsOnceCommitStaysUnreadable(String damage) throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", "SELECT 1 AS id", "", "FIELD_IDS {id: 1}");
    RefreshingCatalog catalog = openCatalog();
    catalog.startRefreshing(SCHEDULE, (_, _) -> () -> {});
    PartInventory inventory = new PartInventory();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);
    appendFile("b", "SELECT 2 AS id", "", "FIELD_IDS {id: 1}");
    String location =
        damage.endsWith("list")
            ? table.currentSnapshot().manifestListLocation()
            : damage.endsWith("manifest")
                ? table.currentSnapshot().allManifests(table.io()).getFirst().path()
                : table.operations().current().metadataFileLocation();
    Path path = Path.of(location);
    byte[] content = Files.readAllBytes(path);
    switch (damage.split(" ", -1)[0]) {
      case "missing" -> Files.delete(path);
      case "truncated" -> Files.write(path, Arrays.copyOf(content, content.length - 40));
      case "damaged" -> Files.write(path, new byte[content.length]);
      default ->
          Files.writeString(
              path, Files.readString(path).replaceAll("(\"total-data-files\" ?: ?\")", "$19"));
    }

    // The snapshot has expired, but only one refresh has found the damage.
    assertThat(refreshAfterMaxAge(catalog, inventory)).isEmpty();
    assertThat(refreshAfterMaxAge(catalog, inventory)).hasSize(1);
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.SNAPSHOT_TOO_OLD, "max_age_millis");
    Files.write(path, content);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "2");
  }

  @Test
  void keepsPartsWhileCommitIsOnAbsentMount() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    appendFile("a", "SELECT 1 AS id", "", "FIELD_IDS {id: 1}");
    Map<String, String> responses = new ConcurrentHashMap<>();
    HttpServer server = startRestCatalog(responses);
    try (RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id")) {
      catalog.startRefreshing(SCHEDULE, (_, _) -> () -> {});
      PartInventory inventory = new PartInventory();
      inventory.updateSnapshot(catalog.getSnapshot(), 0);
      appendFile("b", "SELECT 2 AS id", "", "FIELD_IDS {id: 1}");
      publishMetadata(responses);
      Files.move(directory.resolve("t"), directory.resolve("unmounted"));
      for (int index = 0; index < 3; index++) {
        assertThat(refreshAfterMaxAge(catalog, inventory)).isEmpty();
      }
      assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.SNAPSHOT_TOO_OLD, ".avro");
    } finally {
      server.stop(0);
    }
  }

  /** Returns the parts that the refresh makes obsolete. */
  private long[] refreshAfterMaxAge(RefreshingCatalog catalog, PartInventory inventory)
      throws Exception {
    worker.advanceTime(SCHEDULE.interval().plus(SCHEDULE.maxStaleness()).plusSeconds(1));
    inventory.updateSnapshot(catalog.refreshTables(List.of("t")).get(), 0);
    return inventory.takeObsoleteIds(PartInventory.RETENTION_TIME.toNanos());
  }

  @Test
  void followsNewManifestListOfSameSnapshot() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    Path first = appendFile("a", "SELECT 1 AS id", "", "FIELD_IDS {id: 1}");
    String firstList = table.currentSnapshot().manifestListLocation();
    table.newDelete().deleteFile(first.toString()).commit();
    appendFile("b", "SELECT 2 AS id", "", "FIELD_IDS {id: 1}");
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id")).containsExactly("2");
    TableMetadata current = table.operations().current();
    String json =
        TableMetadataParser.toJson(current)
            .replace(current.currentSnapshot().manifestListLocation(), firstList);
    table.operations().commit(current, TableMetadataParser.fromJson(json));
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
  }

  @Test
  void refusesManifestThatDoesNotFitInMemory() throws Exception {
    createTable(2, PartitionSpec.unpartitioned());
    byte[] bound = new byte[6 << 20];
    new Random(1).nextBytes(bound);
    DataFile file =
        DataFiles.builder(table.spec())
            .copy(writeDataFile("a", ROWS, 12000))
            .withMetrics(
                new Metrics(
                    12000L, null, null, null, null, Map.of(3, ByteBuffer.wrap(bound)), null))
            .build();
    table.newAppend().appendFile(file).commit();
    assertRows(openCatalog(), ROWS);
    worker = new TestWorker(directory.toString(), 8 << 20);
    assertFailure(() -> refreshAndScan(openCatalog(), "id"), SqlState.OUT_OF_MEMORY, "-m0.avro");
  }

  /** Serves {@link #table} and replaces {@link #worker} by a node that reads it. */
  private HttpServer startRestCatalog(Map<String, String> responses) throws IOException {
    responses.put("/v1/config", "{\"defaults\": {}, \"overrides\": {}}");
    responses.put(
        "/v1/namespaces/web/tables",
        "{\"identifiers\": [{\"namespace\": [\"web\"], \"name\": \"t\"}, {\"namespace\": [\"web\"], \"name\": \"forbidden\"}]}");
    publishMetadata(responses);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          byte[] body = responses.getOrDefault(path, "{}").getBytes(StandardCharsets.UTF_8);
          String entityTag = Integer.toString(Arrays.hashCode(body));
          exchange.getResponseHeaders().add("ETag", entityTag);
          if (entityTag.equals(exchange.getRequestHeaders().getFirst("If-None-Match"))) {
            exchange.sendResponseHeaders(304, -1);
          } else {
            exchange.sendResponseHeaders(responses.containsKey(path) ? 200 : 403, body.length);
            exchange.getResponseBody().write(body);
          }
          exchange.close();
        });
    server.start();
    worker =
        new TestWorker(
            "iceberg+http://127.0.0.1:%d?namespace=web".formatted(server.getAddress().getPort()),
            1 << 28);
    return server;
  }

  /** The id of the current snapshot follows the snapshots, which the specification permits. */
  private void publishMetadata(Map<String, String> responses) {
    String metadata = TableMetadataParser.toJson(table.operations().current());
    String idField = "\"current-snapshot-id\":" + table.currentSnapshot().snapshotId();
    responses.put(
        "/v1/namespaces/web/tables/t",
        "{\"config\": {}, \"metadata\": %s, %s}}"
            .formatted(
                metadata.substring(0, metadata.length() - 1).replace(idField + ",", ""), idField));
  }

  private static void awaitUnreadableFileCount(RefreshingCatalog catalog, int expectedCount)
      throws InterruptedException {
    for (int attempt = 0; attempt < 3000; attempt++) {
      catalog.refreshSnapshot();
      if (catalog.getTableStatuses().get("t").unreadableFileCount() == expectedCount) {
        return;
      }
      Thread.sleep(10);
    }
    throw new AssertionError("the table never had unreadable_file_count=" + expectedCount);
  }

  private TableMetadata readMetadata() {
    return new MetadataReader(
            new RoutingObjectStore(directory.toString(), null),
            new TransientMemory(worker.getPool(), null))
        .readMetadata(
            StoredObject.createImmutable(
                table.operations().current().metadataFileLocation(),
                Path.of(table.operations().current().metadataFileLocation()).toFile().length()))
        .metadata();
  }

  private void createTable(int formatVersion, PartitionSpec spec) {
    LocalTableOperations operations = new LocalTableOperations();
    Map<String, String> properties =
        Map.of(TableProperties.FORMAT_VERSION, Integer.toString(formatVersion));
    operations.commit(
        null, TableMetadata.newTableMetadata(SCHEMA, spec, directory + "/t", properties));
    table = new BaseTable(operations, "t");
  }

  private Path appendFile(String name, String query, String partitionPath, String option)
      throws Exception {
    Path path =
        files.writeFile("t/data/" + name + ".parquet", query, option, "ROW_GROUP_SIZE 2048");
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(path.toString())
                .withPartitionPath(partitionPath)
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(12000)
                .build())
        .commit();
    return path;
  }

  private DataFile writeDataFile(String name, String query, long rowCount) throws Exception {
    Path path = files.writeFile("t/data/" + name + ".parquet", query, FIELD_IDS);
    return DataFiles.builder(table.spec())
        .withPath(path.toString())
        .withFileSizeInBytes(Files.size(path))
        .withRecordCount(rowCount)
        .build();
  }

  /** Encodes the partition value as Avro specifies, and pads {@code manifest} to its length. */
  private static void removeLengthPrefixes(ManifestFile manifest) throws IOException {
    Path path = Path.of(manifest.path());
    GenericDatumReader<GenericRecord> reader =
        new GenericDatumReader<>() {
          @Override
          public void setSchema(org.apache.avro.Schema declared) {
            super.setSchema(FixedPartitions.replaceFixedTypes(declared));
          }
        };
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DataFileStream<GenericRecord> entries =
        new DataFileStream<>(Files.newInputStream(path), reader)) {
      GenericRecord entry = entries.next();
      GenericRecord partition = FixedPartitions.getPartition(entry);
      if (partition.get(0) instanceof ByteBuffer value) {
        org.apache.avro.Schema type = org.apache.avro.Schema.createFixed("fixed_2", null, null, 2);
        partition.put(0, new GenericData.Fixed(type, ByteBuffers.toByteArray(value)));
      }
      int paddingBytes = 100;
      for (int pass = 0; pass < 2; pass++) {
        output.reset();
        try (DataFileWriter<GenericRecord> writer =
            new DataFileWriter<>(new GenericDatumWriter<>())) {
          writer.setMeta("padding", new byte[paddingBytes]);
          writer.create(entries.getSchema(), output).append(entry);
        }
        paddingBytes += Math.toIntExact(manifest.length()) - output.size();
      }
    }
    assertThat(Files.write(path, output.toByteArray())).hasSize(manifest.length());
  }

  private void deleteTenant(int tenant) throws Exception {
    Path keys =
        files.writeFile(
            "t/data/keys" + tenant + ".parquet",
            "SELECT " + tenant + " AS tenant_id",
            "FIELD_IDS {tenant_id: 2}");
    table.newRowDelta().addDeletes(describeDeletes(keys).ofEqualityDeletes(2).build()).commit();
  }

  private static byte[] getFirstDescriptor(RefreshingCatalog catalog) {
    return TestWorker.listManifests(catalog.getSnapshot().findTable("t"))
        .getFirst()
        .parts()
        .getFirst()
        .descriptor();
  }

  private static int countScannedParts(RefreshingCatalog catalog) {
    return TestWorker.listManifests(catalog.getSnapshot().findTable("t")).stream()
        .mapToInt(manifest -> manifest.parts().size())
        .sum();
  }

  private FileMetadata.Builder describeDeletes(Path path) throws IOException {
    return FileMetadata.deleteFileBuilder(table.spec())
        .withPath(path.toString())
        .withFileSizeInBytes(Files.size(path))
        .withRecordCount(1);
  }

  private void assertRows(RefreshingCatalog catalog, String expectedQuery) throws SQLException {
    catalog.refreshSnapshot();
    TableSnapshot snapshot = catalog.getSnapshot().findTable("t");
    TestWorker.assertSameRows(
        worker.readTable(snapshot),
        files.readRows("(" + expectedQuery + ")", snapshot.getColumns()));
  }
}
