package io.sluice.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.merge.GroupMerge;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.CopyRequest;
import io.sluice.storage.segment.DictionaryEvent;
import io.sluice.storage.segment.PeerReplies;
import io.sluice.storage.segment.PeerRequest;
import io.sluice.storage.segment.UnitRequest;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.ShardKeys;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves scans with file changes, loads, merges, evictions and restarts in an order that a
 * seed determines. Two coordinators divide the same files differently, and scans may use old
 * snapshots.
 */
@Tag("slow")
class ChangingTableTest {
  private static final int POOL_BYTES = 6 << 20;
  private static final int TENANT_COUNT = 600;
  private static final int PEER_COUNT = 3;
  private static final int SHARD_KEY_INDEX = 3;
  private static final Value DIVIDED_TENANT = Value.fromLong(1);
  private static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.INTEGER),
          new Column("event_time", DataType.TIMESTAMP),
          new Column("row_number", DataType.BIGINT),
          new Column("session_id", DataType.BIGINT),
          new Column("page", DataType.TEXT),
          new Column("score", DataType.DOUBLE));

  private record Snapshot(TableSnapshot table, List<FilePart> parts) {}

  @TempDir Path directory;
  private final Map<FilePart, List<List<Value>>> rowsByPart = new LinkedHashMap<>();
  private final List<FilePart> currentParts = new ArrayList<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final Random random = new Random();
  private MemoryCatalog catalog;
  private TableDefinition definition;
  private TestWorker worker;
  private final Map<Integer, TestWorker> workers = new LinkedHashMap<>();
  private int workerIndex;
  private long copiedBytes;
  private int pendingReplyCount;
  private long rowNumber;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("sluice.cache.seeds", 12));
  }

  static LongStream listPeerSeeds() {
    return listSeeds().filter(seed -> seed % 3 == 0);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsEachRowOfItsSnapshotOnce(long seed) {
    createTable(seed, seed % 4 == 3 ? "none" : "tenant_id");
    restartWorker();
    for (int step = 0; step < 160; step++) {
      runRandomStep(step == 0);
    }
    checkMemoryRelease();
  }

  /**
   * The workers group the files differently, restart with old or empty disks, and lose, refuse or
   * damage each other's extracts and copies.
   */
  @ParameterizedTest
  @MethodSource("listPeerSeeds")
  void returnsEachRowOnceFromUnreliablePeers(long seed) {
    createTable(seed, "tenant_id");
    for (workerIndex = 0; workerIndex < PEER_COUNT; workerIndex++) {
      restartWorker();
    }
    workers.values().forEach(this::connectWorker);
    for (int step = 0; step < 50; step++) {
      workerIndex = random.nextInt(PEER_COUNT);
      worker = workers.get(workerIndex);
      if (step % 30 == 0) {
        addFile(4000);
      }
      runRandomStep(false);
    }
    assertThat(copiedBytes).isPositive();
    workers.values().forEach(TestWorker::runOperations);
    for (TestWorker each : workers.values()) {
      worker = each;
      checkMemoryRelease();
    }
  }

  @Test
  void mergesArrivalsIntoFewGroupsThatScansNeverMiss() {
    createTable(1, "tenant_id");
    worker = new TestWorker("unused", 1 << 28);
    BitSet allColumns = new BitSet();
    allColumns.set(0, COLUMNS.size());
    for (int fileCount = 1; fileCount <= 100; fileCount++) {
      addFile(200);
      snapshots.add(createSnapshot(Integer.MAX_VALUE));
      announceSnapshot(allColumns);
      worker.runOperations();

      TableScan scan =
          worker.createScan(
              snapshots.getLast().table().selectSplits(List.of()), COLUMNS, List.of());
      MorselCursor cursor = scan.openCursor(() -> {});
      int rowCount = 0;
      while (scan.advanceCursor(cursor) == TableScan.Status.HAS_MORSEL) {
        rowCount += cursor.getEndRow() - cursor.getStartRow();
      }
      scan.closeCursor(cursor);

      assertThat(rowCount).isEqualTo(200 * fileCount);
      assertThat(worker.getCache().countGroups()).isLessThanOrEqualTo(7);
    }
  }

  @Test
  void mergesSmallGroupsOfIdleManifest() {
    createTable(1, "tenant_id");
    worker = new TestWorker("unused", 1 << 28);
    for (int rowCount : new int[] {2000, 200, 10}) {
      addFile(rowCount);
      worker.readTable(snapshots.getLast().table());
      worker.runOperations();
    }
    assertThat(worker.getCache().countGroups()).isEqualTo(2);
  }

  @Test
  void readsRemainderWithTheTenantsDictionary() {
    createTable(1, "tenant_id");
    worker = new TestWorker("unused", 1 << 28);
    for (int rowCount : new int[] {100, 5000}) {
      addFile(rowCount);
      worker.readTable(snapshots.getLast().table());
    }

    assertThat(countDictionaries(1)).isEqualTo(1);
    checkScan(snapshots.getLast());
  }

  @ParameterizedTest
  @MethodSource("listPeerSeeds")
  void translatesArrivedRowsOnlyWhenTheirTenantIsScanned(long seed) {
    createTable(seed, "tenant_id");
    worker = new TestWorker("unused", 32 << 20);
    addFile(20_000);
    worker.readTable(snapshots.getLast().table());
    BitSet allColumns = new BitSet();
    allColumns.set(0, COLUMNS.size());
    long reusedCount = DictionaryEvent.REUSED_TRANSLATIONS.getCount();
    for (int fileIndex = 0; fileIndex < 8; fileIndex++) {
      List<Long> eventCounts = listEventCounts();
      // Together they stay below the size at which an idle manifest merges them with the first
      // file.
      addFile(130 + random.nextInt(20));
      snapshots.add(createSnapshot(Integer.MAX_VALUE));
      announceSnapshot(allColumns);
      worker.runOperations();
      assertThat(listEventCounts()).isEqualTo(eventCounts);
      for (long tenant = 1; tenant <= 2; tenant++) {
        assertThat(countDictionaries(tenant)).isEqualTo(1);
      }
      assertThat(listEventCounts()).isNotEqualTo(eventCounts);
    }
    assertThat(countDictionaries(1)).isEqualTo(1);
    assertThat(DictionaryEvent.REUSED_TRANSLATIONS.getCount()).isGreaterThan(reusedCount);
    for (int scan = 0; scan < 8; scan++) {
      checkScan(snapshots.getLast());
    }
  }

  @ParameterizedTest
  @MethodSource("listPeerSeeds")
  void mergesArrivalsIntoTheCodesOfALargeGroup(long seed) {
    createTable(seed, "tenant_id");
    worker = new TestWorker("unused", 32 << 20);
    long adoptedCount = DictionaryEvent.MERGE_ADOPTED_ROWS.getCount();

    addLoadedFiles(20_000, 3000, 200);

    assertThat(DictionaryEvent.MERGE_ADOPTED_ROWS.getCount()).isGreaterThan(adoptedCount);
    assertThat(countDictionaries(1)).isEqualTo(1);
    for (int scan = 0; scan < 8; scan++) {
      checkScan(snapshots.getLast());
    }
  }

  @Test
  void keepsMergedArrivalsSelfContainedBeyondOneChunk() {
    createTable(1, "tenant_id");
    worker = new TestWorker("unused", 1 << 30);
    addLoadedFiles(140_000);
    addFile(70_000);
    addFile(70_000);
    CachedTable table = worker.getCache().getTable(definition);
    List<FilePart> parts =
        TestWorker.listManifests(createSnapshot(Integer.MAX_VALUE).table()).stream()
            .flatMap(manifest -> manifest.parts().stream())
            .filter(part -> part.rowCount() == 70_000)
            .toList();
    List<FileGroup> arrivals =
        parts.stream().map(part -> new FileGroup(table, List.of(part), 0)).toList();

    assertThat(
            new GroupMerge(arrivals, Map.of(), worker.getCache().getLoader())
                .getMergedGroup()
                .isSelfContained())
        .isTrue();
    assertThat(new FileGroup(table, parts, 0).isSelfContained()).isFalse();
  }

  private void addLoadedFiles(int... rowCounts) {
    for (int rowCount : rowCounts) {
      addFile(rowCount);
      snapshots.add(createSnapshot(Integer.MAX_VALUE));
      worker.readTable(snapshots.getLast().table());
      worker.runOperations();
    }
  }

  @Test
  void removesPartsThatBecomeObsoleteDuringMerge() {
    createTable(1, "tenant_id");
    addFile(100);
    addFile(100);
    List<TableSnapshot> tables = List.of(snapshots.getFirst().table(), snapshots.getLast().table());
    for (int trial = 0; trial < 100; trial++) {
      worker = new TestWorker("unused", 1 << 28);
      worker.readTable(tables.getFirst());
      worker.readTable(tables.getLast());
      for (int index = 0; index < 60; index++) {
        if (index == trial % 20) {
          worker.getCache().deleteParts(_ -> true);
        }
        worker.runRandomOperation(random);
      }
      worker.runOperations();
      assertThat(worker.getCache().countGroups()).as("trial=%d", trial).isZero();
    }
  }

  private static List<Long> listEventCounts() {
    return Arrays.stream(DictionaryEvent.values()).map(DictionaryEvent::getCount).toList();
  }

  /** Scans the pages of a cached tenant, and returns the number of dictionaries that they use. */
  private int countDictionaries(long tenant) {
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                COLUMNS.getFirst(),
                ScanPredicate.Comparison.EQUAL,
                List.of(Value.fromLong(tenant))));
    TableScan scan =
        worker.createScan(
            snapshots.getLast().table().selectSplits(constraints),
            List.of(COLUMNS.getFirst(), COLUMNS.get(4)),
            constraints);
    MorselCursor cursor = scan.openCursor(() -> {});
    Set<Long> hashes = new HashSet<>();
    while (scan.advanceCursor(cursor) == TableScan.Status.HAS_MORSEL) {
      hashes.add(cursor.getRun().hashDomains());
    }
    scan.closeCursor(cursor);
    return hashes.size();
  }

  private void createTable(long seed, String tenantColumn) {
    random.setSeed(seed);
    catalog = new MemoryCatalog(tenantColumn);
    definition = catalog.defineTable(COLUMNS);
  }

  private void runRandomStep(boolean addsFile) {
    switch (addsFile ? 0 : random.nextInt(20)) {
      case 0, 1, 2, 3, 4 -> addFile(random.nextInt(5) == 0 ? 2500 : 1 + random.nextInt(300));
      case 5 -> removeFile();
      case 6, 7, 8 -> announceSnapshot(drawColumns());
      case 9 -> worker.runOperations();
      case 10 -> {
        if (random.nextInt(3) == 0) {
          worker.getStorage().close();
          restartWorker();
        }
      }
      case 11 ->
          worker
              .getCache()
              .setOwnership(
                  new OwnedRows(
                      drawUnits(),
                      drawUnits(),
                      ShardKeys.fromIndexes(Map.of(definition, SHARD_KEY_INDEX))));
      default ->
          checkScan(
              snapshots.get(snapshots.size() - 1 - random.nextInt(Math.min(snapshots.size(), 6))));
    }
  }

  private void checkMemoryRelease() {
    worker.runOperations();
    // Closing releases the disk tier's index, and nothing of the cache.
    worker.getStorage().close();
    // A query can take the whole pool only if the cache gives up all of its entries.
    MemoryAccount account = worker.getPool().createQueryMemory().createAccount();
    account.reserve(POOL_BYTES);
    account.release(POOL_BYTES);
    assertThat(worker.getPool().getUsedBytes()).isZero();
    assertThat(worker.getCache().getReservedBytes()).isZero();
  }

  private void restartWorker() {
    long diskBytes = List.of(0, 1 << 19, 1 << 26, 1 << 26).get(random.nextInt(4));
    worker =
        new TestWorker(
            TestWorker.configureDisk(
                "unused", directory.resolve("worker-" + workerIndex), diskBytes),
            POOL_BYTES);
    worker.setScanInterleaving(this::applyRandomChange);
    workers.put(workerIndex, worker);
    if (workers.size() > 1) {
      connectWorker(worker);
    }
  }

  private void connectWorker(TestWorker sender) {
    sender
        .getCache()
        .getLoader()
        .setPeers(
            (request, _) -> CompletableFuture.completedFuture(answerUnreliably(request, sender)),
            PEER_COUNT);
  }

  private Optional<byte[]> answerUnreliably(PeerRequest request, TestWorker sender) {
    TestWorker peer = workers.get(Math.floorMod(request.computeReadId(), PEER_COUNT));
    int fault = random.nextInt(40);
    if (fault < 2 || (peer == sender && request instanceof UnitRequest)) {
      return Optional.empty();
    }
    byte[] reply;
    try {
      reply = peer.answerRequest(request).join().orElseThrow();
    } catch (QueryException failure) {
      assertThat(LoadBudget.isRefusal(failure)).isTrue();
      return Optional.of(PeerReplies.createBusy());
    }
    if (Arrays.equals(reply, PeerReplies.createPending())) {
      // The peer loads nothing while the sender runs its operations.
      return ++pendingReplyCount <= 20 ? Optional.of(reply) : Optional.empty();
    } else if (fault == 2 && reply.length > 0) {
      reply[random.nextInt(reply.length)] ^= 1;
    } else if (fault == 3) {
      reply = Arrays.copyOf(reply, reply.length / 2);
    } else if (request instanceof CopyRequest && reply.length > Integer.BYTES) {
      copiedBytes += reply.length;
    }
    return Optional.of(reply);
  }

  private void applyRandomChange() {
    if (random.nextInt(3) == 0) {
      worker.runRandomOperation(random);
    }
    if (random.nextInt(400) == 0) {
      MemoryAccount pressure = worker.getPool().createQueryMemory().createAccount();
      try {
        pressure.reserve(random.nextInt(POOL_BYTES));
      } catch (QueryException failure) {
        assertThat(failure.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
      }
      pressure.releaseAll();
    }
  }

  private void addFile(int rowCount) {
    List<List<Value>> rows = Stream.generate(this::drawRow).limit(rowCount).toList();
    FilePart part = MemoryCatalog.describeRows(definition, rows, rowsByPart.size());
    rowsByPart.put(part, rows);
    currentParts.add(part);
    publishSnapshots();
  }

  private void removeFile() {
    if (currentParts.size() > 1) {
      FilePart part = currentParts.remove(random.nextInt(currentParts.size()));
      publishSnapshots();
      if (random.nextBoolean()) {
        worker.getCache().deleteParts(partId -> partId == part.id());
      }
    }
  }

  private void publishSnapshots() {
    snapshots.addAll(
        random.nextInt(4) == 0
            ? List.of(createSnapshot(17), createSnapshot(40))
            : List.of(createSnapshot(40)));
  }

  private Snapshot createSnapshot(int filesPerManifest) {
    List<FilePart> allParts = List.copyOf(rowsByPart.keySet());
    catalog.putManifests(
        "t",
        definition,
        List.copyOf(
            currentParts.stream()
                .collect(Collectors.groupingBy(part -> allParts.indexOf(part) / filesPerManifest))
                .values()));
    return new Snapshot(catalog.getSnapshot().findTable("t"), List.copyOf(currentParts));
  }

  private void announceSnapshot(BitSet columns) {
    var _ =
        worker
            .getCache()
            .getPreloader()
            .loadArrivals(TestWorker.listManifests(snapshots.getLast().table()), columns);
  }

  private void checkScan(Snapshot snapshot) {
    List<Value> tenants = Stream.generate(this::drawTenant).limit(random.nextInt(4)).toList();
    List<ColumnConstraint> constraints =
        tenants.isEmpty()
            ? List.of()
            : List.of(
                new ColumnConstraint(COLUMNS.getFirst(), ScanPredicate.Comparison.IN, tenants));
    BitSet columns = drawColumns();
    columns.set(0);

    List<List<Value>> actual =
        worker.readRows(
            divideSplits(snapshot.table().selectSplits(constraints), drawShards()),
            columns.stream().mapToObj(COLUMNS::get).toList(),
            constraints);

    TestWorker.assertSameRows(
        actual,
        snapshot.parts().stream()
            .flatMap(part -> rowsByPart.get(part).stream())
            .filter(row ->
                tenants.isEmpty() || (!row.getFirst().isNull() && tenants.contains(row.getFirst())))
            .map(row -> columns.stream().mapToObj(row::get).toList())
            .toList());
  }

  private List<Value> drawRow() {
    long number = rowNumber++;
    return List.of(
        drawTenant(),
        drawNullable(Value.fromLong(number / 50 - random.nextInt(20))),
        Value.fromLong(number),
        drawNullable(Value.fromLong(VectorHasher.hashLong(number / 100))),
        drawNullable(Value.fromText("page-" + random.nextInt(10 + (int) number / 200))),
        drawNullable(
            Value.fromDouble(
                random.nextInt(3000) == 0 ? random.nextDouble() : random.nextInt(100) / 4.0)));
  }

  private Value drawTenant() {
    return drawNullable(
        Value.fromLong((long) Math.pow(TENANT_COUNT, Math.pow(random.nextDouble(), 2))));
  }

  private Value drawNullable(Value value) {
    return random.nextInt(50) == 0 ? Values.NULL : value;
  }

  private BitSet drawColumns() {
    return BitSet.valueOf(new long[] {random.nextInt(1 << COLUMNS.size())});
  }

  private OwnedRows.Units drawUnits() {
    return new OwnedRows.Units(
        BitSet.valueOf(random.longs(TenantBuckets.COUNT / Long.SIZE).toArray()),
        new LinkedHashSet<>(drawShards()));
  }

  /** Returns all shards of the divided tenant's bucket, or none. */
  private List<Shard> drawShards() {
    int count = definition.getLayout().tenantColumnIndex() < 0 ? 0 : random.nextInt(4);
    List<Shard> shards = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      shards.add(new Shard.KeyRange(DIVIDED_TENANT, index, count));
    }
    if (count > 0) {
      shards.add(new Shard.OtherTenants(shards.getFirst().getBucket(), List.of(DIVIDED_TENANT)));
    }
    return shards;
  }

  private static List<Split> divideSplits(List<Split> splits, List<Shard> shards) {
    return splits.stream()
        .flatMap(split ->
            shards.isEmpty() || split.bucket() != shards.getFirst().getBucket()
                ? Stream.of(split)
                : shards.stream()
                    .map(shard ->
                        split.selectShard(
                            new ShardFilter(shard, SHARD_KEY_INDEX), split.estimatedRowCount())))
        .toList();
  }
}
