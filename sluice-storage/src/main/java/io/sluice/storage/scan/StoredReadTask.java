package io.sluice.storage.scan;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.StoredSegment;
import io.sluice.storage.disk.ReadBuffer;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the segments of one tenant after another from the disk tier, one {@link ReadBuffer} in each
 * run. If memory is refused, it releases its pins and waits for all that the read needs.
 */
final class StoredReadTask implements ColdTask {
  /** A buffer takes at most one part in this many of the query's memory limit. */
  private static final int BUFFER_LIMIT_DIVISOR = 32;

  /** A record rarely moves twice during one read, and one that is lost is not found again. */
  private static final int MAX_REOPEN_COUNT = 3;

  private final ScanContext context;
  private final StoredReadPlan plan;

  /** The remaining segments of the current tenant. */
  private Deque<StoredReadPlan.Read> reads = new ArrayDeque<>(0);

  /** That of the first read, once it is open. */
  private @Nullable StoredSegment segment;

  /** Keeps the tenant's dictionaries in memory for its next segment. */
  private @Nullable StoredSegment previousSegment;

  /** Pinned, with the columns of the first read that a {@link RepairTask} has loaded. */
  private List<Segment> repairedSegments = List.of();

  /**
   * The rows that remained at that repair. If they still do, another partial one would not help.
   */
  private @Nullable Interval repairedRows;

  /** The remaining rows of the first read, or null if none has been delivered. */
  private @Nullable Interval remainingRows;

  /**
   * What the next run waits for, because the last was refused memory. Otherwise its grant grows as
   * needed.
   */
  private long requiredBytes;

  /**
   * The buffers of a descending scan start small, because its top-N soon excludes the remaining
   * rows.
   */
  private int nextBufferBytes;

  StoredReadTask(ScanContext context, StoredReadPlan plan) {
    this.context = context;
    this.plan = plan;
    this.nextBufferBytes = context.isDescending() ? 0 : ReadBuffer.TARGET_BYTES;
  }

  /** Creates the task that reads {@code rows} of a located run. */
  StoredReadTask(ColdReads coldReads, StoredRunLocator.Location location, Interval rows) {
    this(coldReads.getContext(), new StoredReadPlan(coldReads, List.of(), 1));
    reads.add(location.read());
    remainingRows = rows;
    location.segment().addPin();
    segment = location.segment();
  }

  /**
   * Creates the task that reads {@code rows} of {@code read}, and takes over the segments' pins.
   */
  StoredReadTask(
      ColdReads coldReads,
      StoredReadPlan.Read read,
      Interval rows,
      List<Segment> repairedSegments) {
    this(coldReads.getContext(), new StoredReadPlan(coldReads, List.of(), 1));
    reads.add(read);
    remainingRows = rows;
    this.repairedSegments = repairedSegments;
    this.repairedRows = rows;
  }

  @Override
  public boolean isDiskRead() {
    return true;
  }

  @Override
  public void run(Output output) {
    if (!hasNextRead()) {
      finishTask(output);
      return;
    }
    long maxBytes = context.memory().getMaxBytes();
    int bufferBytes =
        ReadBuffer.chooseSize(Math.min(nextBufferBytes, maxBytes / BUFFER_LIMIT_DIVISOR));
    nextBufferBytes = 2 * bufferBytes;
    MemoryGrant grant = output.takeGrant(requiredBytes);
    if (grant == null) {
      releaseBuffers();
      return;
    }
    ReadBuffer buffer =
        new ReadBuffer(context.memory().getPool().getPagePool(), grant, bufferBytes);
    try {
      while (buffer.hasRoom() && hasNextRead()) {
        if (!tryReadCurrentRecords(reads.element(), buffer, output)) {
          releaseBuffers();
          if (remainingRows != null) {
            output.addTasks(
                List.of(
                    new RepairTask(
                        plan.getColdReads(),
                        reads.remove(),
                        remainingRows,
                        remainingRows.equals(repairedRows))));
          } else {
            plan.addSourceMiss(reads.remove());
          }
          remainingRows = null;
        }
        requiredBytes = 0;
      }
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
      releaseBuffers();
      if (requiredBytes < maxBytes / 2) {
        requiredBytes =
            Math.min(maxBytes / 2, 2 * requiredBytes + Math.max(bufferBytes, grant.getPeakBytes()));
      } else if (remainingRows == null) {
        // No wait can help. A stream needs neither whole dictionaries nor whole blocks.
        plan.addSourceMiss(reads.remove());
        requiredBytes = 0;
      } else {
        throw failure;
      }
    } finally {
      buffer.releaseReference();
    }
    if (hasNextRead()) {
      output.addTasks(List.of(this));
    } else {
      finishTask(output);
    }
  }

  @Override
  public boolean hasBuffers() {
    return segment != null || previousSegment != null || !repairedSegments.isEmpty();
  }

  @Override
  public void releaseBuffers() {
    repairedSegments.forEach(Segment::releasePin);
    repairedSegments = List.of();
    Stream.of(segment, previousSegment)
        .filter(Objects::nonNull)
        .forEach(StoredSegment::releaseReference);
    segment = null;
    previousSegment = null;
  }

  @Override
  public void discard() {
    releaseBuffers();
  }

