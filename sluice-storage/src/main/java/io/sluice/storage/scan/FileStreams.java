package io.sluice.storage.scan;

import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segment.FileRowSource;
import io.sluice.storage.segment.RowGroupStream;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Streams file parts to one scan, a few thousand rows at a time, and caches nothing. Thread-safe.
 */
public final class FileStreams {
  /** A stream takes this many remote row groups at once, so that it can read ahead in them. */
  private static final int REMOTE_ROW_GROUPS_PER_BATCH = 16;

  private static final int CONCURRENT_FOOTER_READS = 16;

  // A scan is large if it selects more rows of files, or their row groups have more.
  private static final long MAX_SMALL_ROW_COUNT = 1 << 19;
  private static final long MAX_SMALL_ROW_GROUP_ROW_COUNT = 1 << 23;

  /** Failures that concern only some files or values. */
  private static final Set<SqlState> BAD_DATA_STATES =
      Set.of(
          SqlState.UNDEFINED_FILE,
          SqlState.DATA_CORRUPTED,
          SqlState.DATATYPE_MISMATCH,
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          SqlState.FEATURE_NOT_SUPPORTED);

  /**
   * The rows of {@code parts} that belong to the shard of {@code table}, and to one of {@code
   * tenants} or {@code buckets}. Both are ignored if the table has no tenants.
   *
   * @param deleteReader returns the deleted positions of each of the given parts. It may block
   */
  public record Rows(
      TableDefinition table,
      List<FilePart> parts,
      Set<Value> tenants,
      BitSet buckets,
      Function<List<FilePart>, List<RoaringBitmap>> deleteReader) {}

  private final ScanRequest request;
  private final FooterCache footers;
  private final Timer timer;
  private final ReadScheduler scheduler;
  private final StreamGate gate;
  private final Runnable idleListener;
  private final AtomicLong rowGroupRowCount = new AtomicLong();

  public FileStreams(
      ScanRequest request,
      RunSink sink,
      StreamExecutor executor,
      FooterCache footers,
      long poolBytes,
      Timer timer) {
    this.request = request;
    this.footers = footers;
    this.timer = timer;
    long fileRowCount =
        request.splits().stream()
            .filter(split -> split.indexed() == null)
            .mapToLong(Split::estimatedRowCount)
            .sum();
    IoExecutor steps =
        executor.openScan(
            request.splits().getFirst().getTable().isRemote(footers),
            () ->
                fileRowCount > MAX_SMALL_ROW_COUNT
                    || rowGroupRowCount.get() > MAX_SMALL_ROW_GROUP_ROW_COUNT);
    this.scheduler =
        new ReadScheduler(
            sink,
            request.withExecutor(steps),
            poolBytes,
            footers.getStore().getStallMonitor(),
            new ReadProgress(request.queryProgress()));
    this.gate = new StreamGate(request.memory());
    this.idleListener = scheduler::releaseBuffers;
    request.memory().addIdleListener(idleListener);
  }

  /** Returns whether {@code failure} may not occur in a read of fewer files or row groups. */
  public static boolean concernsOnlySomeFiles(QueryException failure) {
    return BAD_DATA_STATES.contains(failure.getSqlState()) || ObjectStore.isDenial(failure);
  }

  /** Queues {@code rows} for the next {@link #startReads}. */
  public void queueRows(Rows rows) {
    scheduler.queueTask(output -> output.addTasks(planStreams(rows)));
  }

  /** The caller must not hold the scan's lock. */
  public void startReads() {
    scheduler.startTasks();
  }

  public boolean hasPendingReads() {
    return scheduler.hasPendingTasks();
  }

  public @Nullable QueryException findFailure() {
    return scheduler.findFailure();
  }

  /** Ends the reads. Does not block. */
  public void close() {
    request.memory().removeIdleListener(idleListener);
    scheduler.close();
  }

