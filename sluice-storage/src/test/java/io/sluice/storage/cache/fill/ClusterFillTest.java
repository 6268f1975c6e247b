package io.sluice.storage.cache.fill;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.cache.group.RetainedDictionaries;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.ExtractPermits;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.ExtractSource;
import io.sluice.storage.segment.PeerReplies;
import io.sluice.storage.segment.PeerRequest;
import io.sluice.storage.segment.RecordRequest;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.segment.UnitRequest;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.ShardKeys;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers fill their disk tiers one after another, and lose their memory in between. */
@Tag("slow")
class ClusterFillTest {
  private static final int WORKER_COUNT = 3;
  private static final int POOL_BYTES = 128 << 20;
  private static final int SHARD_KEY_INDEX = 2;
  private static final Value DIVIDED_TENANT = Value.fromLong(1);
  private static final int DIVIDED_BUCKET = TenantBuckets.getBucket(DIVIDED_TENANT);
  private static final List<Shard> SHARDS =
      List.of(
          new Shard.KeyRange(DIVIDED_TENANT, 0, 2),
          new Shard.KeyRange(DIVIDED_TENANT, 1, 2),
          new Shard.OtherTenants(DIVIDED_BUCKET, List.of(DIVIDED_TENANT)));
  private static final OwnedRows.Units NO_UNITS = new OwnedRows.Units(new BitSet());

  @TempDir Path directory;
  private final List<TestWorker> workers = new ArrayList<>();
  private TableSnapshot table;
  private List<List<Value>> expectedRows;
  private long fileBytes;

  @ParameterizedTest
  @ValueSource(strings = {"tenant_id, event_time", "event_time"})
  void readsTheSourceOnceForBothOwners(String sortOrder) throws Exception {
    startCluster(sortOrder);
    for (int index = 0; index < WORKER_COUNT; index++) {
      loadUnits(workers.get(index), selectUnits(index), NO_UNITS);
      workers.forEach(worker -> worker.evictBytes(POOL_BYTES));
    }
    workers.forEach(TestWorker::runOperations);
    assertThat(listChunkFiles()).isEmpty();

    for (int index = 0; index < WORKER_COUNT; index++) {
      loadUnits(workers.get(index), selectUnits(index), selectUnits(index + 1));
    }

    TestWorker.assertSameRows(readUnits(1), expectedRows);
    assertThat(sumSourceBytes()).isBetween(fileBytes * 9 / 10, fileBytes * 13 / 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tenant_id, event_time", "event_time"})
  void scansExtractsUntilAllColumnsAreStored(String sortOrder) throws Exception {
    startCluster(sortOrder);
    TestWorker worker = workers.getFirst();
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    List<Value> tenants = List.of(DIVIDED_TENANT, Value.fromLong(7), Value.fromLong(300));
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                table.getColumns().getFirst(), ScanPredicate.Comparison.IN, tenants));

    TestWorker.assertSameRows(
        worker.readRows(
            table.selectSplits(constraints), table.getColumns().subList(0, 3), constraints),
        expectedRows.stream()
            .filter(row -> tenants.contains(row.getFirst()))
            .map(row -> row.subList(0, 3))
            .toList());
    assertThat(worker.getCache().getLoader().getScannedExtractCount()).isPositive();

    worker.runOperationsWithoutTimers();
    workers.forEach(TestWorker::runOperations);
    worker.evictBytes(POOL_BYTES);
    long sourceBytes = sumSourceBytes();
    assertThat(sourceBytes).isLessThan(fileBytes * 13 / 10);
    TestWorker.assertSameRows(worker.readTable(table), expectedRows);
    assertThat(sumSourceBytes()).isEqualTo(sourceBytes);
  }