  private boolean hasNextRead() {
    if (reads.isEmpty()) {
      reads = Objects.requireNonNullElse(plan.pollReads(), reads);
    }
    return !reads.isEmpty();
  }

  private void finishTask(Output output) {
    releaseBuffers();
    output.addTasks(plan.finishTask());
  }

  /**
   * Like {@link #tryReadWindow}, but looks the records up again after a failure. A compaction of
   * the log moves them, and a new generation of a dictionary replaces them.
   */
  private boolean tryReadCurrentRecords(
      StoredReadPlan.Read read, ReadBuffer buffer, Output output) {
    for (int reopenCount = 0; !tryReadWindow(read, buffer, output); reopenCount++) {
      if (segment == null || reopenCount == MAX_REOPEN_COUNT) {
        return false;
      }
      segment.releaseReference();
      segment = null;
    }
    return true;
  }

  /**
   * Delivers the next rows of {@code read} that fit in {@code buffer}. Returns false if a record is
   * missing.
   */
  private boolean tryReadWindow(StoredReadPlan.Read read, ReadBuffer buffer, Output output) {
    RunPinner pinner = read.miss().pinner();
    if (segment == null) {
      segment =
          StoredSegment.openSegment(
              context.cache().getLoader(),
              read.miss().view(),
              read.entry(),
              pinner.columns(),
              chooseAdmission(read),
              buffer.getGrant());
    }
    StoredSegment stored = segment;
    if (stored == null) {
      return false;
    }
    Interval rows =
        remainingRows != null ? remainingRows : findRows(stored, read, buffer.getGrant());
    int timePosition = stored.getTimePosition();
    Int64Range searchedRange = null;
    if (timePosition >= 0) {
      if (context.hints().findSortedRange(timePosition) instanceof Int64Range range) {
        rows = stored.narrowRows(timePosition, range, rows, buffer.getGrant());
      }
      if (!context.hints().isDecoded(timePosition)
          && context.conditions().hasOnlyRange(timePosition)) {
        searchedRange = context.conditions().findRange(timePosition);
      }
    }
    Interval window = selectWindow(rows, buffer.countFreeBytes() / stored.estimateRowBytes());
    if (window.getLength() > 0) {
      long previousBytes = buffer.getUsedBytes();
      EncodedColumn[] columns = stored.readRows(window, searchedRange, buffer);
      if (columns == null) {
        return false;
      }
      stored.addPin();
      buffer.addReference();
      RowRun run =
          new RowRun(
              pinner.createRows(
                  read.miss().view(),
                  stored.getIdentity(),
                  read.request().tenant(),
                  columns,
                  stored.findMask()),
              read.entry().rowCount(),
              pinner.chargePin(
                  stored.countResidentBytes(),
                  () -> {
                    buffer.releaseReference();
                    stored.releaseReference();
                  }));
      if (RunPinner.needsTranslation(read.miss().view().getGroup(), read.request())) {
        run.origin = new RunTranslator.Origin(pinner, read.request().key(), window, null);
      }
      run.startRow = window.start();
      run.endRow = window.end();
      if (remainingRows == null) {
        buffer.addPinnedBytes(stored.countResidentBytes());
      }
      run.bufferBytes = buffer.getUsedBytes() - previousBytes;
      output.addRun(run);
    }
    if (window.equals(rows)) {
      segment = null;
      releaseBuffers();
      previousSegment = stored;
      remainingRows = null;
      reads.remove();
    } else {
      remainingRows =
          context.isDescending()
              ? new Interval(rows.start(), window.start())
              : new Interval(window.end(), rows.end());
    }
    return true;
  }

  private StoredSegment.Admission chooseAdmission(StoredReadPlan.Read read) {
    RunPinner pinner = read.miss().pinner();
    if (pinner.isSelective()) {
      return StoredSegment.Admission.BY_VALUE;
    }
    return context.exceedsPool(pinner.columns())
        ? StoredSegment.Admission.NONE
        : StoredSegment.Admission.INTO_FREE_MEMORY;
  }

  private Interval findRows(StoredSegment stored, StoredReadPlan.Read read, MemoryGrant grant) {
    List<CachedColumn> columns = read.miss().pinner().columns();
    if (read.request().tenant() != null) {
      context.cache().reportDiskHit(read.miss().view(), columns);
    }
    Interval rows = new Interval(0, read.entry().rowCount());
    for (int position = 0; position < columns.size(); position++) {
      if (context.conditions().findRange(position) instanceof Int64Range range) {
        rows = stored.narrowRows(position, range, rows, grant);
      }
    }
    return rows;
  }

  /**
   * Returns the first or last blocks of {@code rows}: at least one, and about {@code maxRowCount}
   * rows.
   */
  private Interval selectWindow(Interval rows, double maxRowCount) {
    int blockRowCount = EncodedColumn.BLOCK_ROW_COUNT;
    int rowCount = (int) Math.max(blockRowCount, maxRowCount);
    if (rows.getLength() <= rowCount) {
      return rows;
    }
    return context.isDescending()
        ? new Interval((rows.end() - rowCount + blockRowCount - 1) & -blockRowCount, rows.end())
        : new Interval(rows.start(), (rows.start() + rowCount) & -blockRowCount);
  }
}
