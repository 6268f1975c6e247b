package io.sluice.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.export.ExtractServer;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.ScanConditions;
import io.sluice.storage.scan.ScanRequest;
import io.sluice.storage.scan.TableReader;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.PeerRequest;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.store.ReadProgress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's storage whose clock and I/O queue the test drives. */
public final class TestWorker implements Clock {
  private static final int MAX_TIMELESS_ACTION_COUNT = 1000;

  private final Deque<Runnable> operations = new ArrayDeque<>();
  private final Deque<Runnable> timerActions = new ArrayDeque<>();
  private final IoExecutor executor = new QueuingExecutor();
  private final MemoryPool pool;
  private final Storage storage;
  private long priorNanos;
  private final AtomicLong servedSourceBytes = new AtomicLong();
  private @Nullable TableReader tableReader;
  private long nanos;
  private Runnable scanInterleaving = () -> {};

  public TestWorker(String directory, long capacityBytes) {
    this(configureDisk(directory, null, 0), capacityBytes);
  }

  public TestWorker(StorageConfig config, long capacityBytes) {
    this(config, clock -> new MemoryPool(capacityBytes, clock));
  }

  public TestWorker(StorageConfig config, Function<Clock, MemoryPool> poolFactory) {
    this.pool = poolFactory.apply(this);
    this.storage =
        new Storage(
            config,
            pool,
            this,
            executor,
            (_, action) -> {
              timerActions.add(action);
              return () -> timerActions.remove(action);
            });
  }

  public static StorageConfig configureDisk(
      String dataDirectory, @Nullable Path cacheDirectory, long diskBytes) {
    return new StorageConfig(
        dataDirectory,
        StorageConfig.forDirectory(dataDirectory).s3(),
        cacheDirectory,
        diskBytes,
        false,
        true);
  }

  /** Makes later scans use {@code reader} instead of that of the storage. */
  public void setTableReader(TableReader reader) {
    tableReader = reader;
  }

  public Storage getStorage() {
    return storage;
  }

  public MemoryPool getPool() {
    return pool;
  }

  /** Evicts at least {@code bytes} from the pool's caches, or all that can be evicted. */
  public void evictBytes(long bytes) {
    CacheMemory otherCache = pool.registerCache((_, _) -> 0);
    long targetBytes = pool.getUsedBytes() - bytes;
    for (boolean hasEvicted = true; hasEvicted && pool.getUsedBytes() > targetBytes; ) {
      hasEvicted = otherCache.evictCaches(pool.getUsedBytes() - targetBytes);
    }
  }