  @Test
  void releasesMemoryAndPermitsOfScanThatIsClosedBeforeItsExtractsArrive() throws Exception {
    startCluster("event_time");
    TestWorker worker = workers.getFirst();
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    ExtractSource silentDecoders =
        new ExtractSource() {
          @Override
          public CompletableFuture<Optional<byte[]>> sendRequest(
              PeerRequest request, RequestPriority priority) {
            return CompletableFuture.completedFuture(Optional.empty());
          }

          @Override
          public CompletableFuture<Optional<byte[]>> sendScanRequest(
              ExtractRequest request, long slackNanos) {
            return new CompletableFuture<>();
          }
        };
    worker.getCache().getLoader().setPeers(silentDecoders, WORKER_COUNT);
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                table.getColumns().getFirst(),
                ScanPredicate.Comparison.EQUAL,
                List.of(DIVIDED_TENANT)));

    ExtractPermits permits = worker.getCache().getLoader().getExtractPermits();
    int initialPermitCount = countFreePermits(permits);
    TableScan scan =
        worker.createScan(table.selectSplits(constraints), table.getColumns(), constraints);
    MorselCursor cursor = scan.openCursor(() -> {});
    for (int step = 0; step < 5; step++) {
      var _ = scan.advanceCursor(cursor);
      worker.runOperationsWithoutTimers();
    }
    assertThat(countFreePermits(permits)).isLessThan(initialPermitCount);
    assertThat(worker.getPool().getQueryBytes()).isPositive();

    scan.closeCursor(cursor);
    worker.runOperationsWithoutTimers();

    assertThat(worker.getPool().getQueryBytes()).isZero();
    assertThat(countFreePermits(permits)).isEqualTo(initialPermitCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "200, 9"})
  void boundsTheSumOfAScansWaitsForExtractsUnlessManyScansShareThem(
      int otherScanCount, int expectedExtractCount) throws Exception {
    startCluster("event_time");
    TestWorker worker = workers.getFirst();
    for (int index = 0; index < otherScanCount; index++) {
      var _ = worker.getCache().openColdScan();
    }
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    ExtractSource slowDecoders =
        new ExtractSource() {
          @Override
          public CompletableFuture<Optional<byte[]>> sendRequest(
              PeerRequest request, RequestPriority priority) {
            return workers.get(1).answerRequest(request);
          }

          @Override
          public CompletableFuture<Optional<byte[]>> sendScanRequest(
              ExtractRequest request, long slackNanos) {
            worker.advanceTime(Duration.ofSeconds(3));
            return workers.get(1).answerRequest(request);
          }
        };
    worker.getCache().getLoader().setPeers(slowDecoders, WORKER_COUNT);
    List<Value> tenants = List.of(DIVIDED_TENANT, Value.fromLong(7), Value.fromLong(300));
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                table.getColumns().getFirst(), ScanPredicate.Comparison.IN, tenants));

    TestWorker.assertSameRows(
        worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints),
        expectedRows.stream().filter(row -> tenants.contains(row.getFirst())).toList());

    assertThat(worker.getCache().getLoader().getScannedExtractCount())
        .isEqualTo(expectedExtractCount);
  }

  private static int countFreePermits(ExtractPermits permits) {
    List<ExtractPermits.Permit> requested = new ArrayList<>();
    do {
      requested.add(permits.requestPermit(0));
    } while (requested.getLast().getGranted().isDone());
    requested.reversed().forEach(ExtractPermits.Permit::expirePermit);
    return requested.size() - 1;
  }

  @Test
  void reportsColumnsThatTheFillHasGivenUpAsMissing() throws Exception {
    startCluster("tenant_id, event_time");
    TestWorker worker = workers.getFirst();
    worker.getCache().getLoader().setPeers(ExtractSource.NONE, 1);
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    Manifest manifest = TestWorker.listManifests(table).getFirst();
    DiskFill fill = worker.getCache().getDiskFill();
    fill.updateTarget(manifest, BitSet.valueOf(new long[] {0b11}), 300_000);
    MemoryAccount query = worker.getPool().createQueryMemory().createAccount();
    query.reserve(POOL_BYTES - (1 << 20));
    fill.startFill(manifest.key(), TenantBuckets.selectAllBuckets());
    worker.runOperations();
    assertThat(fill.computeFillShare()).isLessThan(0.5);

    query.releaseAll();
    fill.startFill(manifest.key(), TenantBuckets.selectAllBuckets());
    worker.runOperations();
    assertThat(fill.computeFillShare()).isOne();
  }

  @Test
  void retriesWhatTheFillHasGivenUpWhileItsPeersWereBusy() throws Exception {
    startCluster("tenant_id, event_time");
    TestWorker worker = workers.getFirst();
    AtomicInteger extractCount = new AtomicInteger();
    worker
        .getCache()
        .getLoader()
        .setPeers(
            (request, _) ->
                !(request instanceof UnitRequest) && extractCount.incrementAndGet() <= 100
                    ? CompletableFuture.completedFuture(Optional.of(PeerReplies.createBusy()))
                    : workers.get(1).answerRequest(request),
            WORKER_COUNT);
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    Manifest manifest = TestWorker.listManifests(table).getFirst();
    DiskFill fill = worker.getCache().getDiskFill();
    fill.updateTarget(manifest, BitSet.valueOf(new long[] {0b11}), 300_000);
    fill.startFill(manifest.key(), TenantBuckets.selectAllBuckets());

    worker.runOperations();

    assertThat(fill.computeFillShare()).isOne();
  }

  @Test
  void continuesTheFillAfterUnexpectedFailures() throws Exception {
    startCluster("tenant_id, event_time");
    TestWorker worker = workers.getFirst();
    AtomicInteger requestCount = new AtomicInteger();
    worker
        .getCache()
        .getLoader()
        .setPeers(
            (request, _) -> {
              if (requestCount.incrementAndGet() <= 20) {
                throw new StackOverflowError("injected failure");
              }
              return workers.get(1).answerRequest(request);
            },
            WORKER_COUNT);
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    Manifest manifest = TestWorker.listManifests(table).getFirst();
    DiskFill fill = worker.getCache().getDiskFill();
    fill.updateTarget(manifest, BitSet.valueOf(new long[] {0b11}), 1);
    fill.startFill(manifest.key(), TenantBuckets.selectAllBuckets());

    int failureCount = 0;
    for (boolean hasEnded = false; !hasEnded; ) {
      try {
        worker.runOperations();
        hasEnded = true;
      } catch (StackOverflowError _) {
        failureCount++;
      }
    }

    assertThat(failureCount).isPositive();
    assertThat(fill.computeFillShare()).isOne();
    assertThat(fill.hasRunningBatch()).isFalse();
  }

  @Test
  void deletesTheUnitsThatItHasGivenUp() throws Exception {
    startCluster("tenant_id, event_time");
    TestWorker worker = workers.getFirst();
    loadUnits(worker, selectUnits(0), selectUnits(1));
    worker.runOperations();
    long previousBytes = worker.getCache().getDiskBytes();
    loadUnits(workers.get(1), selectUnits(0), OwnedRows.Units.createEmpty());
    workers.get(1).runOperations();
    long expectedBytes = workers.get(1).getCache().getDiskBytes();

    loadUnits(worker, selectUnits(0), OwnedRows.Units.createEmpty());
    worker.runOperations();

    assertThat(previousBytes).isGreaterThan(expectedBytes * 3 / 2);
    assertThat(worker.getCache().getDiskBytes()).isBetween(expectedBytes, expectedBytes * 5 / 4);
    TestWorker.assertSameRows(worker.readTable(table), expectedRows);
  }

  @Test
  void choosesTheSourceOfALoadWithoutOpeningFiles() throws Exception {
    startCluster("tenant_id, event_time");
    SegmentCache cache = workers.getFirst().getCache();
    cache.setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    cache.openColdScan();
    cache.closeColdScan();
    List<Manifest> manifests = TestWorker.listManifests(table);
    cache.getPreloader().addTargets(manifests, BitSet.valueOf(new long[] {0b1111}));
    cache.getDiskFill().updateTarget(manifests.getFirst(), BitSet.valueOf(new long[] {1}), 1);
    cache.getDiskFill().startFill(manifests.getFirst().key(), TenantBuckets.selectAllBuckets());
    FileGroup group =
        cache
            .getTable(manifests.getFirst().table())
            .openManifestView(manifests.getFirst())
            .views()
            .getFirst()
            .getGroup();
    Files.delete(directory.resolve("data/events/a.parquet"));

    assertThat(cache.getLoader().usesPeers(group, LoadCause.DEMAND)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"'tenant_id, event_time', true", "event_time, false"})
  void decodesOnlySortedFilesItselfWhileItFillsAmpleMemory(
      String sortOrder, boolean expectsOwnDecoding) throws Exception {
    startCluster(sortOrder);
    TestWorker worker = workers.getFirst();
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    worker.getCache().openColdScan();
    worker.getCache().closeColdScan();
    worker
        .getCache()
        .getPreloader()
        .addTargets(TestWorker.listManifests(table), BitSet.valueOf(new long[] {0b1111}));
    List<Value> tenants = List.of(DIVIDED_TENANT, Value.fromLong(7), Value.fromLong(300));
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                table.getColumns().getFirst(), ScanPredicate.Comparison.IN, tenants));

    TestWorker.assertSameRows(
        worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints),
        expectedRows.stream().filter(row -> tenants.contains(row.getFirst())).toList());
    assertThat(worker.getCache().getLoader().getScannedExtractCount() == 0)
        .isEqualTo(expectsOwnDecoding);

    worker.runOperationsWithoutTimers();
    assertThat(worker.getCache().getPreloader().computeFillShare()).isEqualTo(1);
    TestWorker.assertSameRows(worker.readTable(table), expectedRows);
  }

  @Test
  void diskHitOfHotColumnsDoesNotRestartTheFill() throws Exception {
    startCluster("tenant_id, event_time");
    TestWorker worker = workers.getFirst();
    loadUnits(worker, new OwnedRows.Units(TenantBuckets.selectAllBuckets()), NO_UNITS);
    worker.evictBytes(POOL_BYTES);
    List<Double> fillShares = new ArrayList<>();
    worker.setScanInterleaving(
        () -> fillShares.add(worker.getCache().getPreloader().computeFillShare()));
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                table.getColumns().getFirst(),
                ScanPredicate.Comparison.IN,
                List.of(Value.fromLong(7))));

    assertThat(worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints))
        .isNotEmpty();

    assertThat(fillShares).containsOnly(1.0);
  }

  @Test
  void addedColumnCausesNoReadOfOlderFiles() throws Exception {
    startCluster("tenant_id, event_time");
    TestWorker worker = workers.getFirst();
    OwnedRows.Units units = new OwnedRows.Units(TenantBuckets.selectAllBuckets());
    loadUnits(worker, units, NO_UNITS);
    workers.forEach(TestWorker::runOperations);
    worker.getPool().createQueryMemory().createAccount().reserve(POOL_BYTES / 8 * 7);
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile("data/events/day=2026-02-01/b.parquet", "SELECT 1::BIGINT AS tenant_id");
    }
    TableSnapshot extended = openTable();
    List<Manifest> olderManifests =
        TestWorker.listManifests(extended).stream()
            .filter(manifest -> manifest.parts().stream().allMatch(part -> part.rowCount() > 1))
            .toList();
    assertThat(olderManifests).isNotEmpty();
    long sourceBytes = sumSourceBytes();

    worker
        .getCache()
        .getPreloader()
        .addTargets(olderManifests, BitSet.valueOf(new long[] {0b1111}));
    worker.runOperationsWithoutTimers();

    assertThat(sumSourceBytes()).isEqualTo(sourceBytes);
  }

  /** The second owner has other codes for the same values, from another table. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesRecordsIntoOtherDictionaries(boolean isDiskDamaged) throws Exception {
    startCluster("tenant_id, event_time");
    OwnedRows.Units units = selectUnits(0);
    loadUnits(workers.getFirst(), units, NO_UNITS);
    workers.forEach(TestWorker::runOperations);
    workers.getFirst().evictBytes(POOL_BYTES);
    if (isDiskDamaged) {
      damageFiles(directory.resolve("worker-0"));
    }
    TestWorker secondOwner = workers.getLast();
    MemoryCatalog otherCatalog = new MemoryCatalog("tenant_id");
    List<List<Value>> ownedRows =
        expectedRows.stream()
            .filter(row -> units.buckets().get(TenantBuckets.getBucket(row.getFirst())))
            .toList();
    otherCatalog.putTable(
        "other", table.getColumns(), ownedRows.reversed().subList(0, ownedRows.size() / 2), 10_000);
    secondOwner.readTable(otherCatalog.getSnapshot().findTable("other"));
    long sourceBytes = sumSourceBytes();

    // With free memory, the units would be loaded into that first.
    MemoryAccount pressure = secondOwner.getPool().createQueryMemory().createAccount();
    pressure.reserve(POOL_BYTES / 8 * 5);
    loadUnits(secondOwner, NO_UNITS, units);
    pressure.releaseAll();
    secondOwner.evictBytes(POOL_BYTES);

    List<Split> splits =
        table.selectSplits(List.of()).stream()
            .filter(split -> units.buckets().get(split.bucket()))
            .toList();
    TestWorker.assertSameRows(
        secondOwner.readRows(splits, table.getColumns(), List.of()), ownedRows);
    assertThat(secondOwner.getCache().getDiskFill().getCopiedBytes())
        .isGreaterThan(workers.getFirst().getCache().getDiskBytes() / 10);
    assertThat(sumSourceBytes() > sourceBytes).isEqualTo(isDiskDamaged);
  }

  /** The first owner has an older version of the file, or its replies are lost, cut or changed. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true"})
  void storesOnlyCurrentRowsWhateverOtherWorkersReply(int seed, boolean isOwnerOutdated)
      throws Exception {
    startCluster(isOwnerOutdated ? "tenant_id, page" : "tenant_id, event_time");
    OwnedRows.Units units = selectUnits(0);
    loadUnits(workers.getFirst(), units, NO_UNITS);
    workers.forEach(TestWorker::runOperations);
    if (isOwnerOutdated) {
      workers
          .getLast()
          .getCache()
          .getPreloader()
          .removeTarget(TestWorker.listManifests(table).getFirst().key());
      startCluster("tenant_id, event_time LIMIT 290000");
    }
    Random random = new Random(seed);
    TestWorker secondOwner = workers.getLast();
    secondOwner
        .getCache()
        .getLoader()
        .setPeers(
            (request, _) ->
                sendRequest(secondOwner, request)
                    .thenApply(reply -> reply.map(bytes -> damageReply(bytes, random))),
            WORKER_COUNT);

    secondOwner.getPool().createQueryMemory().createAccount().reserve(POOL_BYTES / 8 * 5);
    loadUnits(secondOwner, NO_UNITS, units);
    secondOwner.runOperations();
    secondOwner.evictBytes(POOL_BYTES);
    Files.delete(directory.resolve("data/events/a.parquet"));

    assertThat(secondOwner.getCache().getDiskFill().getCopiedBytes() > fileBytes / 100)
        .isEqualTo(!isOwnerOutdated);
    List<Split> splits =
        table.selectSplits(List.of()).stream()
            .filter(split -> units.buckets().get(split.bucket()))
            .toList();
    TestWorker.assertSameRows(
        secondOwner.readRows(splits, table.getColumns(), List.of()),
        expectedRows.stream()
            .filter(row -> units.buckets().get(TenantBuckets.getBucket(row.getFirst())))
            .toList());
  }

  private static byte @Nullable [] damageReply(byte[] reply, Random random) {
    if (reply.length == 0 || random.nextInt(8) > 0) {
      return reply;
    }
    byte[] changed = reply.clone();
    changed[random.nextInt(changed.length)] ^= 1;
    return switch (random.nextInt(3)) {
      case 0 -> null;
      case 1 -> Arrays.copyOf(reply, random.nextInt(reply.length));
      default -> changed;
    };
  }

  @Test
  void storesATenantThatExceedsALoadInAllSortedFilesTogether() throws Exception {
    TestWorker worker =
        new TestWorker(
            TestWorker.configureDisk(
                directory.resolve("data").toString(), directory.resolve("cache"), 1 << 30),
            16 << 20);
    List<Path> paths = new ArrayList<>();
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      for (int index = 0; index < 6; index++) {
        paths.add(
            files.writeFile(
                "data/events/" + index + ".parquet",
                "SELECT greatest(i // 2048, 20) AS tenant_id, i + %d AS amount FROM range(50000) t(i)"
                    .formatted(index),
                "ROW_GROUP_SIZE 2048"));
      }
    }
    table = worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("events");

    worker
        .getCache()
        .getPreloader()
        .addTargets(TestWorker.listManifests(table), BitSet.valueOf(new long[] {0b11}));
    worker.runOperations();
    for (Path path : paths) {
      Files.delete(path);
    }

    assertThat(worker.readTable(table)).hasSize(300_000);
  }

  @Test
  void omitsColdColumnThatOlderFilesLack() throws Exception {
    startCluster("tenant_id, event_time");
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile("data/events/b.parquet", "SELECT 7::BIGINT AS tenant_id, 1 AS added");
    }
    TestWorker worker = workers.getFirst();
    table = worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("events");
    OwnedRows.Units units = selectUnits(0);

    loadUnits(worker, units, NO_UNITS);
    workers.forEach(TestWorker::runOperations);

    Manifest oldManifest =
        TestWorker.listManifests(table).stream()
            .max(Comparator.comparingInt(manifest -> manifest.parts().getFirst().rowCount()))
            .orElseThrow();
    CachedTable cachedTable = worker.getCache().getTable(oldManifest.table());
    FileGroup group = cachedTable.openManifestView(oldManifest).views().getFirst().getGroup();
    assertThat(group.listLoadedColumns().stream().map(column -> column.getColumn().name()))
        .contains("page")
        .doesNotContain("added");
  }

  @Test
  void fillsOnlyNewUnitsAfterAChangeOfOwners() throws Exception {
    startCluster("tenant_id, event_time");
    SegmentCache cache = workers.getFirst().getCache();
    loadUnits(workers.getFirst(), selectUnits(0), NO_UNITS);
    ShardKeys keys =
        ShardKeys.fromIndexes(
            Map.of(TestWorker.listManifests(table).getFirst().table(), SHARD_KEY_INDEX));

    cache.setOwnership(new OwnedRows(selectUnits(1), selectUnits(0), keys));

    BitSet unstored = cache.getDiskFill().listUnstoredBuckets(FillStage.SECOND_HOT);
    unstored.clear(DIVIDED_BUCKET);
    assertThat(unstored.isEmpty()).isTrue();
    assertThat(cache.getDiskFill().listUnstoredBuckets(FillStage.FIRST_HOT))
        .isEqualTo(selectUnits(1).listAllBuckets());
  }

  /** The other owner's cold stage may itself wait for this worker, and so never end. */
  @Test
  void storesHotColumnsOfNewUnitsWhileColdColumnsWaitForAnotherWorker() throws Exception {
    startCluster("tenant_id, event_time LIMIT 250000");
    OwnedRows.Units units = selectUnits(0);
    loadUnits(workers.getFirst(), units, NO_UNITS);
    TestWorker worker = workers.getLast();
    SegmentCache cache = worker.getCache();
    List<PeerRequest> pendingRequests = new ArrayList<>();
    cache
        .getLoader()
        .setPeers(
            (request, _) -> {
              if (request instanceof RecordRequest copy
                  && copy.awaitedStage() == FillStage.FIRST_COLD.ordinal()) {
                pendingRequests.add(request);
                return CompletableFuture.completedFuture(Optional.of(PeerReplies.createPending()));
              }
              return sendRequest(worker, request);
            },
            WORKER_COUNT);
    cache.setOwnership(new OwnedRows(new BitSet(), new BitSet()));
    cache
        .getPreloader()
        .addTargets(TestWorker.listManifests(table), BitSet.valueOf(new long[] {0b111}));
    worker.getPool().createQueryMemory().createAccount().reserve(POOL_BYTES / 8 * 5);
    Random random = new Random(1);

    for (int bucketCount = 16; bucketCount <= TenantBuckets.COUNT; bucketCount += 16) {
      cache.setOwnership(new OwnedRows(new BitSet(), units.buckets().get(0, bucketCount)));
      for (int step = 0; step < 1_000; step++) {
        worker.runRandomOperation(random);
      }
    }

    assertThat(pendingRequests).isNotEmpty();
    assertThat(cache.getDiskFill().listUnstoredBuckets(FillStage.SECOND_HOT).isEmpty()).isTrue();
    assertThat(cache.getDiskFill().listUnstoredBuckets(FillStage.SECOND_COLD).isEmpty()).isFalse();
  }

  @Test
  void releasesRetainedDictionariesWhenQueriesNeedTheirMemory() throws Exception {
    startCluster("tenant_id, event_time");
    TestWorker worker = workers.getFirst();
    worker.readTable(table);
    worker.runOperations();
    FileGroup group =
        worker.getCache().streamTables().findFirst().orElseThrow().listGroups().iterator().next();
    Segment segment = group.tryPinSegment(new SegmentKey.Tenant(DIVIDED_TENANT), List.of());
    List<SharedDictionary> dictionaries = segment.listDictionaries();
    CacheResources resources = group.getResources();
    Timer immediateTimer =
        (nanos, action) -> nanos == 0 ? resources.timer().scheduleAction(0, action) : () -> {};
    new RetainedDictionaries(resources.queue(), immediateTimer, POOL_BYTES)
        .retainDictionaries(List.of(segment));
    segment.releasePin();

    worker.evictBytes(POOL_BYTES);
    assertThat(dictionaries).isNotEmpty().noneMatch(SharedDictionary::isEvicted);
    worker.runOperations();

    assertThat(dictionaries).allMatch(SharedDictionary::isEvicted);
  }

  @Test
  void decodesDamagedAndMissingChunkFilesAgain() throws Exception {
    startCluster("event_time");
    loadUnits(workers.getFirst(), selectUnits(0), NO_UNITS);
    List<Path> paths = listChunkFiles();
    Files.delete(paths.getFirst());
    for (Path path : paths.subList(1, paths.size())) {
      byte[] content = Files.readAllBytes(path);
      for (int offset = 100; offset < content.length; offset += 5000) {
        content[offset] ^= 1;
      }
      Files.write(path, content);
    }

    TestWorker.assertSameRows(readUnits(0), expectedRows);
  }

  @Test
  void spoolsChunksBesideThoseOfManySmallFiles() throws Exception {
    startCluster("event_time");
    TableDefinition smallTable =
        new MemoryCatalog("tenant_id")
            .defineTable(List.of(new Column("tenant_id", DataType.BIGINT)));
    for (int ordinal = 0; ordinal < 600; ordinal++) {
      FilePart part =
          MemoryCatalog.describeRows(smallTable, List.of(List.of(DIVIDED_TENANT)), ordinal);
      ExtractRequest request =
          new ExtractRequest(
              new SourceChunk(smallTable, List.of(part), 0, 1), new BitSet(), List.of(0));
      workers.forEach(worker -> worker.answerRequest(request).join());
    }

    loadUnits(workers.getFirst(), selectUnits(0), NO_UNITS);

    assertThat(listChunkFiles()).isNotEmpty();
  }

  @Test
  void keepsFileGroupsWhenALoadGetsNoMemory() throws Exception {
    startCluster("event_time");
    Manifest manifest = TestWorker.listManifests(table).getFirst();
    CachedTable cachedTable = workers.getFirst().getCache().getTable(manifest.table());
    ManifestView manifestView = cachedTable.openManifestView(manifest);

    assertThat(cachedTable.getResources().queue().tryReserve(2L * POOL_BYTES, true)).isFalse();

    assertThat(manifestView.isCurrent()).isTrue();
  }

  @Test
  void mergesArrivalsWithoutReadingOlderFiles() throws Exception {
    String query =
        "SELECT i % 8 AS tenant_id, i AS hot, md5(i::VARCHAR) AS rare FROM range(140000) t(i)";
    TestWorker worker =
        new TestWorker(
            TestWorker.configureDisk(
                directory.resolve("data").toString(), directory.resolve("cache"), 1 << 30),
            POOL_BYTES);
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile("data/events/old.parquet", query);
      RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id");
      table = catalog.getSnapshot().findTable("events");
      List<Column> hotColumns = table.getColumns().subList(0, 2);
      worker.readRows(table.selectSplits(List.of()), hotColumns, List.of());
      worker.readRows(
          table.selectSplits(List.of()).stream()
              .filter(split -> split.bucket() == DIVIDED_BUCKET)
              .toList(),
          table.getColumns(),
          List.of());
      worker.runOperations();
      worker.evictBytes(worker.getCache().getReservedBytes() / 2);
      long arrivedBytes =
          Files.size(files.writeFile("data/events/new.parquet", query + " LIMIT 10000"));
      catalog.refreshSnapshot();
      table = catalog.getSnapshot().findTable("events");
      long previousBytes = worker.getCache().getReadBytes();

      var _ =
          worker
              .getCache()
              .getPreloader()
              .loadArrivals(TestWorker.listManifests(table), new BitSet());
      worker.runOperations();

      assertThat(worker.readRows(table.selectSplits(List.of()), hotColumns, List.of()))
          .hasSize(150_000);
      assertThat(worker.getCache().countGroups()).isEqualTo(1);
      assertThat(worker.getCache().getReadBytes() - previousBytes).isLessThan(3 * arrivedBytes);
    }
  }

  private void startCluster(String sortOrder) throws Exception {
    String dataDirectory = directory.resolve("data").toString();
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      Path path =
          files.writeFile(
              "data/events/a.parquet",
              """
              SELECT CASE WHEN i % 97 > 0 THEN greatest(1, hash(i) % 1000 - 599::BIGINT)::BIGINT END AS tenant_id,
                TIMESTAMP '2026-01-01' + to_seconds(i // 9) AS event_time,
                nullif(hash(i + 1) % 5000, 7)::BIGINT * 999983 AS user_id,
                CASE WHEN i % 9 > 0 THEN md5((hash(i + 2) % 90000)::VARCHAR) END AS page
              FROM range(300000) t(i) ORDER BY
              """
                  + sortOrder,
              "ROW_GROUP_SIZE 40960");
      fileBytes = Files.size(path);
      table = openTable();
      expectedRows = files.readRows("'" + path + "'", table.getColumns());
    }
    while (workers.size() < WORKER_COUNT) {
      TestWorker worker =
          new TestWorker(
              TestWorker.configureDisk(
                  dataDirectory, directory.resolve("worker-" + workers.size()), 1 << 30),
              POOL_BYTES);
      worker
          .getCache()
          .getLoader()
          .setPeers((request, _) -> sendRequest(worker, request), WORKER_COUNT);
      worker.getCache().startWarmUp(() -> 0);
      workers.add(worker);
    }
  }

  private TableSnapshot openTable() {
    return new TestWorker(directory.resolve("data").toString(), POOL_BYTES)
        .getStorage()
        .openCatalog("tenant_id")
        .getSnapshot()
        .findTable("events");
  }

  private CompletableFuture<Optional<byte[]>> sendRequest(TestWorker sender, PeerRequest request) {
    if (!(request instanceof UnitRequest copy)) {
      return workers
          .get(Math.floorMod(request.computeReadId(), WORKER_COUNT))
          .answerRequest(request);
    }
    Shard shard = copy.table().getLayout().findShard();
    TestWorker owner =
        workers.get(shard == null ? copy.bucket() % WORKER_COUNT : SHARDS.indexOf(shard));
    return owner == sender
        ? CompletableFuture.completedFuture(Optional.empty())
        : owner.answerRequest(request);
  }

  /** Returns the units of which the worker at {@code index}, which wraps around, is first owner. */
  private static OwnedRows.Units selectUnits(int index) {
    BitSet buckets = new BitSet();
    for (int bucket = index % WORKER_COUNT; bucket < TenantBuckets.COUNT; bucket += WORKER_COUNT) {
      buckets.set(bucket, bucket != DIVIDED_BUCKET);
    }
    return new OwnedRows.Units(buckets, Set.of(SHARDS.get(index % WORKER_COUNT)));
  }

  private void loadUnits(TestWorker worker, OwnedRows.Units first, OwnedRows.Units second) {
    List<Manifest> manifests = TestWorker.listManifests(table);
    ShardKeys keys = ShardKeys.fromIndexes(Map.of(manifests.getFirst().table(), SHARD_KEY_INDEX));
    worker.getCache().setOwnership(new OwnedRows(first, second, keys));
    worker.getCache().getPreloader().addTargets(manifests, BitSet.valueOf(new long[] {0b1111}));
    worker.runOperationsWithoutTimers();
  }

  /** Reads on each worker the units of the worker that follows it by {@code ownerOffset}. */
  private List<List<Value>> readUnits(int ownerOffset) {
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < WORKER_COUNT; index++) {
      OwnedRows.Units units = selectUnits(index + ownerOffset);
      ShardFilter filter = new ShardFilter(units.shards().iterator().next(), SHARD_KEY_INDEX);
      List<Split> splits =
          table.selectSplits(List.of()).stream()
              .filter(
                  split -> split.bucket() == DIVIDED_BUCKET || units.buckets().get(split.bucket()))
              .map(split ->
                  split.bucket() == DIVIDED_BUCKET
                      ? split.selectShard(filter, split.estimatedRowCount())
                      : split)
              .toList();
      rows.addAll(workers.get(index).readRows(splits, table.getColumns(), List.of()));
    }
    return rows;
  }

  private long sumSourceBytes() {
    return workers.stream().mapToLong(each -> each.getCache().getReadBytes()).sum();
  }

  private static void damageFiles(Path cacheDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(cacheDirectory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        byte[] content = Files.readAllBytes(path);
        for (int offset = 100; offset < content.length; offset += 200_000) {
          content[offset] ^= 1;
        }
        Files.write(path, content);
      }
    }
  }

  private List<Path> listChunkFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith("chunk-"))
          .sorted()
          .toList();
    }
  }
}
