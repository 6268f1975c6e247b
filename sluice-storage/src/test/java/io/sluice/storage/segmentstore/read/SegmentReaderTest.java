package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.index.CompactionPolicy;
import io.sluice.storage.segmentstore.index.CompactionTask;
import io.sluice.storage.segmentstore.index.Compactor;
import io.sluice.storage.segmentstore.index.Indexer;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.manifest.IndexedPart;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartIndex;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.TableDelta;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.page.TieredPageCache;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A model of snapshots across many manifests. Files arrive, leave and return, while indexing,
 * compaction, purges and retirement proceed in any order. Queries pin their splits at one moment
 * and run at a later one, on workers whose logs and caches are outdated in different ways.
 */
class SegmentReaderTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT),
          new Column("event_time", DataType.TIMESTAMP),
          new Column("user_id", DataType.BIGINT),
          new Column("page", DataType.TEXT),
          new Column("amount", DataType.BIGINT));

  private static final int KEY_INDEX = 2;
  private static final int TENANT_COUNT = 90;
  private static final int TIME_RANGE = 1000;
  private static final long POOL_BYTES = 256 << 20;
  private static final Value DIVIDED_TENANT = Value.fromLong(0);
  private static final PartitionMap MAP =
      new PartitionMap(Map.of(DIVIDED_TENANT, 4, Value.fromLong(1), 1), Map.of());

  private static final PartitionMap EARLIER_MAP =
      new PartitionMap(Map.of(DIVIDED_TENANT, 2, Value.fromLong(1), 1), Map.of());

  private record Query(
      List<Split> splits, List<ColumnConstraint> constraints, List<List<Value>> expectedRows) {}

  @TempDir Path directory;

  private final MemoryCatalog source = new MemoryCatalog("tenant_id");
  private final TableDefinition definition = source.defineTable(COLUMNS);
  private final IndexedTable table = new IndexedTable(definition, KEY_INDEX);
  private final Map<FilePart, List<List<Value>>> rowsByPart = new LinkedHashMap<>();
  private final List<FilePart> liveParts = new ArrayList<>();
  private final List<TestWorker> workers = new ArrayList<>();
  private final List<Query> pinnedQueries = new ArrayList<>();
  private Random random;
  private TestWorker indexer;
  private StoreGeneration generation;
  private IndexedCatalog catalog;
  private long purgedVersion;
  private int indexedQueryCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void countsEachRowOnceHoweverIndexingAndSnapshotsInterleave(long seed) {
    startCluster(seed);
    for (int step = 0; step < 160; step++) {
      switch (random.nextInt(12)) {
        case 0 -> addPart(random.nextInt(8) == 0 ? 12_000 : 1 + random.nextInt(1500));
        case 1 -> togglePart();
        case 2, 3 -> indexParts(1 + random.nextInt(3));
        case 4 -> logRemovals();
        case 5 -> compactPartitions(random.nextBoolean() ? 0.3 : 1, random.nextInt(3) == 0);
        case 6 -> retireHistory();
        case 7 -> followLogs();
        case 8, 9 -> pinnedQueries.add(planQuery());
        case 10 -> disturbWorker();
        default -> {
          while (!pinnedQueries.isEmpty() && random.nextInt(4) != 0) {
            runQuery(pinnedQueries.remove(random.nextInt(pinnedQueries.size())));
          }
        }
      }
    }
    pinnedQueries.forEach(this::runQuery);
    assertThat(indexedQueryCount).isPositive();
  }

  @Test
  void listsNoFileOnceAllAreIndexedAndSharesOneDictionaryWithTheTail() {
    startCluster(7);
    indexParts(Integer.MAX_VALUE);
    compactPartitions(1, false);
    followLogs();
    assertThat(selectSplits(List.of())).allMatch(split -> split.manifests().isEmpty());

    addPart(12_000);
    addPart(500);
    indexParts(Integer.MAX_VALUE);
    addPart(500);
    followLogs();
    List<ColumnConstraint> constraints = List.of(listTenants(List.of(Value.fromLong(1))));
    List<Split> splits = selectSplits(constraints);
    assertThat(splits).singleElement().matches(split -> split.manifests().size() == 1);

    TestWorker worker = workers.getFirst();
    TableScan scan = worker.createScan(splits, COLUMNS, constraints);
    MorselCursor cursor = scan.openCursor(() -> {});
    List<@Nullable DictionaryDomain> domains = new ArrayList<>();
    for (TableScan.Status status;
        (status = scan.advanceCursor(cursor)) != TableScan.Status.FINISHED; ) {
      if (status == TableScan.Status.HAS_MORSEL) {
        domains.add(cursor.getRun().getColumns()[3].getDomain());
      }
      worker.runOperationsWithoutTimers();
    }
    scan.closeCursor(cursor);
    assertThat(domains).hasSizeGreaterThan(1).doesNotContainNull().containsOnly(domains.getFirst());
  }

  @Test
  void readsAnAnnouncedArrivalWithoutAMiss() {
    startCluster(9);
    indexParts(Integer.MAX_VALUE);
    compactPartitions(1, false);
    followLogs();
    TestWorker worker = workers.getFirst();
    List<ColumnConstraint> constraints = List.of(listTenants(List.of(Value.fromLong(1))));
    assertThat(worker.readRows(selectSplits(constraints), COLUMNS, constraints)).isNotEmpty();

    CatalogSnapshot previous = source.getSnapshot();
    addPart(500);
    SegmentReader reader = (SegmentReader) worker.getStorage().getTableReader();
    CompletableFuture<?> load =
        reader.loadAnnounced(Announcement.Arrival.listArrivals(previous, source.getSnapshot()));
    worker.runOperationsWithoutTimers();
    assertThat(load).isDone();

    TableScan scan = worker.createScan(selectSplits(constraints), COLUMNS, constraints);
    MorselCursor cursor = scan.openCursor(() -> {});
    List<List<Value>> rows = new ArrayList<>();
    while (scan.advanceCursor(cursor) == TableScan.Status.HAS_MORSEL) {
      TestWorker.readMorsel(scan, cursor, COLUMNS, rows);
    }
    scan.closeCursor(cursor);
    TestWorker.assertSameRows(rows, listRows(row -> row.getFirst().equals(Value.fromLong(1))));
  }

  @Test
  void reportsADeletedStoreAsItsErrorAndReleasesAllMemory() throws IOException {
    startCluster(8);
    indexParts(Integer.MAX_VALUE);
    compactPartitions(0.5, false);
    followLogs();
    List<Split> splits = selectSplits(List.of());
    List<ColumnConstraint> tenant = List.of(listTenants(List.of(DIVIDED_TENANT)));
    assertThat(workers.getFirst().readRows(selectSplits(tenant), COLUMNS, tenant)).isNotEmpty();

    try (Stream<Path> paths = Files.walk(directory.resolve("store"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Files.delete(path);
      }
    }
    for (TestWorker worker : workers) {
      assertThatThrownBy(() -> worker.readRows(splits, COLUMNS, List.of()))
          .isInstanceOfSatisfying(
              QueryException.class, error -> assertThat(StoreErrors.concernsStore(error)).isTrue());
      TableSnapshot files = source.getSnapshot().listTables().getFirst();
      TestWorker.assertSameRows(worker.readTable(files), listRows(_ -> true));
      assertNoPins(worker);
    }
  }

  private void startCluster(long seed) {
    random = new Random(seed);
    indexer = startNode();
    generation = openGeneration(indexer);
    var _ = generation.getMapLog().commitDelta(map -> map.equals(MAP) ? null : MAP);
    TestWorker coordinator = startNode();
    var _ = openGeneration(coordinator);
    catalog = new IndexedCatalog(source, requireNonNull(coordinator.getStorage().findStoreRoot()));
    workers.addAll(List.of(startNode(), startNode()));
    addPart(20_000);
    assertThat(source.getSnapshot().getShardKeyIndex("events")).isEqualTo(KEY_INDEX);
  }

  private TestWorker startNode() {
    return new TestWorker(
        StorageConfig.forDirectory(directory.resolve("data").toString())
            .withSegmentStore(directory.resolve("store").toString()),
        POOL_BYTES);
  }

  private static StoreGeneration openGeneration(TestWorker node) {
    Storage storage = node.getStorage();
    return requireNonNull(storage.findStoreRoot())
        .openGeneration(storage.describeStore("tenant_id"));
  }

  private void addPart(int rowCount) {
    int ordinal = rowsByPart.size();
    List<List<Value>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int tenant = random.nextInt(5) == 0 ? random.nextInt(TENANT_COUNT) : random.nextInt(2);
      rows.add(
          List.of(
              random.nextInt(200) == 0 ? Values.NULL : Value.fromLong(tenant),
              tenant == 2 && random.nextInt(4) == 0
                  ? Values.NULL
                  : Value.fromLong(random.nextInt(TIME_RANGE)),
              random.nextInt(200) == 0
                  ? Values.NULL
                  : Value.fromLong(1_000_003L * (100 * ordinal + random.nextInt(6000))),
              Value.fromText("page " + (ordinal + random.nextInt(20))),
              Value.fromLong(100_000L * ordinal + row)));
    }
    FilePart part = MemoryCatalog.describeRows(definition, rows, ordinal);
    rowsByPart.put(part, rows);
    liveParts.add(part);
    publishParts();
  }

  /** The first part stays, since it determines the shard key. */
  private void togglePart() {
    List<FilePart> parts = List.copyOf(rowsByPart.keySet());
    FilePart part = parts.get(random.nextInt(parts.size()));
    if (part != parts.getFirst() && !liveParts.remove(part)) {
      liveParts.add(part);
    }
    publishParts();
  }

  private void publishParts() {
    source.putManifests(
        "events", definition, liveParts.stream().gather(Gatherers.windowFixed(3)).toList());
  }

  private ManifestLog<TableManifest, TableDelta> getTableLog() {
    return generation.getTableLog(table.computeTableId());
  }

  private void commitTableDelta(TableDelta delta) {
    assertThat(getTableLog().tryCommit(getTableLog().getCached(), delta)).isNotNull();
  }

  /** An indexer with another snapshot also indexes parts that have left, or are indexed already. */
  private void indexParts(int maxCount) {
    PartIndex indexed = getTableLog().getCached().state().parts();
    boolean isOutdated = maxCount < Integer.MAX_VALUE && random.nextInt(6) == 0;
    List<FilePart> parts = new ArrayList<>(isOutdated ? rowsByPart.keySet() : liveParts);
    parts.removeIf(part -> !isOutdated && indexed.findPart(part.id()) != null);
    Collections.shuffle(parts, random);
    if (!parts.isEmpty()) {
      Indexer.Result result =
          new Indexer(generation.getStore(), indexer.getStorage().getFooters(), random::nextLong)
              .indexParts(
                  table,
                  isOutdated ? EARLIER_MAP : MAP,
                  parts.subList(0, Math.min(maxCount, parts.size())),
                  POOL_BYTES,
                  MemoryBudget.UNLIMITED);
      commitTableDelta(TableDelta.addBatches(List.of(result.batch())));
    }
  }

  private void logRemovals() {
    Set<Long> liveIds = liveParts.stream().map(FilePart::id).collect(Collectors.toSet());
    List<IndexedPart> removed =
        getTableLog()
            .getCached()
            .state()
            .parts()
            .streamParts()
            .filter(part -> !liveIds.contains(part.partId()) || random.nextInt(20) == 0)
            .toList();
    commitTableDelta(new TableDelta(removed, List.of(), 0, 0));
  }

  private void compactPartitions(double share, boolean purges) {
    TableManifest log = getTableLog().getCached().state();
    purgedVersion = purges ? log.version() : purgedVersion;
    for (PartitionId partition : MAP.listTenantPartitions()) {
      ManifestLog<PartitionManifest, PartitionDelta> partitionLog =
          generation.getPartitionLog(partition);
      Versioned<PartitionManifest> base = partitionLog.getCached();
      if (random.nextDouble() < share
          && CompactionPolicy.planCompaction(
                  partition, base.state(), table.computeTableId(), log, true, purgedVersion)
              instanceof CompactionTask task) {
        PartitionDelta delta =
            new Compactor(generation.getStore(), random::nextLong)
                .compactPartition(task, POOL_BYTES, MemoryBudget.UNLIMITED);
        assertThat(partitionLog.tryCommit(base, delta)).isNotNull();
      }
    }
  }

  private void retireHistory() {
    compactPartitions(1, false);
    TableManifest log = getTableLog().getCached().state();
    commitTableDelta(new TableDelta(List.of(), List.of(), log.rowIdLimit(), purgedVersion));
  }

  private void followLogs() {
    for (int count = 0; count < IndexedCatalog.POLLS_PER_IDLE_READ; count++) {
      catalog.followLogs();
    }
  }

  private void disturbWorker() {
    int index = random.nextInt(workers.size());
    switch (random.nextInt(4)) {
      case 0 -> workers.set(index, startNode());
      case 1 -> workers.get(index).advanceTime(Duration.ofSeconds(random.nextInt(400)));
      case 2 -> workers.get(index).evictBytes(random.nextInt(1 << 20));
      default -> assertNoPins(workers.get(index));
    }
  }

  private static void assertNoPins(TestWorker worker) {
    worker.runOperationsWithoutTimers();
    TieredPageCache pages = requireNonNull(worker.getStorage().findPageCache());
    assertThat(pages.evictPages(_ -> true)).as("whether no page is pinned").isTrue();
  }

  private List<Split> selectSplits(List<ColumnConstraint> constraints) {
    return catalog.selectSplits(source.getSnapshot(), "events", COLUMNS, constraints);
  }

  private Query planQuery() {
    List<ColumnConstraint> constraints = new ArrayList<>();
    Predicate<List<Value>> filter = _ -> true;
    if (random.nextInt(4) != 0) {
      List<Value> tenants =
          random
              .ints(1 + random.nextInt(3), 0, random.nextBoolean() ? 3 : TENANT_COUNT)
              .mapToObj(Value::fromLong)
              .toList();
      constraints.add(listTenants(tenants));
      filter = row -> tenants.contains(row.getFirst());
    }
    if (random.nextBoolean()) {
      long minTime = random.nextInt(TIME_RANGE);
      constraints.add(
          new ColumnConstraint(
              COLUMNS.get(1),
              ScanPredicate.Comparison.GREATER_OR_EQUAL,
              List.of(Value.fromLong(minTime))));
      filter = filter.and(row -> !row.get(1).isNull() && row.get(1).toLong() >= minTime);
    }

    // A placement map may divide a tenant otherwise than the store does.
    int rangeCount = random.nextInt(9);
    List<Split> splits =
        selectSplits(constraints).stream()
            .flatMap(split -> divideSplit(split, rangeCount))
            .toList();
    return new Query(splits, constraints, listRows(filter));
  }

  private static Stream<Split> divideSplit(Split split, int rangeCount) {
    int bucket = TenantBuckets.getBucket(DIVIDED_TENANT);
    if (rangeCount == 0 || split.bucket() != bucket) {
      return Stream.of(split);
    }
    return Stream.<Shard>concat(
            IntStream.range(0, rangeCount)
                .mapToObj(index -> new Shard.KeyRange(DIVIDED_TENANT, index, rangeCount)),
            Stream.of(new Shard.OtherTenants(bucket, List.of(DIVIDED_TENANT))))
        .filter(shard -> split.tenant() == null || shard.containsTenant(split.tenant()))
        .map(shard -> split.selectShard(new ShardFilter(shard, KEY_INDEX), 1));
  }

  private static ColumnConstraint listTenants(List<Value> tenants) {
    return new ColumnConstraint(COLUMNS.getFirst(), ScanPredicate.Comparison.IN, tenants);
  }

  private List<List<Value>> listRows(Predicate<List<Value>> filter) {
    return liveParts.stream().map(rowsByPart::get).flatMap(List::stream).filter(filter).toList();
  }

  /** Only a query whose log is older than a purge may fail, and then with the error for that. */
  private void runQuery(Query query) {
    long version =
        query.splits().stream()
            .filter(split -> split.indexed() != null)
            .mapToLong(split -> requireNonNull(split.indexed()).snapshot().getLog().version())
            .findAny()
            .orElse(Long.MAX_VALUE);
    Map<TestWorker, List<Split>> splitsByWorker = new LinkedHashMap<>();
    for (Split split : query.splits()) {
      TestWorker worker = workers.get(random.nextInt(workers.size()));
      splitsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(split);
    }

    List<List<Value>> rows = new ArrayList<>();
    try {
      splitsByWorker.forEach(
          (worker, splits) -> rows.addAll(worker.readRows(splits, COLUMNS, query.constraints())));
    } catch (QueryException error) {
      if (StoreErrors.isOutdated(error) && version < purgedVersion) {
        return;
      }
      throw error;
    }
    TestWorker.assertSameRows(rows, query.expectedRows());
    indexedQueryCount += version < Long.MAX_VALUE ? 1 : 0;
  }
}