  public void advanceTime(Duration duration) {
    nanos += duration.toNanos();
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public long getEpochMicros() {
    return nanos / 1000;
  }

  /**
   * Runs I/O operations, and timers while there is none, until both are done, and returns how many
   * ran.
   */
  public int runOperations() {
    int count = 0;
    for (int timerCount = 0; !operations.isEmpty() || !timerActions.isEmpty(); count++) {
      // A retry may wait for memory that only idle items give up, which needs time to pass.
      if (operations.isEmpty() && ++timerCount > MAX_TIMELESS_ACTION_COUNT) {
        nanos += TimeUnit.SECONDS.toNanos(1);
      }
      (operations.isEmpty() ? timerActions : operations).remove().run();
    }
    return count;
  }

  /** Runs the queued operations and their successors, as if no time passed. */
  public void runOperationsWithoutTimers() {
    while (!operations.isEmpty()) {
      operations.remove().run();
    }
  }

  /** Runs one I/O operation or timer, in any order, if there is any. */
  public void runRandomOperation(Random random) {
    Deque<Runnable> queue = random.nextInt(4) == 0 ? timerActions : operations;
    if (!queue.isEmpty()) {
      (random.nextBoolean() ? queue.removeFirst() : queue.removeLast()).run();
    }
  }

  /** Makes {@link #readRows} run {@code action} before each of its steps. */
  public void setScanInterleaving(Runnable action) {
    scanInterleaving = action;
  }

  public SegmentCache getCache() {
    return storage.getSegmentCache();
  }

  /** Answers another worker's {@code request}, after passing it through its wire form. */
  public CompletableFuture<Optional<byte[]>> answerRequest(PeerRequest request) {
    ByteBuf encoded = Unpooled.buffer();
    request.encodeTagged(encoded);
    long previousBytes = getCache().getReadBytes();
    ExtractServer.Extract extract =
        getCache().getExtractServer().createExtract(PeerRequest.decodeTagged(encoded));
    servedSourceBytes.addAndGet(getCache().getReadBytes() - previousBytes);
    extract.releaseAction().run();
    return CompletableFuture.completedFuture(Optional.of(extract.content()));
  }

  /**
   * Returns the source bytes that were not read for {@link #answerRequest}. A node answers on other
   * threads, also its own requests, whereas this class answers within the requester's operation.
   */
  private long countOwnSourceBytes() {
    return getCache().getReadBytes() - servedSourceBytes.get();
  }

  public TableScan createScan(
      List<Split> splits, List<Column> columns, List<ColumnConstraint> constraints) {
    return createScan(splits, columns, constraints, pool.createQueryMemory());
  }

  public TableScan createScan(
      List<Split> splits,
      List<Column> columns,
      List<ColumnConstraint> constraints,
      QueryMemory memory) {
    ScanConditions conditions = new ScanConditions(columns, constraints);
    return new TableScan(
        tableReader != null ? tableReader : storage.getTableReader(),
        new ScanRequest(
            splits, conditions, false, memory, executor, null, new ReadProgress(), priorNanos));
  }

  /** Makes further scans those of an attempt that follows {@code time} of earlier ones. */
  public void setPriorTime(Duration time) {
    priorNanos = time.toNanos();
  }

  public List<List<Value>> readTable(TableSnapshot table) {
    return readRows(table.selectSplits(List.of()), table.getColumns(), List.of());
  }

  /** Scans with two cursors, each of which advances after blocking only if it was woken. */
  public List<List<Value>> readRows(
      List<Split> splits, List<Column> columns, List<ColumnConstraint> constraints) {
    if (splits.isEmpty()) {
      return List.of();
    }
    TableScan scan = createScan(splits, columns, constraints);
    Deque<Integer> runnable = new ArrayDeque<>(List.of(0, 1));
    List<MorselCursor> cursors =
        List.of(scan.openCursor(() -> runnable.add(0)), scan.openCursor(() -> runnable.add(1)));
    List<List<Value>> rows = new ArrayList<>();
    try {
      for (int finishedCount = 0; finishedCount < cursors.size(); ) {
        scanInterleaving.run();
        while (runnable.isEmpty() && operations.isEmpty() && !timerActions.isEmpty()) {
          timerActions.remove().run();
          runArbitrationRound();
        }
        if (runnable.isEmpty()) {
          assertThat(operations).as("operations that could wake a blocked cursor").isNotEmpty();
          operations.remove().run();
          continue;
        }
        int index = runnable.remove();
        switch (scan.advanceCursor(cursors.get(index))) {
          case HAS_MORSEL -> {
            readMorsel(scan, cursors.get(index), columns, rows);
            runnable.add(index);
          }
          case FINISHED -> finishedCount++;
          case BLOCKED -> {}
        }
      }
    } finally {
      cursors.forEach(scan::closeCursor);
    }
    return rows;
  }

  /** A node's timer repeats the rounds, because caches unpin their entries without notice. */
  private void runArbitrationRound() {
    pool.createQueryMemory().close();
  }

  public static void readMorsel(
      TableScan scan, MorselCursor cursor, List<Column> columns, List<List<Value>> rows) {
    List<RowFilter> filters = new ArrayList<>();
    scan.getConditions().collectFilters(cursor.getRun(), filters);
    RowSelection selection = new RowSelection();
    selection.resetToRange(cursor.getStartRow(), cursor.getEndRow() - cursor.getStartRow());
    for (int index = 0; index < filters.size() && selection.getRowCount() > 0; index++) {
      filters.get(index).narrowSelection(selection);
    }
    List<ColumnVector> vectors = new ArrayList<>();
    for (int position = 0; position < columns.size() && selection.getRowCount() > 0; position++) {
      ColumnBuffer buffer = new ColumnBuffer(columns.get(position).type().getLayout());
      vectors.add(cursor.getRun().getColumns()[position].readRows(selection, buffer));
      checkBounds(vectors.getLast());
    }
    for (int row = 0; row < selection.getRowCount(); row++) {
      List<Value> values = new ArrayList<>(vectors.size());
      for (ColumnVector vector : vectors) {
        values.add(vector.getValue(row));
      }
      rows.add(values);
    }
  }

  private static void checkBounds(ColumnVector vector) {
    boolean isWithinBounds = true;
    for (int row = 0; row < vector.getRowCount(); row++) {
      if (vector instanceof DictionaryVector encoded) {
        int code = encoded.getCodes()[row];
        isWithinBounds &= code >= encoded.getMinCode() && code <= encoded.getMaxCode();
      } else if (vector instanceof Int64Vector longs && !longs.isNull(row)) {
        long value = longs.getLong(row);
        isWithinBounds &= value >= longs.getLowerBound() && value <= longs.getUpperBound();
      }
    }
    assertThat(isWithinBounds).as("values lie within the declared bounds").isTrue();
  }

  public static List<Manifest> listManifests(TableSnapshot table) {
    return table.selectSplits(List.of()).stream()
        .flatMap(split -> split.manifests().stream())
        .distinct()
        .toList();
  }

  /** Removes all parts of {@code table} from the cache, as if they had left the catalog. */
  public void deleteTable(TableSnapshot table) {
    getCache()
        .deleteParts(
            listManifests(table).stream()
                    .flatMap(manifest -> manifest.parts().stream())
                    .map(FilePart::id)
                    .collect(Collectors.toSet())
                ::contains);
    runOperations();
  }

  /** Asserts that both lists hold the same rows, in any order. */
  public static void assertSameRows(List<List<Value>> actual, List<List<Value>> expected) {
    Map<List<Value>, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    assertThat(surplus.entrySet().stream().filter(entry -> entry.getValue() != 0).limit(6))
        .as("actual minus expected row counts, of %d and %d rows", actual.size(), expected.size())
        .isEmpty();
  }

  /** Queues operations, and runs the steps of a large load concurrently. */
  private final class QueuingExecutor implements IoExecutor {
    @Override
    public void execute(@Nullable TaskGroup group, Runnable operation) {
      operations.add(operation);
    }

    @Override
    public void executeDiskRead(@Nullable TaskGroup group, Runnable operation) {
      operations.add(() -> {
        long readBytes = countOwnSourceBytes();
        operation.run();
        assertThat(countOwnSourceBytes())
            .as("source bytes after a read of the disk tier")
            .isEqualTo(readBytes);
      });
    }

    @Override
    public int countAvailableThreads() {
      return 3;
    }

    @Override
    public void runSteps(int stepCount, IntConsumer step) {
      IntStream.range(0, stepCount).parallel().forEach(step);
    }
  }
}
