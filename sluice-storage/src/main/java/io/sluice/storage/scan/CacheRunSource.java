package io.sluice.storage.scan;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.cache.load.StoredSegment;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.ReadProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one scan in a worker's private cache. {@link CachedRunFinder} finds those that are in
 * memory, and {@link ColdReads} gets the others.
 */
final class CacheRunSource implements RunSource {
  // Bounds on the work of taking runs, and on the fraction of the cache that they pin.
  private static final int MAX_TAKEN_RUN_COUNT = 1024;
  private static final int TAKEN_SHARE_DIVISOR = 8;
  private static final int SKIPPED_SHARE_DIVISOR = 2;

  private final SegmentCache cache;
  private final ScanRequest request;
  private final ReadHints hints;
  private final RunSink sink;
  private final long estimatedRowCount;
  private final CachedRunFinder finder;

  /** Null until the scan misses the cache. */
  private volatile @Nullable ColdReads coldReads;

  /** Set while runs are taken. No read may start before a locator, which ready runs would pause. */
  private @Nullable List<GroupMiss> deferredMisses;

  private @Nullable StoredRunLocator locator;

  CacheRunSource(SegmentCache cache, ScanRequest request, ReadHints hints, RunSink sink) {
    this.cache = cache;
    this.request = request;
    this.hints = hints;
    this.sink = sink;
    this.estimatedRowCount = request.estimateRowCount();

    boolean isSelective = request.isSelective();
    long nanos = cache.getClock().getNanos();
    Map<Long, RunPinner> pinners = HashMap.newHashMap(1);
    for (Split split : request.splits()) {
      CachedTable table = cache.getTable(split.getTable());
      pinners.computeIfAbsent(
          split.getTable().getId(),
          _ ->
              new RunPinner(
                  table,
                  table.resolveColumns(request.conditions().getColumns(), nanos),
                  isSelective,
                  nanos,
                  request.memory()));
    }
    this.finder =
        new CachedRunFinder(request.splits(), pinners, request.isDescending(), new MissHandler());
  }

  private CacheRunSource(
      CacheRunSource parent, RunSink sink, ReadHints hints, long estimatedRowCount) {
    this.cache = parent.cache;
    this.request = parent.request.selectAscendingOrder();
    this.hints = hints;
    this.sink = sink;
    this.estimatedRowCount = estimatedRowCount;
    this.finder = parent.finder.createEmptyCopy();
  }

  @Override
  public int getTimePosition() {
    return finder.findTimePosition();
  }

  @Override
  public void findNextRuns(Deque<RowRun> runs) {
    finder.findNextRuns(runs);
  }

  @Override
  public @Nullable PinTask startPinTask() {
    CachedRunFinder.PinTask task = finder.startPinTask();
    return task == null
        ? null
        : new PinTask() {
          @Override
          public void pinRuns() {
            task.pinRuns(request.conditions());
          }

          @Override
          public void finishTask(Deque<RowRun> runs) {
            finder.finishPinTask(task, runs);
          }
        };
  }

  @Override
  public void takeResidentRuns(List<RowRun> takenRuns) {
    takeRuns(takenRuns, TAKEN_SHARE_DIVISOR);
    RunTranslator.translateRuns(takenRuns);
  }

  @Override
  public boolean tryTakeLocatedRuns(List<RowRun> takenRuns, int minRowCount, boolean readsFewRows) {
    if (locator == null) {
      List<GroupMiss> misses = new ArrayList<>(0);
      deferredMisses = misses;
      long remainingPinBytes =
          takeRuns(takenRuns, readsFewRows ? SKIPPED_SHARE_DIVISOR : TAKEN_SHARE_DIVISOR);
      deferredMisses = null;

      if (misses.stream().anyMatch(StoredRunLocator::canLocate)) {
        locator =
            openColdReads()
                .queueLocator(
                    misses,
                    minRowCount,
                    remainingPinBytes,
                    readsFewRows
                        ? StoredSegment.Admission.DICTIONARIES
                        : StoredSegment.Admission.BY_VALUE);
      } else if (!finder.hasPendingManifestViews()) {
        queueMisses(misses);
        RunTranslator.translateRuns(takenRuns);
        return true;
      }
    }
    if (locator == null || hasPendingReads() || findFailure() != null) {
      return false;
    }

    takenRuns.addAll(locator.takeRuns());
    queueMisses(locator.listRemainingMisses());
    RunTranslator.translateRuns(takenRuns);
    return true;
  }

