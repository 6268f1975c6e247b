package io.sluice.storage.scan;

import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.segment.Interval;
import java.util.List;

/**
 * Loads a segment whose record was lost after a scan had read some of it, and delivers the
 * remaining rows. A stream could not find those, because it has the rows in another order.
 */
final class RepairTask implements ColdTask {
  private final SegmentCache cache;
  private final StoredReadPlan.Read read;
  private final Interval rows;
  private final SegmentLoad load;

  /** The memory for which the next attempt waits. It doubles with each refusal. */
  private long requiredBytes;

  RepairTask(SegmentCache cache, StoredReadPlan.Read read, Interval rows) {
    this.cache = cache;
    this.read = read;
    this.rows = rows;
    this.load =
        SegmentLoad.forKeys(
            read.miss().view().getGroup(),
            List.of(read.entry().key()),
            read.miss().pinner().columns(),
            read.entry().rowCount());
  }

  @Override
  public void run(Output output) {
    MemoryGrant grant = output.takeGrant(requiredBytes);
    if (grant == null) {
      return;
    }
    // The load reserves that memory for the cache.
    grant.close();
    switch (cache.getLoader().loadSegments(load, LoadCause.DEMAND)) {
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
      case LoadOutcome.Refused() -> {
        requiredBytes = 2 * requiredBytes + SegmentLoad.estimateResultBytes(List.of(load));
        output.addTasks(List.of(this));
      }
    }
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