  private List<ColdTask> planStreams(Rows rows) {
    List<FilePart> parts = rows.parts();
    SourceData data;
    try {
      data = rows.table().openParts(parts, footers);
    } catch (QueryException failure) {
      if (!concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      parts = listNeededParts(rows);
      if (parts.size() == rows.parts().size()) {
        throw failure;
      } else if (parts.isEmpty()) {
        return List.of();
      }
      data = rows.table().openParts(parts, footers);
    }

    BitSet rowGroups = findRowGroups(rows, data.getIndex());
    rowGroupRowCount.addAndGet(data.getIndex().countRows(rowGroups));
    return rowGroups.isEmpty()
        ? List.of()
        : createTasks(rows, data, rowGroups, readDeletedRows(rows, parts));
  }

  private static RoaringBitmap readDeletedRows(Rows rows, List<FilePart> parts) {
    RoaringBitmap deletedRows = new RoaringBitmap();
    List<RoaringBitmap> positions = rows.deleteReader().apply(parts);
    for (int index = 0, firstRow = 0; index < parts.size(); index++) {
      deletedRows.or(RoaringBitmap.addOffset(positions.get(index), firstRow));
      firstRow += parts.get(index).rowCount();
    }
    return deletedRows;
  }

  /**
   * Omits the parts that their partition values exclude, and the unreadable ones that their ranges
   * do.
   */
  private List<FilePart> listNeededParts(Rows rows) {
    BitSet needed = findRowGroups(rows, rows.table().indexPartitions(rows.parts()));
    BitSet outsideRanges = (BitSet) needed.clone();
    outsideRanges.andNot(findRowGroups(rows, rows.table().indexRanges(rows.parts())));
    outsideRanges.stream()
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_FOOTER_READS,
                index -> Map.entry(index, isReadable(rows.table(), rows.parts().get(index)))))
        .forEach(result -> needed.set(result.getKey(), result.getValue()));
    return needed.stream().mapToObj(rows.parts()::get).toList();
  }

  private boolean isReadable(TableDefinition table, FilePart part) {
    try {
      var _ = table.openParts(List.of(part), footers);
      return true;
    } catch (QueryException failure) {
      if (!concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      return false;
    }
  }

  private BitSet findRowGroups(Rows rows, RowGroupIndex index) {
    Predicate<Value> tenantFilter = createTenantFilter(rows);
    BitSet rowGroups =
        tenantFilter != null && rows.buckets().isEmpty()
            ? FileRowSource.findRowGroups(
                index, rows.tenants().stream().<SegmentKey>map(SegmentKey.Tenant::new).toList())
            : index.selectAllRowGroups();
    request.conditions().pruneRowGroups(index, rowGroups);
    if (tenantFilter != null) {
      rowGroups.and(FileRowSource.findShardRowGroups(index));
      FileRowSource.pruneRowGroups(index, tenantFilter, rowGroups);
    }
    return rowGroups;
  }

  /** Returns null if all rows are selected. */
  private static @Nullable Predicate<Value> createTenantFilter(Rows rows) {
    if (rows.table().getLayout().tenantColumnIndex() < 0
        || (rows.buckets().cardinality() == TenantBuckets.COUNT
            && rows.table().getLayout().findShard() == null)) {
      return null;
    }
    return tenant ->
        rows.buckets().get(TenantBuckets.getBucket(tenant)) || rows.tenants().contains(tenant);
  }

  private List<ColdTask> createTasks(
      Rows rows, SourceData data, BitSet rowGroups, RoaringBitmap deletedRows) {
    Queue<BitSet> queue = new ConcurrentLinkedQueue<>();
    int batchSize = data.isRemote() ? REMOTE_ROW_GROUPS_PER_BATCH : 1;
    for (PrimitiveIterator.OfInt remaining = rowGroups.stream().iterator(); remaining.hasNext(); ) {
      BitSet batch = new BitSet();
      for (int count = 0; count < batchSize && remaining.hasNext(); count++) {
        batch.set(remaining.nextInt());
      }
      queue.add(batch);
    }

    RowGroupIndex index = data.getIndex();
    int[] columnIndexes =
        request.conditions().getColumns().stream()
            .mapToInt(index.getLayout()::getColumnIndex)
            .toArray();
    int taskCount = Math.min(scheduler.getTaskLimit(), queue.size());
    List<ColdTask> tasks = new ArrayList<>();
    while (tasks.size() < taskCount) {
      StreamBudget budget = new StreamBudget(gate);
      RowGroupStream stream =
          new RowGroupStream(
              data,
              columnIndexes,
              createTenantFilter(rows),
              rowGroup -> request.conditions().findExcludingPosition(index, rowGroup),
              deletedRows,
              budget,
              request.memory().getMaxBytes());
      stream.reserveBytes(data.estimateRetainedBytes() / taskCount);
      tasks.add(
          new StreamTask(stream, queue, budget, null, gate, request.memory(), this::createDelay));
    }
    return tasks;
  }

  private CompletableFuture<Void> createDelay(Duration delay) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    timer.scheduleAction(delay.toNanos(), () -> end.complete(null));
    return end;
  }
}
