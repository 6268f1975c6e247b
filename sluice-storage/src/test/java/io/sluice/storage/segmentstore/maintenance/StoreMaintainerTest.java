package io.sluice.storage.segmentstore.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.simulation.SeedSweep;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.IndexLag;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.generation.StoreDescriptor;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.maintenance.IndexWorkers.Worker;
import io.sluice.storage.segmentstore.object.LockstepActors;
import io.sluice.storage.segmentstore.object.MemorySegmentStore;
import io.sluice.storage.segmentstore.object.MemorySegmentStore.Operation;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.page.TieredPageCache;
import io.sluice.storage.segmentstore.read.IndexedCatalog;
import io.sluice.storage.segmentstore.read.SegmentReader;
import io.sluice.storage.segmentstore.read.StoreErrors;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs coordinators, workers and queries against one store, in an order that a seed replays. */
class StoreMaintainerTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT),
          new Column("event_time", DataType.TIMESTAMP),
          new Column("user_id", DataType.BIGINT),
          new Column("page", DataType.TEXT));

  private static final long POOL_BYTES = 1 << 30;
  private static final StoreDescriptor DESCRIPTOR =
      new StoreDescriptor(Map.of("", "/t"), "tenant_id");
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(3);
  private static final IndexLimits LIMITS =
      new IndexLimits(
          Duration.ofSeconds(2),
          Duration.ofSeconds(30),
          500,
          Duration.ofSeconds(1),
          Duration.ofSeconds(20),
          Duration.ofMinutes(1),
          Duration.ofMinutes(1),
          GRACE_PERIOD,
          Duration.ofMillis(100),
          400,
          1);

  private final Random random = new Random(1);
  private final LockstepActors actors = new LockstepActors(random);
  private final MemorySegmentStore store = new MemorySegmentStore(false);
  private final MemoryCatalog source = new MemoryCatalog("tenant_id");
  private final TableDefinition definition = source.defineTable(COLUMNS);
  private final Map<FilePart, List<List<Value>>> rowsByPart = new LinkedHashMap<>();
  private final TestWorker reader = new TestWorker(StorageConfig.forDirectory("/t"), POOL_BYTES);
  private final FooterCache footers = reader.getStorage().getFooters();
  private final MemoryPool taskPool = new MemoryPool(POOL_BYTES);
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<IndexTask> startedTasks = new ArrayList<>();
  private final Clock clock = reader;
  private Catalog catalog = source;
  private int partCount;
  private int faultPercent;
  private boolean isStopping;

  @Test
  void changesNoAnswerWhileNodesRacePauseAndFail() {
    SeedSweep.runSeeds(6, seed -> new StoreMaintainerTest().runFaults(seed));
  }

  @Test
  void indexesNewestPartsFirstAndEachOnce() {
    List<FilePart> parts =
        List.of(addPart(600), addPart(600), addPart(600), addPart(600), addPart(600));
    StoreMaintainer maintainer = startCoordinator();
    leadFor(maintainer, Duration.ofSeconds(40));
    assertThat(listIndexedParts()).containsExactlyElementsOf(parts.reversed());
    assertThat(maintainer.getPinnedDesign())
        .isEqualTo(new PhysicalDesign(Map.of("events", "event_time"), Map.of("events", "user_id")));
    assertCaughtUp();

    startedTasks.clear();
    leadFor(startCoordinator(), Duration.ofSeconds(40));
    assertThat(startedTasks).isEmpty();
  }

  @Test
  void compactsBackfillWithoutWaitingForAPause() {
    addPart(600);
    addPart(600);
    leadFor(startCoordinator(), LIMITS.compactionPause().minusSeconds(1));
    assertCaughtUp();
  }

  @Test
  void batchesSteadyArrivals() {
    addPart(8000);
    StoreMaintainer maintainer = startCoordinator();
    leadFor(maintainer, Duration.ofSeconds(40));
    startedTasks.clear();
    for (int count = 0; count < 120; count++) {
      addPart(5);
      leadFor(maintainer, Duration.ofSeconds(1));
    }
    assertThat(startedTasks)
        .filteredOn(task -> task instanceof IndexTask.IndexParts)
        .hasSizeBetween(3, 4);
    assertThat(listIndexedParts()).hasSizeGreaterThanOrEqualTo(90).doesNotHaveDuplicates();
  }

  @Test
  void erasesRemovedPartsAndDroppedTablesFromEveryObject() {
    addPart(300);
    FilePart erased = addPart(300);
    StoreMaintainer maintainer = startCoordinator();
    leadFor(maintainer, Duration.ofSeconds(40));
    assertThat(List.of(isStored(0), isStored(1))).containsOnly(true);

    rowsByPart.remove(erased);
    publishParts();
    leadFor(maintainer, GRACE_PERIOD.multipliedBy(3));
    assertThat(List.of(isStored(0), isStored(1))).containsExactly(true, false);
    assertCaughtUp();

    catalog = () -> new CatalogSnapshot(List.of());
    leadFor(startCoordinator(), GRACE_PERIOD.multipliedBy(4));
    assertThat(store.listObjects(ObjectKey.DATA_PREFIX)).isEmpty();
  }

  @Test
  void rebuildsStoreThatIsDeletedOrLosesAnObjectAndKeepsForeignFiles() {
    addPart(1000);
    StoreMaintainer maintainer = startCoordinator();
    leadFor(maintainer, Duration.ofSeconds(40));
    int objectCount = store.listObjects(ObjectKey.DATA_PREFIX).size();
    store.getObjects().clear();
    store.putIfAbsent(new ObjectKey("data/notes.txt"), new byte[1]);
    leadFor(maintainer, GRACE_PERIOD.multipliedBy(2));
    assertCaughtUp();

    store.deleteObject(store.listObjects(ObjectKey.DATA_PREFIX).getFirst().key());
    leadFor(maintainer, GRACE_PERIOD.multipliedBy(3));
    assertCaughtUp();
    assertThat(store.getObjects()).containsKey("data/notes.txt");
    assertThat(store.listObjects(ObjectKey.DATA_PREFIX)).hasSizeLessThanOrEqualTo(objectCount + 1);
  }

  @Test
  void refusesAndRebuildsCopyWhosePartitionsAreNewerThanItsTable() {
    addPart(600);
    StoreMaintainer maintainer = startCoordinator();
    leadFor(maintainer, Duration.ofSeconds(30));
    List<String> copiedPaths = List.copyOf(store.getObjects().keySet());
    FilePart lost = addPart(600);
    leadFor(maintainer, Duration.ofSeconds(30));
    store
        .getObjects()
        .keySet()
        .removeIf(path -> path.contains("/tables/") && !copiedPaths.contains(path));

    rowsByPart.remove(lost);
    addPart(600);
    workers.clear();
    leadFor(startCoordinator(), Duration.ofSeconds(60));
    assertCaughtUp();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ObjectKey.DATA_PREFIX})
  void reportsUnwritableStoreAndCatchesUpAfterwards(String unwritablePrefix) {
    addPart(1000);
    StoreMaintainer maintainer = startCoordinator();
    store.setInjector((operation, path, _) -> {
      if (operation == Operation.PUT && path.startsWith(unwritablePrefix)) {
        throw MemorySegmentStore.createFault();
      }
    });
    leadFor(maintainer, Duration.ofMinutes(1));
    assertThat(maintainer.getLastError()).contains("injected fault");
    store.setInjector((_, _, _) -> {});
    leadFor(maintainer, Duration.ofMinutes(2));
    assertThat(maintainer.getLastError()).isNull();
    assertCaughtUp();
  }

  private void runFaults(long seed) {
    random.setSeed(seed);
    addPart(1500);
    faultPercent = 1;
    store.setInjector((_, _, _) -> {
      if (actors.isActor()) {
        actors.yieldTurn();
        if (random.nextInt(100) < faultPercent) {
          throw MemorySegmentStore.createFault();
        }
      }
    });
    for (int count = 0; count < 2; count++) {
      actors.startActor(this::runCoordinator);
    }
    actors.startActor(() -> {
      try {
        actors.runWithoutYielding(this::changeAndQuery);
      } finally {
        isStopping = true;
      }
    });
    actors.runActors();

    faultPercent = 0;
    leadFor(startCoordinator(), GRACE_PERIOD.multipliedBy(4));
    assertCaughtUp();
    for (int ordinal = 0; ordinal < partCount; ordinal++) {
      String page = formatPage(ordinal);
      assertThat(isStored(ordinal))
          .as("whether the store has part %d", ordinal)
          .isEqualTo(
              rowsByPart.values().stream()
                  .anyMatch(rows -> rows.getFirst().contains(Value.fromText(page))));
    }
    assertThat(taskPool.getUsedBytes()).isZero();
  }

  /** It leads whether or not the other does, sees old snapshots, and sometimes restarts. */
  private void runCoordinator() {
    StoreMaintainer maintainer = startCoordinator();
    CatalogSnapshot snapshot = source.getSnapshot();
    boolean isLeader = true;
    while (!isStopping) {
      maintainer = random.nextInt(300) == 0 ? startCoordinator() : maintainer;
      isLeader ^= random.nextInt(isLeader ? 150 : 100) == 0;
      snapshot = random.nextInt(4) == 0 ? source.getSnapshot() : snapshot;
      if (isLeader) {
        maintainer.leadStore(snapshot, new Cluster());
      } else {
        maintainer.followStore();
      }
      actors.yieldTurn();
    }
  }

  private void changeAndQuery() {
    StoreRoot root = new StoreRoot(store, random::nextLong);
    IndexedCatalog indexed = new IndexedCatalog(source, root);
    restartReader();
    int indexedCount = 0;
    for (int step = 0; step < 150; step++) {
      if (random.nextInt(8) == 0) {
        addPart(1 + random.nextInt(400));
      } else if (random.nextInt(15) == 0 && rowsByPart.size() > 1) {
        rowsByPart.remove(
            List.copyOf(rowsByPart.keySet()).get(1 + random.nextInt(rowsByPart.size() - 1)));
        publishParts();
      } else if (random.nextInt(10) == 0) {
        restartReader();
      }
      root.openGeneration(DESCRIPTOR);
      indexed.followLogs();
      List<Split> splits = indexed.selectSplits(source.getSnapshot(), "events", COLUMNS, List.of());
      for (int count = 0; count < 20; count++) {
        reader.advanceTime(Duration.ofMillis(250));
        actors.forceYield();
      }
      try {
        TestWorker.assertSameRows(reader.readRows(splits, COLUMNS, List.of()), listRows());
        indexedCount += splits.stream().anyMatch(split -> split.indexed() != null) ? 1 : 0;
      } catch (QueryException error) {
        // A coordinator then reads the files instead.
        assertThat(StoreErrors.concernsStore(error)).as(error.getMessage()).isTrue();
      }
    }
    assertThat(indexedCount).isGreaterThan(100);
  }

  private StoreMaintainer startCoordinator() {
    while (workers.size() < 2) {
      workers.add(new SimulatedWorker());
    }
    return new StoreMaintainer(
        new StoreRoot(store, random::nextLong),
        DESCRIPTOR,
        footers,
        taskPool,
        clock,
        LIMITS,
        actors::startActor,
        () -> {});
  }

  private void leadFor(StoreMaintainer maintainer, Duration duration) {
    for (long count = duration.toSeconds(); count > 0; count--) {
      maintainer.leadStore(catalog.getSnapshot(), new Cluster());
      actors.runActors();
      reader.advanceTime(Duration.ofSeconds(1));
    }
  }

  private void restartReader() {
    StoreRoot root = new StoreRoot(store, random::nextLong);
    TieredPageCache pages =
        new TieredPageCache(store, new MemoryPool(POOL_BYTES), IoExecutor.DIRECT);
    reader.setTableReader(
        new SegmentReader(
            root,
            pages,
            0,
            footers,
            POOL_BYTES,
            clock,
            (_, _) -> () -> {},
            IoExecutor.DIRECT,
            Runnable::run));
  }

  private void assertCaughtUp() {
    StoreRoot root = new StoreRoot(store, random::nextLong);
    root.openGeneration(DESCRIPTOR);
    IndexedCatalog indexed = new IndexedCatalog(source, root);
    indexed.followLogs();
    assertThat(indexed.measureIndexLags()).containsEntry("events", new IndexLag(0, 0));
    restartReader();
    List<Split> splits = indexed.selectSplits(source.getSnapshot(), "events", COLUMNS, List.of());
    TestWorker.assertSameRows(reader.readRows(splits, COLUMNS, List.of()), listRows());
  }

  private FilePart addPart(int rowCount) {
    int ordinal = partCount++;
    List<List<Value>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      rows.add(
          List.of(
              Value.fromLong(random.nextBoolean() ? 0 : random.nextInt(4)),
              Value.fromLong(1000L * ordinal + random.nextInt(1000)),
              Value.fromLong(1_000_003L * random.nextInt(600)),
              Value.fromText(formatPage(ordinal))));
    }
    FilePart part = MemoryCatalog.describeRows(definition, rows, ordinal);
    rowsByPart.put(part, rows);
    publishParts();
    return part;
  }

  private void publishParts() {
    source.putManifests(
        "events",
        definition,
        rowsByPart.keySet().stream().gather(Gatherers.windowFixed(3)).toList());
  }

  private List<List<Value>> listRows() {
    return rowsByPart.values().stream().flatMap(List::stream).toList();
  }

  private List<FilePart> listIndexedParts() {
    return startedTasks.stream()
        .filter(task -> task instanceof IndexTask.IndexParts)
        .flatMap(task -> ((IndexTask.IndexParts) task).parts().stream())
        .toList();
  }

  /** Returns whether any object has the text that only the part with {@code ordinal} has. */
  private boolean isStored(int ordinal) {
    return store.getObjects().values().stream()
        .anyMatch(
            bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains(formatPage(ordinal)));
  }

  private static String formatPage(int ordinal) {
    return "page of part " + ordinal + ".";
  }

  private final class Cluster implements IndexWorkers {
    @Override
    public List<Worker> listWorkers() {
      return List.copyOf(workers);
    }

    @Override
    public Worker findOwner(PartitionId partition) {
      return workers.get(Math.floorMod(partition.computeHash(), workers.size()));
    }
  }

  /** A worker that is taken for lost keeps running its task. */
  private final class SimulatedWorker implements IndexWorkers.Worker {
    private final StoreRoot root = new StoreRoot(store, random::nextLong);
    private final TaskRunner runner = new TaskRunner(root, store, footers, taskPool, 1);

    @Override
    public int getSlotCount() {
      return runner.getSlotCount();
    }

    @Override
    public CompletableFuture<TaskResult> startTask(IndexTask task) {
      startedTasks.add(task);
      ByteBuf message = Unpooled.buffer();
      task.encode(message);
      CompletableFuture<TaskResult> result = new CompletableFuture<>();
      if (random.nextInt(100) < 5 * faultPercent) {
        result.complete(new TaskResult.Failed("the worker is lost", false));
        workers.replaceAll(worker -> worker == this ? new SimulatedWorker() : worker);
      }
      actors.startActor(() -> {
        runner.runTask(IndexTask.decode(message)).encode(message);
        result.complete(TaskResult.decode(message));
      });
      return result;
    }
  }
}
