package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.load.StoredSegment;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Finds which rows of its stored segments a scan of tenants needs, without reading them. Each
 * segment becomes a <em>located</em> run, whose columns have only their heads and dictionaries. It
 * never waits for memory: a request that it cannot locate stays in its miss. Thread-safe.
 */
final class StoredRunLocator implements ColdTask {
  /**
   * Where the rows of a located run are.
   *
   * @param innerRows those in blocks that lie wholly within the scan's time range
   */
  record Location(StoredReadPlan.Read read, StoredSegment segment, Interval innerRows)
      implements RowRun.Location {}

  private final ScanContext context;
  private final List<GroupMiss> misses;
  private final int minRowCount;
  private final StoredSegment.Admission admission;
  private final Set<DictionaryDomain> pinnedDomains = new HashSet<>();
  private long remainingPinBytes;

  @GuardedBy("this")
  private final List<RowRun> runs = new ArrayList<>();

  /** Locates runs of at least {@code minRowCount} rows until they pin {@code maxPinnedBytes}. */
  StoredRunLocator(
      ScanContext context,
      List<GroupMiss> misses,
      int minRowCount,
      long maxPinnedBytes,
      StoredSegment.Admission admission) {
    this.admission = admission;
    this.context = context;
    this.misses = misses;
    this.minRowCount = minRowCount;
    this.remainingPinBytes = maxPinnedBytes;
  }

  static boolean canLocate(GroupMiss miss) {
    return miss.listsTenants() && miss.view().getGroup().isStored();
  }

  @Override
  public boolean isDiskRead() {
    return true;
  }

  @Override
  public void run(Output output) {
    try (MemoryGrant grant = output.takeGrant(0)) {
      for (GroupMiss miss : misses) {
        if (grant != null && canLocate(miss)) {
          locateRuns(miss, grant);
        }
      }
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
    }
  }

  /** Removes the located runs, which the caller releases. */
  synchronized List<RowRun> takeRuns() {
    List<RowRun> taken = List.copyOf(runs);
    runs.clear();
    return taken;
  }

  /** After the task, returns the rows that are in no located run. */
  List<GroupMiss> listRemainingMisses() {
    return misses.stream().filter(miss -> !miss.listBuckets().isEmpty()).toList();
  }

  private void locateRuns(GroupMiss miss, MemoryGrant grant) {
    FileGroup group = miss.view().getGroup();
    BitSet buckets = group.findUnknownBuckets(miss.listBuckets());
    if (!buckets.isEmpty()) {
      StoredSegment.restoreDirectories(group, buckets, grant);
    }
    for (Iterator<SegmentRequest> requests = miss.requests().iterator();
        requests.hasNext() && remainingPinBytes > 0; ) {
      SegmentRequest request = requests.next();
      if (group.findDirectory(request.key().getBucket()) instanceof BucketDirectory directory
          && directory.findEntry(request.key()) instanceof BucketDirectory.Entry entry
          && entry.rowCount() >= minRowCount
          && tryLocateRun(new StoredReadPlan.Read(miss, request, entry), grant)) {
        requests.remove();
      }
    }
  }

  private boolean tryLocateRun(StoredReadPlan.Read read, MemoryGrant grant) {
    RunPinner pinner = read.miss().pinner();
    StoredSegment segment =
        StoredSegment.openSegment(
            context.cache().getLoader(),
            read.miss().view(),
            read.entry(),
            pinner.columns(),
            admission,
            grant);
    if (segment == null) {
      return false;
    }
    try {
      EncodedColumn[] heads = segment.readHeads(grant);
      if (heads == null) {
        return false;
      }
      RowRun run =
          new RowRun(
              pinner.createRows(
                  read.miss().view(),
                  segment.getIdentity(),
                  read.request().tenant(),
                  heads,
                  segment.findMask()),
              read.entry().rowCount(),
              pinner.chargePin(segment.countResidentBytes(), segment::releaseReference));
      run.location = new Location(read, segment, narrowRun(run, segment, grant));
      remainingPinBytes -= run.getRetainedBytes();
      for (EncodedColumn head : heads) {
        if (head.getDomain() instanceof DictionaryDomain domain && pinnedDomains.add(domain)) {
          remainingPinBytes -= domain.getDictionary().getValues().getRetainedBytes();
        }
      }
      context.cache().reportDiskHit(read.miss().view(), pinner.columns());
      segment.addPin();
      synchronized (this) {
        runs.add(run);
      }
      return true;
    } finally {
      segment.releaseReference();
    }
  }

  /** Limits {@code run} to the blocks that overlap the time range, and returns those within it. */
  private Interval narrowRun(RowRun run, StoredSegment segment, MemoryGrant grant) {
    int position = run.getSortColumnPosition();
    Interval rows = new Interval(0, run.endRow);
    if (position < 0 || !(context.conditions().findRange(position) instanceof Int64Range range)) {
      return rows;
    }
    EncodedColumn times = run.getColumns()[position];
    Interval outerRows = segment.narrowRows(position, range, rows, grant);
    run.startRow = outerRows.start();
    run.endRow = outerRows.end();
    int start = run.startRow;
    int end = run.endRow;
    while (start < end && times.getLowerBound(start, start) < range.low()) {
      start = Math.min(end, (start | (EncodedColumn.BLOCK_ROW_COUNT - 1)) + 1);
    }
    while (start < end && times.getUpperBound(end - 1, end - 1) > range.high()) {
      end = Math.max(start, (end - 1) & -EncodedColumn.BLOCK_ROW_COUNT);
    }
    return new Interval(start, end);
  }
}
