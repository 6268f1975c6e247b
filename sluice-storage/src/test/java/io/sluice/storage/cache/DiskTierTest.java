package io.sluice.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.resource.StoredGroups;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.ErasedRows;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DiskTierTest {
  private static final long POOL_BYTES = 1 << 24;

  @TempDir Path directory;
  private Path parquetFile;
  private TableSnapshot table;
  private int fileCount;
  private List<List<Value>> expectedRows;

  @BeforeEach
  void writeTable() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      parquetFile =
          files.writeFile(
              "data/t/a.parquet",
              """
              SELECT 'tenant-' || floor(pow(30, hash(i) % 100 / 100)) AS tenant_id,
                     TIMESTAMP '2026-01-01' + to_seconds((hash(i + 1) % 90000)::BIGINT) AS event_time,
                     CASE WHEN i % 3 > 0 THEN (hash(i) >> 1)::BIGINT END AS wide, md5(i::VARCHAR) AS text,
                     nullif(i % 300, 7) AS narrow, i % 50 / 4 AS score, md5((i % 9)::VARCHAR)::UUID AS identifier
              FROM range(10000) t(i)\
              """);
      table = openTable();
      expectedRows = files.readRows("'" + parquetFile + "'", table.getColumns());
    }
  }

  @Test
  void servesSegmentsAfterRestartWithoutDecodingParquet() throws IOException {
    fillDiskTier(1 << 30);
    TestWorker restarted = startWorker(1 << 30);

    Files.delete(parquetFile);
    TestWorker.assertSameRows(restarted.readTable(table), expectedRows);
  }

  @Test
  void writesSegmentsOnlyAfterTheirScanHasItsRows() {
    TestWorker worker = startWorker(1 << 30);

    TestWorker.assertSameRows(worker.readTable(table), expectedRows);
    assertThat(worker.getCache().getDiskBytes()).isZero();
    worker.runOperations();
    assertThat(worker.getCache().getDiskBytes()).isPositive();
  }

  @Test
  void keepsStoredGroupAfterRestartAlthoughFileHasArrived() throws IOException {
    Path second = Files.copy(parquetFile, parquetFile.resolveSibling("b.parquet"));
    TestWorker first = startWorker(1 << 30);
    first.readTable(openTable());
    first.runOperations();
    Files.copy(parquetFile, parquetFile.resolveSibling("ab.parquet"));
    TableSnapshot extended = openTable();
    Files.delete(parquetFile);
    Files.delete(second);

    assertThat(startWorker(1 << 30).readTable(extended)).hasSize(3 * expectedRows.size());
  }

  @Test
  void rebuildsDamagedTruncatedAndMisplacedFiles() throws IOException {
    fillDiskTier(1 << 30);
    Random random = new Random(1);
    byte[] previous = {};
    for (Path path : listCacheFiles()) {
      byte[] content = Files.readAllBytes(path);
      byte[] flipped = content.clone();
      flipped[random.nextInt(flipped.length)] ^= 1;
      byte[] truncated = Arrays.copyOf(content, random.nextInt(content.length));
      Files.write(path, List.of(flipped, truncated, previous).get(random.nextInt(3)));
      previous = content;
    }
    TestWorker.assertSameRows(startWorker(1 << 30).readTable(table), expectedRows);
  }

  @Test
  void deletesOnlyRecordsOfObsoleteParts() throws IOException {
    TestWorker worker = fillDiskTier(1 << 30);
    List<Path> files = listCacheFiles();

    worker.getCache().deleteParts(partId -> partId == 1);
    worker.runOperations();
    assertThat(listCacheFiles()).isNotEmpty().isEqualTo(files);

    worker.deleteTable(table);
    assertThat(listCacheFiles()).isEmpty();
  }

  @Test
  void knowsTheTableOfEachStoredPartAfterRestart() throws Exception {
    TestWorker worker = fillDiskTier(1 << 30);
    long[] partIds = worker.getCache().listPartIds();
    worker.readTable(addFile("other", "SELECT 1 AS tenant_id, i FROM range(9000) t(i)"));
    worker.runOperations();

    assertThat(
            startWorker(1 << 30)
                .getCache()
                .listPartIdsOfTables(tableId -> tableId == table.getLocationId()))
        .isNotEmpty()
        .isEqualTo(partIds);
  }

  @Test
  void erasesDeletedRowsFromFileThatOtherRecordsKeep() throws Exception {
    TestWorker worker = fillDiskTier(1 << 30);
    // The random bytes keep the column uncompressed, so that every stored value shows the prefix.
    TableSnapshot small =
        addFile(
            "small",
            "SELECT i % 2 AS tenant_id, 'secret-'::BLOB || unhex(sha256(i::VARCHAR)) AS secret"
                + " FROM range(9000) t(i)");
    worker.readTable(small);
    worker.runOperations();
    assertThat(readCacheFiles()).contains("secret-");

    worker.deleteTable(small);

    assertThat(readCacheFiles().contains("secret-")).isFalse();
    Files.delete(parquetFile);
    TestWorker.assertSameRows(startWorker(1 << 30).readTable(table), expectedRows);
  }

  @Test
  void erasesDictionaryWithItsLastColumn() throws Exception {
    TestWorker worker = fillDiskTier(1 << 30);
    TableSnapshot small = table;
    for (int step = 0; step < 2; step++) {
      small =
          addFile(
              "small",
              "SELECT 1 AS tenant_id, 'secret-%d-' || i %% 3 AS secret FROM range(9000) t(i)"
                  .formatted(step));
      worker.readTable(small);
      worker.runOperations();
    }
    assertThat(readCacheFiles()).contains("secret-0", "secret-1");

    worker.deleteTable(small);

    assertThat(readCacheFiles().contains("secret-")).isFalse();
    Files.delete(parquetFile);
    TestWorker.assertSameRows(startWorker(1 << 30).readTable(table), expectedRows);
  }

  @Test
  void boundsPartIdsOfStoredGroupsAndForgetsDisplacedOnes() throws IOException {
    int partCount = 4096;
    try (DiskTier tier =
        new DiskTier(directory.resolve("cache"), 1 << 30, new MemoryPool(POOL_BYTES), false)) {
      for (int groupId = 1; groupId <= 100; groupId++) {
        tier.writeRecord(
            RecordKey.forParts(groupId),
            DiskTier.NO_DICTIONARY,
            ByteBuffer.allocate(Long.BYTES * partCount));
      }
    }
    TestWorker worker = startWorker(1 << 30);
    worker.readTable(table);
    FileGroup group =
        worker.getCache().streamTables().findFirst().orElseThrow().listGroups().iterator().next();
    StoredGroups groups = group.getResources().storedGroups();
    Set<Long> groupIds = groups.findGroups(_ -> true);

    assertThat(groupIds).hasSize((int) (POOL_BYTES / 64 / Long.BYTES / partCount));
    assertThat(group.findDiskTier().listGroupIds()).isEqualTo(groupIds);
    assertThat(
            groups.tryAddGroup(
                group.getId(),
                group.getTable().getDefinition(),
                new StoredGroups.Content(group.getParts(), ErasedRows.NONE)))
        .isFalse();
    group.findDiskTier().deleteGroups(groupIds::contains);
    assertThat(
            groups.tryAddGroup(
                group.getId(),
                group.getTable().getDefinition(),
                new StoredGroups.Content(group.getParts(), ErasedRows.NONE)))
        .isTrue();
    assertThat(groups.findGroups(_ -> true)).containsExactly(group.getId());
  }

  @Test
  void deletesGroupThatIsEvictedWhileItsRewriteWaits() throws IOException {
    TestWorker worker = fillDiskTier(1 << 30);
    FileGroup group =
        worker.getCache().streamTables().findFirst().orElseThrow().listGroups().iterator().next();
    group.isBusy.set(true);
    worker.getCache().getMerges().rewriteGroup(group);
    worker.evictBytes(Long.MAX_VALUE);

    worker.runOperations();

    assertThat(listCacheFiles()).isEmpty();
  }

  @Test
  void keepsLaterDictionaryGenerationThroughRestartAndSchemaChange() throws Exception {
    String rows = "SELECT 1 AS tenant_id, md5('%d-' || i %% 5000) AS text FROM range(15000) t(i)";
    TestWorker first = startWorker(1 << 30);
    // These fill the first generation, which holds a sixteenth of the pool.
    for (int index = 1; index <= 8; index++) {
      first.readTable(addFile("filler" + index, rows.formatted(index)));
      first.runOperations();
    }
    TableSnapshot stored = addFile("later", rows.formatted(0));
    first.readTable(stored);
    first.runOperations();
    TestWorker restarted = startWorker(1 << 30);
    List<List<Value>> storedRows = restarted.readTable(stored);
    assertThat(restarted.getCache().getDiskReadBytes()).isPositive();

    TableSnapshot extended = addFile("later", "SELECT 1 AS added WHERE false");

    TestWorker.assertSameRows(
        restarted.readTable(extended).stream().map(row -> row.subList(0, 2)).toList(), storedRows);
  }

  @Test
  void restoresDictionariesThatGrewInManySteps() throws Exception {
    TestWorker worker = startWorker(1 << 30);
    List<Path> paths = new ArrayList<>();
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      for (int step = 0; step < 9; step++) {
        paths.add(
            files.writeFile(
                "data/grown/" + step + ".parquet",
                "SELECT i %% 2 AS tenant_id, 'value-' || (%d + i %% 201) AS text FROM range(9000) t(i)"
                    .formatted(100 * step)));
        table = worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("grown");
        // The second scan finds the empty buckets of a merged group.
        for (int scan = 0; scan < 2; scan++) {
          worker.readTable(table);
          worker.runOperations();
        }
        worker = step % 4 == 0 ? startWorker(1 << 30) : worker;
      }
      expectedRows = files.readRows("'" + directory + "/data/grown/*.parquet'", table.getColumns());
    }
    for (Path path : paths) {
      Files.delete(path);
    }

    TestWorker.assertSameRows(worker.readTable(table), expectedRows);
  }

  @Test
  void deletesItsFilesWhenItIsTurnedOff() throws IOException {
    fillDiskTier(1 << 30);
    assertThat(listCacheFiles()).isNotEmpty();
    startWorker(0);
    assertThat(listCacheFiles()).isEmpty();
  }

  @Test
  void startsAlthoughDamagedRecordLengthExceedsThePool() throws IOException {
    fillDiskTier(1 << 30);
    try (RandomAccessFile file = new RandomAccessFile(listCacheFiles().getFirst().toFile(), "rw")) {
      file.setLength(POOL_BYTES);
      // The length follows the checksum of the header.
      file.seek(Integer.BYTES);
      file.writeInt((int) file.length());
    }
    TestWorker.assertSameRows(startWorker(1 << 30).readTable(table), expectedRows);
  }

  @Test
  void staysWithinItsCapacity() throws IOException {
    fillDiskTier(200_000);
    assertThat(listCacheFiles().stream().mapToLong(path -> path.toFile().length()).sum())
        .isBetween(1L, 200_000L);
  }

  @Test
  void erasesDictionaryWithItsLastColumnAndIndexesNeitherAfterARestart() {
    int dictionaryId = 7;
    RecordKey entries = new RecordKey(RecordKey.NO_GROUP, new byte[] {1});
    RecordKey keptRecord = RecordKey.forParts(3);
    Path path = directory.resolve("cache");
    try (DiskTier tier = new DiskTier(path, 1 << 30, new MemoryPool(POOL_BYTES), false)) {
      tier.writeRecord(entries, dictionaryId, ByteBuffer.allocate(10));
      tier.writeRecord(RecordKey.forDirectory(1, 0), dictionaryId, ByteBuffer.allocate(10));
      tier.writeRecord(RecordKey.forDirectory(2, 0), dictionaryId, ByteBuffer.allocate(10));
      tier.writeRecord(keptRecord, DiskTier.NO_DICTIONARY, ByteBuffer.allocate(10_000));

      tier.deleteGroups(groupId -> groupId == 1);
      assertThat(tier.hasRecord(entries)).isTrue();
      tier.deleteGroups(groupId -> groupId == 2);
      assertThat(tier.hasRecord(entries)).isFalse();
    }

    try (DiskTier tier = new DiskTier(path, 1 << 30, new MemoryPool(POOL_BYTES), false)) {
      assertThat(tier.listGroupIds()).containsExactly(3L);
      assertThat(tier.hasRecord(entries)).isFalse();
      assertThat(tier.hasRecord(keptRecord)).isTrue();
    }
  }

  @Test
  void reportsNoFreeSpaceBeforeItsIndexForgetsRecords() {
    MemoryPool pool = new MemoryPool(1 << 20);
    try (DiskTier tier = new DiskTier(directory.resolve("cache"), 1 << 30, pool, false)) {
      int recordCount = 0;
      for (; tier.hasFreeSpace() && recordCount < 10_000; recordCount++) {
        tier.writeRecord(
            RecordKey.forDirectory(1, recordCount), DiskTier.NO_DICTIONARY, ByteBuffer.allocate(1));
      }
      assertThat(
              IntStream.range(0, recordCount)
                  .filter(bucket -> tier.hasRecord(RecordKey.forDirectory(1, bucket)))
                  .count())
          .isEqualTo(recordCount);
      assertThat(pool.getUsedBytes()).isPositive();
      tier.deleteGroups(_ -> true);
      assertThat(tier.hasFreeSpace()).isTrue();
    }
  }

  /** Adds a file to the table {@code name}. */
  private TableSnapshot addFile(String name, String query) throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile("data/%s/%d.parquet".formatted(name, fileCount++), query);
    }
    return openTable(name);
  }

  private String readCacheFiles() throws IOException {
    StringBuilder content = new StringBuilder();
    for (Path path : listCacheFiles()) {
      content.append(Files.readString(path, StandardCharsets.ISO_8859_1));
    }
    return content.toString();
  }

  private TableSnapshot openTable() {
    return openTable("t");
  }

  private TableSnapshot openTable(String name) {
    return new TestWorker(directory.resolve("data").toString(), POOL_BYTES)
        .getStorage()
        .openCatalog("tenant_id")
        .getSnapshot()
        .findTable(name);
  }

  private TestWorker fillDiskTier(long capacityBytes) {
    TestWorker worker = startWorker(capacityBytes);
    TestWorker.assertSameRows(worker.readTable(table), expectedRows);
    worker.runOperations();
    return worker;
  }

  private TestWorker startWorker(long capacityBytes) {
    return new TestWorker(
        TestWorker.configureDisk(
            directory.resolve("data").toString(), directory.resolve("cache"), capacityBytes),
        POOL_BYTES);
  }

  private List<Path> listCacheFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("cache"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
