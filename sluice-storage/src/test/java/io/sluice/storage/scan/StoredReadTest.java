package io.sluice.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Column;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.ReadBuffer;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk tier is filled, and the table does not fit in the pool. */
class StoredReadTest {
  private static final int POOL_BYTES = 6 << 20;
  private static final int TENANT_COUNT = 11;
  private static final int TENANT_ROW_COUNT = 100_000;
  private static final int MAX_STEP_COUNT = 100_000;
  private static final RecordKey FILLER_KEY = RecordKey.forFragment(new byte[] {1});

  @TempDir static Path dataDirectory;
  @TempDir static Path filledDirectory;
  private static TableSnapshot table;

  @TempDir Path cacheDirectory;
  private final Random random = new Random(1);
  private TestWorker worker;

  @BeforeAll
  static void fillDiskTier() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(dataDirectory)) {
      files.writeFile(
          "t/a.parquet",
          """
          SELECT i AS id, i // %d AS tenant_id, make_timestamp(i) AS event_time, (hash(i) %% 1000000)::INT AS amount,
            'page-' || i // %d || '-' || i %% 900 AS page, (hash(i) >> 1)::BIGINT AS wide,
            md5(i::VARCHAR)[:8] AS note
          FROM range(%d) t(i)\
          """
              .formatted(TENANT_ROW_COUNT, TENANT_ROW_COUNT, TENANT_COUNT * TENANT_ROW_COUNT),
          "ROW_GROUP_SIZE 20000");
    }
    TestWorker first = startWorker(filledDirectory, 1 << 27);
    table = first.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");
    BitSet columns = new BitSet();
    columns.set(0, table.getColumns().size());
    first.getCache().getPreloader().addTargets(TestWorker.listManifests(table), columns);
    first.runOperations();
    first.getStorage().close();
  }

  @BeforeEach
  void restartWorker() throws IOException {
    for (Path path : listFiles(filledDirectory)) {
      Files.copy(path, cacheDirectory.resolve(path.getFileName()));
    }
    worker = startWorker(cacheDirectory, POOL_BYTES);
  }

  @AfterEach
  void checkReleased() {
    worker.runOperations();
    worker.evictBytes(Long.MAX_VALUE);
    assertThat(worker.getPool().getUsedBytes()).isZero();
    worker.getStorage().close();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 2})
  void waitsForMemoryInsteadOfReadingFiles(int tenant) {
    MemoryAccount other = worker.getPool().createQueryMemory().createAccount();
    other.reserve(POOL_BYTES - (100 << 10));
    ScanReader reader = new ScanReader(tenant);
    for (int step = 0; step < 50; step++) {
      runStep(List.of(reader));
    }
    assertThat(reader.isFinished).isFalse();
    other.releaseAll();
    finishScans(List.of(reader));
    assertThat(worker.getCache().getReadBytes()).isZero();
  }

  @Test
  void readsNoFilesForScansThatDoNotFitTogether() {
    finishScans(
        IntStream.range(0, 12)
            .mapToObj(index -> new ScanReader(index == 0 ? -1 : index % TENANT_COUNT))
            .toList());
    assertThat(worker.getCache().getReadBytes()).isZero();
  }

  @Test
  void restoresDictionariesUnderTheirIds() {
    DictionaryDomain first = readEndOfLocatedRun(2);
    worker.evictBytes(Long.MAX_VALUE);

    assertThat(readEndOfLocatedRun(3).getId()).isNotEqualTo(first.getId());
    DictionaryDomain restored = readEndOfLocatedRun(2);
    assertThat(restored).isNotSameAs(first);
    assertThat(restored.getId()).isEqualTo(first.getId());
  }

  /** Reads only the last rows of a stored segment, and returns the dictionary of its pages. */
  private DictionaryDomain readEndOfLocatedRun(int tenant) {
    ScanReader reader = new ScanReader(tenant);
    List<RowRun> runs = reader.scan.takeCachedAndStoredRuns(reader.cursor, 1, false);
    for (; runs == null; runs = reader.scan.takeCachedAndStoredRuns(reader.cursor, 1, false)) {
      assertThat(worker.runOperations()).isPositive();
    }
    RowRun run = runs.getFirst();
    assertThat(run.isLocated()).isTrue();
    // A range scan that gets no cursor must hold nothing.
    reader.scan.createRangeScan(Map.of(run, List.of(new Interval(0, 100))));
    reader.scan.returnRows(run, TENANT_ROW_COUNT - 100, TENANT_ROW_COUNT);
    reader.scan.releaseTakenRuns();
    for (int step = 0; step < MAX_STEP_COUNT && !reader.isFinished; step++) {
      runStep(List.of(reader));
    }
    assertThat(reader.ids.cardinality()).isEqualTo(100);
    assertThat(reader.ids.nextSetBit(0)).isEqualTo((tenant + 1) * TENANT_ROW_COUNT - 100);
    return run.getColumns()[4].getDomain();
  }

  @Test
  void stopsReadingAheadWhenItsConsumerStops() {
    ScanReader reader = startScan();
    worker.runOperations();
    assertThat(worker.getCache().getDiskReadBytes()).isLessThan(4L * ReadBuffer.TARGET_BYTES);
    reader.scan.closeCursor(reader.cursor);
  }

  @Test
  void returnsEachRowOnceIfRecordsAreLostWithinASegment() throws IOException {
    worker.getStorage().close();
    worker = startWorker(cacheDirectory, 4 * POOL_BYTES);

    ScanReader reader = startScan();

    for (Path path : listFiles(cacheDirectory)) {
      Files.write(path, new byte[0]);
    }
    finishScans(List.of(reader));
    assertThat(worker.getCache().getReadBytes()).isPositive();
  }

  /** All columns of a wider segment would exceed the pool. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsOnlyLostColumnsIfRecordsMoveWithinASegment(boolean losesColumn) throws IOException {
    ScanReader reader = startScanBesideFiller();
    CachedTable cached =
        worker.getCache().getTable(TestWorker.listManifests(table).getFirst().table());
    SegmentKey tenant =
        new SegmentKey.Tenant(Value.fromLong(reader.ids.nextSetBit(0) / TENANT_ROW_COUNT));

    compactLog(
        cached.listGroups().stream()
            .filter(_ -> losesColumn)
            .map(group -> group.createRecordKey(tenant, cached.getColumn(3)).computeHash())
            .collect(Collectors.toSet()));

    finishScans(List.of(reader));
    assertThat(worker.getCache().getReadBytes() > 0).isEqualTo(losesColumn);
    assertThat(cached.listGroups())
        .noneMatch(group -> group.hasColumn(tenant, cached.getColumn(5)));
  }

  /** Appends a large record to the only file of the log, and starts a worker and a scan. */
  private ScanReader startScanBesideFiller() throws IOException {
    worker.getStorage().close();
    Path fillerDirectory = cacheDirectory.resolve("filler");
    try (DiskTier tier = new DiskTier(fillerDirectory, 1 << 30, worker.getPool(), false)) {
      tier.writeRecord(FILLER_KEY, DiskTier.NO_DICTIONARY, ByteBuffer.allocate(16 << 20));
    }
    assertThat(listFiles(cacheDirectory)).hasSize(1);
    Files.write(
        listFiles(cacheDirectory).getFirst(),
        Files.readAllBytes(listFiles(fillerDirectory).getFirst()),
        StandardOpenOption.APPEND);
    worker = startWorker(cacheDirectory, 3 * POOL_BYTES);
    return startScan();
  }

  /** Moves all records but the filler and those of {@code lostHashes} to a new file. */
  private void compactLog(Set<Long> lostHashes) throws IOException {
    List<Path> previousFiles = listFiles(cacheDirectory);
    var _ =
        getDiskTier()
            .tryRemoveRecords(key ->
                key.computeHash() == FILLER_KEY.computeHash()
                    || lostHashes.contains(key.computeHash()));
    assertThat(listFiles(cacheDirectory)).doesNotContainAnyElementsOf(previousFiles);
  }

  private DiskTier getDiskTier() {
    return worker.getCache().streamTables().findFirst().orElseThrow().getResources().diskTier();
  }

  @Test
  void failsAReaderThatOutlivesItsRun() {
    ScanReader reader = startScan();
    EncodedColumn column = reader.cursor.getRun().getColumns()[3];
    RowSelection rows = new RowSelection();
    rows.resetToRange(reader.cursor.getStartRow(), 1);
    reader.scan.closeCursor(reader.cursor);
    finishScans(List.of(new ScanReader(2)));
    assertThatThrownBy(() -> column.readRows(rows, new ColumnBuffer(Layout.INT64)).getValue(0))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void readsPastThePageCache() throws IOException {
    worker.getStorage().close();
    DiskTier.checkDirectReads(cacheDirectory);
    String location = dataDirectory.toString();
    worker =
        new TestWorker(
            new StorageConfig(
                location,
                StorageConfig.forDirectory(location).s3(),
                cacheDirectory,
                1 << 30,
                true,
                false),
            POOL_BYTES);
    finishScans(List.of(new ScanReader(-1)));
    assertThat(worker.getCache().getReadBytes()).isZero();
  }

  @Test
  void storesTheColumnsOfARepeatedScanThatExceedsThePool() {
    worker.getStorage().close();
    worker = startWorker(cacheDirectory.resolve("empty"), 4 * POOL_BYTES);
    for (int scan = 0; scan < 2; scan++) {
      finishScans(List.of(new ScanReader(-1)));
      worker.runOperations();
    }
    long readBytes = worker.getCache().getReadBytes();
    finishScans(List.of(new ScanReader(-1)));
    assertThat(worker.getCache().getReadBytes()).isEqualTo(readBytes);
  }

  @Test
  void readsNoRowsThatAHintExcludes() {
    ScanReader reader = new ScanReader(-1);
    reader.scan.getHints().restrictSortedColumn(2, new Int64Range(150_000, 160_000));
    runUntil(() -> reader.isFinished, List.of(reader));
    assertThat(reader.ids.get(150_000, 160_001).cardinality()).isEqualTo(10_001);
    assertThat(reader.ids.cardinality()).isLessThan(10_001 + 2 * EncodedColumn.BLOCK_ROW_COUNT);
  }

  @Test
  void findsExactRangesInATimeColumnThatIsNotDecoded() {
    Column time = table.getColumns().get(2);
    for (int round = 0; round < 40; round++) {
      int low = random.nextInt(TENANT_ROW_COUNT * (TENANT_COUNT - 3));
      int rowCount = 1 + random.nextInt(round % 2 == 0 ? 5000 : 3 * TENANT_ROW_COUNT);
      List<ColumnConstraint> constraints =
          List.of(
              new ColumnConstraint(time, Comparison.GREATER, List.of(Value.fromLong(low - 1L))),
              new ColumnConstraint(
                  time, Comparison.LESS, List.of(Value.fromLong((long) low + rowCount))));
      TableScan scan =
          worker.createScan(
              table.selectSplits(List.of()), table.getColumns().subList(0, 5), constraints);
      scan.getHints().setDecodedColumns(BitSet.valueOf(new long[] {1}));
      MorselCursor cursor = scan.openCursor(() -> {});
      List<List<Value>> rows = new ArrayList<>();
      for (TableScan.Status status;
          (status = scan.advanceCursor(cursor)) != TableScan.Status.FINISHED;
          worker.runOperationsWithoutTimers()) {
        if (status == TableScan.Status.HAS_MORSEL) {
          TestWorker.readMorsel(scan, cursor, table.getColumns().subList(0, 1), rows);
        }
      }
      scan.closeCursor(cursor);
      assertThat(
              rows.stream()
                  .mapToLong(row -> ((Value.Int64) row.getFirst()).value())
                  .sorted()
                  .toArray())
          .isEqualTo(LongStream.range(low, (long) low + rowCount).toArray());
    }
  }

  /** {@link TestWorker} checks that no read of the disk tier decodes files. */
  @Test
  void rebuildsDamagedColumnsOutsideTheDiskThreads() throws IOException {
    worker.getStorage().close();
    worker = startWorker(cacheDirectory, 8 * POOL_BYTES);
    for (Path path : listFiles(cacheDirectory)) {
      byte[] content = Files.readAllBytes(path);
      for (int offset = 100_000; offset < content.length; offset += 100_000) {
        content[offset] ^= 1;
      }
      Files.write(path, content);
    }
    finishScans(List.of(new ScanReader(2)));
    assertThat(worker.getCache().getReadBytes()).isPositive();
  }

  private ScanReader startScan() {
    ScanReader reader = new ScanReader(-1);
    runUntil(() -> !reader.ids.isEmpty(), List.of(reader));
    return reader;
  }

  private void finishScans(List<ScanReader> readers) {
    runUntil(() -> readers.stream().allMatch(reader -> reader.isFinished), readers);
    for (ScanReader reader : readers) {
      assertThat(reader.ids.cardinality())
          .isEqualTo(TENANT_ROW_COUNT * (reader.tenant < 0 ? TENANT_COUNT : 1));
    }
  }

  private void runUntil(BooleanSupplier condition, List<ScanReader> readers) {
    for (int step = 0; !condition.getAsBoolean(); step++) {
      assertThat(step).isLessThan(MAX_STEP_COUNT);
      runStep(readers);
    }
  }

  private void runStep(List<ScanReader> readers) {
    readers.get(random.nextInt(readers.size())).readMorsel();
    worker.runRandomOperation(random);
  }

  private static TestWorker startWorker(Path cacheDirectory, long poolBytes) {
    return new TestWorker(
        TestWorker.configureDisk(dataDirectory.toString(), cacheDirectory, 1 << 30), poolBytes);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  /**
   * A scan of one tenant, or of all if that is negative. After blocking, it advances only if it was
   * woken.
   */
  private final class ScanReader {
    private final int tenant;
    private final TableScan scan;
    private final MorselCursor cursor;
    private final BitSet ids = new BitSet();
    private boolean isBlocked;
    private boolean isFinished;

    ScanReader(int tenant) {
      this.tenant = tenant;
      List<ColumnConstraint> constraints =
          tenant < 0
              ? List.of()
              : List.of(
                  new ColumnConstraint(
                      table.getColumns().get(1),
                      Comparison.EQUAL,
                      List.of(Value.fromLong(tenant))));
      scan = worker.createScan(table.selectSplits(constraints), table.getColumns(), constraints);
      cursor = scan.openCursor(() -> isBlocked = false);
    }

    void readMorsel() {
      if (!isBlocked && !isFinished) {
        switch (scan.advanceCursor(cursor)) {
          case HAS_MORSEL -> checkMorsel();
          case BLOCKED -> isBlocked = true;
          case FINISHED -> {
            isFinished = true;
            scan.closeCursor(cursor);
          }
        }
      }
    }

    private void checkMorsel() {
      List<List<Value>> rows = new ArrayList<>();
      TestWorker.readMorsel(scan, cursor, table.getColumns(), rows);
      rows.removeIf(row -> {
        int id = (int) ((Value.Int64) row.getFirst()).value();
        boolean isNew = !ids.get(id);
        ids.set(id);
        return isNew
            && row.get(4)
                .equals(
                    Value.fromText(
                        "page-" + (tenant < 0 ? id / TENANT_ROW_COUNT : tenant) + "-" + id % 900));
      });
      assertThat(rows.size()).as("repeated or wrong rows").isZero();
    }
  }
}