  @Override
  public void queueRows(RowRun.Location location, Interval rows) {
    ColdReads reads = openColdReads();
    reads
        .getScheduler()
        .queueTask(new StoredReadTask(reads, (StoredRunLocator.Location) location, rows));
  }

  @Override
  public RunSource createEmptySource(RunSink rangeSink, ReadHints rangeHints, long rowCount) {
    return new CacheRunSource(this, rangeSink, rangeHints, rowCount);
  }

  @Override
  public boolean hasPendingReads() {
    return coldReads instanceof ColdReads reads && reads.getScheduler().hasPendingTasks();
  }

  @Override
  public @Nullable QueryException findFailure() {
    return coldReads instanceof ColdReads reads ? reads.getScheduler().findFailure() : null;
  }

  @Override
  public void startReads() {
    if (coldReads instanceof ColdReads reads) {
      reads.getScheduler().startTasks();
    }
  }

  @Override
  public void reportRequests(ScanCounters counters) {
    finder.reportRequests(counters);
  }

  @Override
  public void close(long rowCount) {
    finder.recordScan(hints, rowCount, estimatedRowCount);
    if (coldReads instanceof ColdReads reads) {
      reads.close();
    }
  }

  private void queueMisses(List<GroupMiss> misses) {
    if (deferredMisses != null) {
      deferredMisses.addAll(misses);
    } else if (!misses.isEmpty()) {
      openColdReads().queueMisses(misses, sink.getCursorCount());
    }
  }

  /** Returns how many more bytes taken runs may pin. */
  private long takeRuns(List<RowRun> takenRuns, int shareDivisor) {
    Deque<RowRun> runs = new ArrayDeque<>();
    long pinnedBytes = 0;
    for (RowRun run : takenRuns) {
      pinnedBytes += run.getRetainedBytes();
    }
    while (takenRuns.size() < MAX_TAKEN_RUN_COUNT
        && pinnedBytes < cache.getCapacityBytes() / shareDivisor) {
      runs.clear();
      finder.findNextRuns(runs);
      if (runs.isEmpty()) {
        break;
      }
      for (RowRun run : runs) {
        request.conditions().narrowRun(run);
        takenRuns.add(run);
        pinnedBytes += run.getRetainedBytes();
      }
    }
    return cache.getCapacityBytes() / shareDivisor - pinnedBytes;
  }

  private ColdReads openColdReads() {
    ColdReads reads = coldReads;
    if (reads == null) {
      ReadScheduler scheduler =
          new ReadScheduler(
              sink,
              request,
              cache.getCapacityBytes(),
              cache.getStallMonitor(),
              new ReadProgress(request.queryProgress()));
      reads =
          new ColdReads(
              new ScanContext(
                  cache,
                  request.conditions(),
                  hints,
                  request.memory(),
                  request.isDescending(),
                  estimatedRowCount,
                  scheduler.getTaskLimit()),
              scheduler,
              new LoadDeadline(cache.getClock(), request.priorNanos()));
      coldReads = reads;
    }
    return reads;
  }

  private void addManifestView(ManifestView manifestView) {
    synchronized (sink.getLock()) {
      finder.addManifestView(manifestView);
    }
  }

  private final class MissHandler implements CachedRunFinder.MissListener {
    @Override
    public boolean mayMatchFiles(RowGroupIndex index) {
      return request.conditions().mayMatchFiles(index);
    }

    @Override
    public void handleMisses(List<GroupMiss> misses) {
      queueMisses(misses);
    }

    /**
     * No other task runs before the finder has all manifest views, so the last of these wakes the
     * cursors.
     */
    @Override
    public void openManifestView(CachedTable table, Manifest manifest) {
      openColdReads()
          .getScheduler()
          .queueTask(
              new ManifestViewTask(
                  table,
                  manifest,
                  request.splits(),
                  request.conditions(),
                  CacheRunSource.this::addManifestView));
    }
  }
}
