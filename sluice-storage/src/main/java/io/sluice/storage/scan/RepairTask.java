package io.sluice.storage.scan;

import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.cache.load.SegmentWriter;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentKey;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the columns of a segment whose records were lost after a scan had read some of it, and has
 * the remaining rows delivered. A stream could not find those, because it has the rows in another
 * order.
 */
final class RepairTask implements ColdTask {
  private final ColdReads coldReads;
  private final SegmentCache cache;
  private final StoredReadPlan.Read read;
  private final Interval rows;
  private final boolean loadsAllColumns;

  /** The memory for which the next attempt waits. It doubles with each refusal. */
  private long requiredBytes;

  /**
   * Once the lost columns have not fitted together, those that have yet to be written to the disk
   * tier one by one.
   */
  private @Nullable Deque<CachedColumn> unstoredColumns;

  RepairTask(
      ColdReads coldReads, StoredReadPlan.Read read, Interval rows, boolean loadsAllColumns) {
    this.loadsAllColumns = loadsAllColumns;
    this.coldReads = coldReads;
    this.cache = coldReads.getContext().cache();
    this.read = read;
    this.rows = rows;
  }

  @Override
  public void run(Output output) {
    MemoryGrant grant = output.takeGrant(requiredBytes);
    if (grant == null) {
      return;
    }
    // The load reserves that memory for the cache.
    grant.close();
    FileGroup group = read.miss().view().getGroup();
    List<SegmentKey> keys = List.of(read.entry().key());
    if (unstoredColumns != null) {
      storeNextColumn(group, unstoredColumns, output);
      return;
    }
    List<CachedColumn> columns = read.miss().pinner().columns();
    // All columns of a wide segment may exceed the pool.
    List<CachedColumn> lostColumns =
        columns.stream()
            .filter(
                column -> !cache.getLoader().isOnDisk(group, keys, new BitSet(), List.of(column)))
            .toList();
    boolean isPartial =
        !loadsAllColumns && !lostColumns.isEmpty() && lostColumns.size() < columns.size();
    SegmentLoad load =
        SegmentLoad.forKeys(
            group, keys, isPartial ? lostColumns : columns, read.entry().rowCount());
    switch (cache.getLoader().loadSegments(load, LoadCause.DEMAND)) {
      case LoadOutcome.Loaded(var segments) when isPartial ->
          output.addTasks(
              List.of(new StoredReadTask(coldReads, read, rows, List.copyOf(segments))));
      case LoadOutcome.Loaded(var segments) -> {
        try {
          if (!tryDeliverRows(output)) {
            output.addTasks(List.of(this));
          }
        } finally {
          segments.forEach(Segment::releasePin);
        }
      }
      case LoadOutcome.Deferred(var end) -> output.addTaskAfter(end, this);
      case LoadOutcome.Refused() when !loadsAllColumns && lostColumns.size() > 1 -> {
        unstoredColumns = new ArrayDeque<>(lostColumns);
        output.addTasks(List.of(this));
      }
      case LoadOutcome.Refused() -> retryLoad(load, output);
    }
  }

  private void storeNextColumn(FileGroup group, Deque<CachedColumn> columns, Output output) {
    SegmentLoad load =
        SegmentLoad.forKeys(
            group,
            List.of(read.entry().key()),
            List.of(columns.getFirst()),
            read.entry().rowCount());
    SegmentWriter.evictSegments(load);
    switch (cache.getLoader().loadSegments(load, LoadCause.DEMAND)) {
      case LoadOutcome.Loaded(var segments) -> {
        SegmentWriter.writeSegments(group, load.keys());
        segments.forEach(Segment::releasePin);
        columns.removeFirst();
        requiredBytes = 0;
        output.addTasks(
            List.of(
                columns.isEmpty() ? new StoredReadTask(coldReads, read, rows, List.of()) : this));
      }
      case LoadOutcome.Deferred(var end) -> output.addTaskAfter(end, this);
      case LoadOutcome.Refused() -> retryLoad(load, output);
    }
  }

  private void retryLoad(SegmentLoad load, Output output) {
    requiredBytes = 2 * requiredBytes + SegmentLoad.estimateResultBytes(List.of(load));
    output.addTasks(List.of(this));
  }

  private boolean tryDeliverRows(Output output) {
    return read.miss()
        .pinner()
        .tryPinRun(
            read.miss().view(),
            read.request(),
            run -> {
              run.startRow = rows.start();
              run.endRow = rows.end();
              output.addRun(run);
            });
  }
}
