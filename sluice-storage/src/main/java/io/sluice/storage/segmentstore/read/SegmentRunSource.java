package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.scan.FileStreams;
import io.sluice.storage.scan.ReadHints;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.RunSink;
import io.sluice.storage.scan.RunSource;
import io.sluice.storage.scan.ScanCounters;
import io.sluice.storage.scan.ScanRequest;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segmentstore.page.PageAccess;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one scan, from the segment store and the files that it lacks.
 *
 * <p>An input is first opened, which pins its heads, dictionaries and mask. It is then read in
 * <em>stripes</em>, the rows that lie in one page of each column. A step whose pages are in memory
 * runs on the cursor's thread. After a miss the scan reads ahead, within a window of bytes that
 * covers both the loads and the unreleased runs.
 */
final class SegmentRunSource implements RunSource {
  /** Bounds the memory that one cursor pins ahead of reading it. */
  private static final int MAX_STEPS_PER_TASK = 16;

  /** A load counts at least this much in the window. */
  private static final int MIN_LOAD_BYTES = 128 * 1024;

  private static final long MAX_WINDOW_BYTES = 16 << 20;
  private static final int WINDOW_QUERY_DIVISOR = 16;

  // Bounds on the work of taking runs, and on the fraction of the pool that they pin.
  private static final int MAX_TAKEN_RUN_COUNT = 1024;
  private static final int MAX_LOCATING_COUNT = 64;
  private static final int TAKEN_POOL_DIVISOR = 4;

  /** Open rows, with the pins that all of their stripes share. */
  private static final class SharedRows implements RowRun.Location {
    final OpenRows rows;
    final Object affinity;
    final PinSet pins;
    final EncodedColumn[] bounds;
    final AtomicInteger referenceCount = new AtomicInteger(1);
    Interval innerRows = new Interval(0, 0);

    SharedRows(OpenRows rows, Object affinity, PinSet pins) {
      this.rows = rows;
      this.affinity = affinity;
      this.pins = pins;
      this.bounds = new EncodedColumn[rows.columns().size()];
      Arrays.setAll(bounds, position -> rows.columns().get(position).createBounds());
    }

    @Override
    public Interval innerRows() {
      return innerRows;
    }

    SharedRows addReference() {
      referenceCount.incrementAndGet();
      return this;
    }

    void releaseReference() {
      if (referenceCount.decrementAndGet() == 0) {
        pins.releasePins();
      }
    }
  }

  private sealed interface Remainder {
    Object getAffinity();
  }

  private record UnopenedInput(RowInput input) implements Remainder {
    @Override
    public Object getAffinity() {
      return input.getAffinity();
    }
  }

  /** It holds a reference to {@code shared}. */
  private record UnreadRows(SharedRows shared, Interval rows) implements Remainder {
    @Override
    public Object getAffinity() {
      return shared.affinity;
    }
  }

  private final SegmentReader reader;
  private final ScanRequest request;
  private final ReadHints hints;
  private final RunSink sink;
  private final PageAccess access;
  private final long maxWindowBytes;

  // The scan's lock guards the other fields.
  private final Deque<Remainder> remainders = new ArrayDeque<>();
  private final List<Step> missedSteps = new ArrayList<>(0);
  private final List<RowRun> locatedRuns = new ArrayList<>(0);
  private final Set<DictionaryDomain> locatedDomains = new HashSet<>(0);
  private @Nullable CompletableFuture<Void> unobservedLogReads;
  private boolean isPlanned;
  private boolean isLocating;
  private boolean isClosed;
  private int pendingCount;
  private int locatedCount;
  private long locatedBytes;
  private long windowBytes;
  private long usedWindowBytes;
  private long hitCount;
  private long missCount;

  /** Set once anything has missed, so that a scan of cached rows takes the lock no further time. */
  private volatile boolean hasMissed;

  private volatile @Nullable FileStreams streams;
  private volatile @Nullable QueryException failure;

  SegmentRunSource(SegmentReader reader, ScanRequest request, ReadHints hints, RunSink sink) {
    this.reader = reader;
    this.request = request;
    this.hints = hints;
    this.sink = sink;
    this.access = request.isSelective() ? PageAccess.RECURRING : PageAccess.ONCE;
    this.maxWindowBytes =
        Math.min(MAX_WINDOW_BYTES, request.memory().getMaxBytes() / WINDOW_QUERY_DIVISOR);
    // A descending scan usually ends after its first rows.
    this.windowBytes = request.isDescending() ? MIN_LOAD_BYTES : maxWindowBytes;
  }

  @Override
  public int getTimePosition() {
    return reader.resolveColumns(request.splits().getFirst(), request.conditions().getColumns())
        .timePosition;
  }

  @Override
  public void findNextRuns(Deque<RowRun> runs) {
    while (runs.isEmpty() && tryPlanScan() && mayTakeSteps()) {
      StepTask task = new StepTask();
      task.pinRuns();
      task.finishTask(runs);
    }
  }

  /** Only a scan with many inputs contends for its lock, and has others for the other cursors. */
  @Override
  public @Nullable PinTask startPinTask() {
    return remainders.size() > 2 * MAX_STEPS_PER_TASK && mayTakeSteps() ? new StepTask() : null;
  }

  @Override
  public void takeResidentRuns(List<RowRun> takenRuns) {
    if (tryPlanScan()) {
      locateInputs(0, false);
      takenRuns.addAll(locatedRuns);
      locatedRuns.clear();
    }
  }

  @Override
  public boolean tryTakeLocatedRuns(List<RowRun> takenRuns, int minRowCount, boolean readsFewRows) {
    isLocating = true;
    if (tryPlanScan()) {
      locateInputs(minRowCount / 2, true);
    }
    if (pendingCount > 0 || failure != null) {
      return false;
    }
    isLocating = false;
    takenRuns.addAll(locatedRuns);
    locatedRuns.clear();
    return true;
  }

  @Override
  public void queueRows(RowRun.Location location, Interval rows) {
    remainders.add(new UnreadRows(((SharedRows) location).addReference(), rows));
  }

  @Override
  public RunSource createEmptySource(RunSink rangeSink, ReadHints rangeHints, long rowCount) {
    SegmentRunSource source =
        new SegmentRunSource(reader, request.selectAscendingOrder(), rangeHints, rangeSink);
    source.isPlanned = true;
    return source;
  }

  @Override
  public boolean hasPendingReads() {
    return pendingCount > 0
        || (!isLocating && streams instanceof FileStreams files && files.hasPendingReads());
  }

  @Override
  public @Nullable QueryException findFailure() {
    return failure == null && streams instanceof FileStreams files ? files.findFailure() : failure;
  }

  @Override
  public void startReads() {
    if (!hasMissed) {
      return;
    }

    List<Step> steps;
    CompletableFuture<Void> logReads;
    FileStreams files;
    boolean hasAddedRuns = false;
    synchronized (sink.getLock()) {
      // Runs that are in memory end the read-ahead, since a cursor can pin them itself.
      while (!isLocating
          && pendingCount > 0
          && mayTakeSteps()
          && !sink.isFull(MAX_STEPS_PER_TASK)) {
        Deque<RowRun> runs = new ArrayDeque<>(1);
        StepTask task = new StepTask();
        task.pinRuns();
        task.finishTask(runs);
        runs.forEach(sink::addRun);
        hasAddedRuns |= !runs.isEmpty();
      }
      steps = List.copyOf(missedSteps);
      missedSteps.clear();
      logReads = unobservedLogReads;
      unobservedLogReads = null;
      files = isLocating ? null : streams;
    }

    if (hasAddedRuns) {
      sink.wakeCursors();
    }
    if (logReads != null) {
      BackgroundFailures.addCallback(logReads, (_, error) -> finishLogReads(error));
    }
    steps.forEach(this::loadPages);
    if (files != null) {
      files.startReads();
    }
  }

  @Override
  public void reportRequests(ScanCounters counters) {
    counters.addRequests(hitCount, missCount);
    hitCount = 0;
    missCount = 0;
  }

  @Override
  public void close(long rowCount) {
    synchronized (sink.getLock()) {
      isClosed = true;
      for (Remainder remainder : remainders) {
        if (remainder instanceof UnreadRows unread) {
          unread.shared().releaseReference();
        }
      }
      remainders.clear();
      missedSteps.forEach(Step::discard);
      missedSteps.clear();
      locatedRuns.forEach(RowRun::release);
      locatedRuns.clear();
    }
    if (streams instanceof FileStreams files) {
      files.close();
    }
  }

  /** Returns false while logs are being read. */
  private boolean tryPlanScan() {
    if (isPlanned || pendingCount > 0 || failure != null) {
      return isPlanned;
    }
    ScanPlanner planner = new ScanPlanner(reader, request, this::queueStream);
    ScanPlanner.Plan plan = planner.tryPlanScan();
    if (plan == null) {
      unobservedLogReads = planner.joinReads();
      pendingCount++;
      hasMissed = true;
      return false;
    }

    isPlanned = true;
    plan.inputs().forEach(input -> remainders.add(new UnopenedInput(input)));
    plan.streams().forEach(this::queueStream);
    return true;
  }

  private void queueStream(FileStreams.Rows rows) {
    synchronized (sink.getLock()) {
      if (isClosed) {
        return;
      }
      FileStreams files = streams;
      if (files == null) {
        files = reader.openStreams(request, sink);
        streams = files;
      }
      files.queueRows(rows);
      missCount++;
      hasMissed = true;
    }
  }

  private void finishLogReads(@Nullable Throwable error) {
    recordProgress();
    synchronized (sink.getLock()) {
      pendingCount--;
      recordFailure(error);
    }
    sink.wakeCursors();
  }

  private void recordProgress() {
    request.queryProgress().recordProgress();
  }

  private void recordFailure(@Nullable Throwable error) {
    if (error != null && failure == null) {
      failure =
          QueryException.wrapFailure(
              error instanceof CompletionException && error.getCause() instanceof Throwable cause
                  ? cause
                  : error);
    }
  }

  /** A cursor that has nothing to wait for may always go on, whoever else holds runs. */
  private boolean mayTakeSteps() {
    return !remainders.isEmpty()
        && failure == null
        && (pendingCount == 0 || usedWindowBytes < windowBytes);
  }

  /** Turns inputs of {@code minRowCount} rows into located runs, and leaves the others. */
  private void locateInputs(int minRowCount, boolean mayLoad) {
    for (int count = remainders.size(); count > 0; count--) {
      Remainder remainder = remainders.remove();
      if (remainder instanceof UnopenedInput(RowInput input)
          && input.getIdentifiedRowCount() >= Math.max(1, minRowCount)
          && locatedCount < MAX_TAKEN_RUN_COUNT
          && locatedBytes < reader.getPoolBytes() / TAKEN_POOL_DIVISOR
          && pendingCount < MAX_LOCATING_COUNT) {
        OpenStep step = new OpenStep(input, true);
        boolean isPinned = step.tryPinFirst();
        if (isPinned || mayLoad) {
          locatedCount++;
          finishStep(step, isPinned, new ArrayDeque<>(0));
          continue;
        }
        step.discard();
      }
      remainders.add(remainder);
    }
  }

  private void finishStep(Step step, boolean isPinned, Deque<RowRun> runs) {
    if (isClosed) {
      step.discard();
    } else if (isPinned) {
      hitCount++;
      step.deliverResult(runs);
    } else {
      missCount++;
      pendingCount++;
      step.windowBytes = Math.max(MIN_LOAD_BYTES, step.countBytes());
      usedWindowBytes += step.windowBytes;
      missedSteps.add(step);
      hasMissed = true;
    }
  }

  private void loadPages(Step step) {
    request.memory().recordCacheMiss();
    CompletableFuture<Void> load;
    try {
      load = step.pins.loadMissingPages(request.taskGroup());
    } catch (RuntimeException error) {
      load = CompletableFuture.failedFuture(error);
    }
    BackgroundFailures.addCallback(load, (_, error) -> resumeStep(step, error));
  }

  private void resumeStep(Step step, @Nullable Throwable loadError) {
    recordProgress();
    Throwable error = loadError;
    boolean isCanceled;
    synchronized (sink.getLock()) {
      isCanceled = isClosed;
    }
    try {
      if (error == null && !isCanceled && !step.tryPin()) {
        loadPages(step);
        return;
      }
    } catch (Throwable thrown) {
      error = thrown;
    }

    synchronized (sink.getLock()) {
      recordFailure(error);
      windowBytes = Math.min(maxWindowBytes, windowBytes + step.countBytes());
      if (error != null || isClosed) {
        step.discard();
      } else {
        Deque<RowRun> runs = new ArrayDeque<>(1);
        step.deliverResult(runs);
        runs.forEach(sink::addRun);
      }
      pendingCount--;
    }
    sink.wakeCursors();
    startReads();
  }

  /** Returns {@code rows} without the blocks at either end that no consumer needs. */
  private Interval trimRows(SharedRows shared, Interval rows) {
    int position = shared.rows.timePosition();
    if (position < 0) {
      return rows;
    }
    EncodedColumn times = shared.bounds[position];
    Int64Range range = request.conditions().findRange(position);
    if (times.isSorted() && hints.findSortedRange(position) instanceof Int64Range needed) {
      range = range == null ? needed : range.intersectRange(needed);
    }
    return range == null || !times.isSorted() ? rows : findBlocks(times, range, rows, false);
  }

  /**
   * Returns those of {@code rows} whose blocks overlap {@code range}, or lie within it if {@code
   * isInner}. It reads only the bounds of the sorted {@code times}.
   */
  private static Interval findBlocks(
      EncodedColumn times, Int64Range range, Interval rows, boolean isInner) {
    int start =
        findFirstBlock(
            rows,
            row ->
                (isInner ? times.getLowerBound(row, row) : times.getUpperBound(row, row))
                    >= range.low());
    int end =
        findFirstBlock(
            new Interval(start, rows.end()),
            row ->
                (isInner ? times.getUpperBound(row, row) : times.getLowerBound(row, row))
                    > range.high());
    return new Interval(start, end);
  }

  /** Returns the first of {@code rows} that passes the monotonic {@code test}, or their end. */
  private static int findFirstBlock(Interval rows, IntPredicate test) {
    int low = rows.start();
    int high = rows.end();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = Math.max(low, middle & -EncodedColumn.BLOCK_ROW_COUNT);
      } else {
        low = Math.min(high, (middle | (EncodedColumn.BLOCK_ROW_COUNT - 1)) + 1);
      }
    }
    return low;
  }

  /** Removes the next stripe of {@code unread}, and returns null if none may have a needed row. */
  private @Nullable StripeStep takeStripe(UnreadRows unread) {
    SharedRows shared = unread.shared();
    int stripeRowCount = shared.rows.getStripeRowCount();
    Interval rows = trimRows(shared, unread.rows());
    while (rows.getLength() > 0) {
      Interval stripe;
      if (request.isDescending()) {
        stripe =
            new Interval(Math.max(rows.start(), (rows.end() - 1) & -stripeRowCount), rows.end());
        rows = new Interval(rows.start(), stripe.start());
      } else {
        stripe =
            new Interval(
                rows.start(), Math.min(rows.end() - 1, rows.start() | (stripeRowCount - 1)) + 1);
        rows = new Interval(stripe.end(), rows.end());
      }
      if (request.conditions().mayMatchBounds(shared.bounds, stripe)) {
        if (rows.getLength() > 0) {
          remainders.addFirst(new UnreadRows(shared.addReference(), rows));
        }
        return new StripeStep(shared, stripe);
      }
    }
    shared.releaseReference();
    return null;
  }

  /** The next steps that use the same dictionaries: stripes, or the opening of inputs. */
  private final class StepTask implements PinTask {
    private final List<Step> steps = new ArrayList<>(2);
    private final BitSet pinnedSteps = new BitSet();

    StepTask() {
      Remainder first = remainders.element();
      // Later steps of a descending scan profit from the bounds that its first rows give.
      int maxStepCount =
          request.isDescending() || (hasMissed && pendingCount > 0) ? 1 : MAX_STEPS_PER_TASK;
      while (steps.size() < maxStepCount
          && remainders.peek() instanceof Remainder next
          && next.getAffinity() == first.getAffinity()
          && next.getClass() == first.getClass()) {
        Step step =
            switch (remainders.remove()) {
              case UnopenedInput(RowInput input) -> new OpenStep(input, false);
              case UnreadRows unread -> takeStripe(unread);
            };
        if (step != null) {
          steps.add(step);
        }
      }
    }

    @Override
    public void pinRuns() {
      try {
        for (int index = 0; index < steps.size(); index++) {
          pinnedSteps.set(index, steps.get(index).tryPin());
        }
      } catch (RuntimeException error) {
        steps.forEach(Step::discard);
        throw error;
      }
    }

    @Override
    public void finishTask(Deque<RowRun> runs) {
      // An opened input goes to the front of the remainders.
      boolean isReversed = !steps.isEmpty() && steps.getFirst() instanceof OpenStep;
      for (int count = 0; count < steps.size(); count++) {
        int index = isReversed ? steps.size() - 1 - count : count;
        finishStep(steps.get(index), pinnedSteps.get(index), runs);
      }
    }
  }

  /** Work that needs some pages. One thread at a time has it. */
  private abstract class Step {
    final PinSet pins = new PinSet(reader.getPages(), access);

    /** What the step has taken of the window, if it has missed. */
    long windowBytes;

    /** Returns false after a miss. It needs no lock. */
    abstract boolean tryPin();

    /** Like {@link #tryPin}, and releases the step if that fails. */
    final boolean tryPinFirst() {
      try {
        return tryPin();
      } catch (RuntimeException error) {
        discard();
        throw error;
      }
    }

    /** Returns the bytes of rows that the step pins. */
    abstract long countBytes();

    /** Passes the pins on, under the scan's lock. */
    abstract void deliverResult(Deque<RowRun> runs);

    void discard() {
      pins.releasePins();
    }
  }

  private final class OpenStep extends Step {
    private final RowInput input;
    private final boolean locatesRun;
    private @Nullable SharedRows shared;

    OpenStep(RowInput input, boolean locatesRun) {
      this.input = input;
      this.locatesRun = locatesRun;
    }

    @Override
    boolean tryPin() {
      OpenRows rows = input.tryOpenRows(pins);
      shared = rows == null ? null : new SharedRows(rows, input.getAffinity(), pins);
      return shared != null;
    }

    @Override
    long countBytes() {
      return 0;
    }

    @Override
    void deliverResult(Deque<RowRun> runs) {
      usedWindowBytes -= windowBytes;
      SharedRows opened = requireNonNull(shared);
      Interval rows = new Interval(0, opened.rows.rowCount());
      if (rows.getLength() == 0) {
        discard();
      } else if (locatesRun) {
        locateRun(opened, trimRows(opened, rows));
      } else {
        remainders.addFirst(new UnreadRows(opened, rows));
      }
    }

    private void locateRun(SharedRows opened, Interval rows) {
      int position = opened.rows.timePosition();
      opened.innerRows =
          position >= 0
                  && opened.bounds[position].isSorted()
                  && request.conditions().findRange(position) instanceof Int64Range range
              ? findBlocks(opened.bounds[position], range, rows, true)
              : rows;
      RowRun run = opened.rows.createRun(opened.bounds, rows, opened::releaseReference);
      run.setLocation(opened);
      locatedRuns.add(run);

      for (EncodedColumn column : opened.bounds) {
        locatedBytes += column.getRetainedBytes();
        if (column.getDomain() instanceof DictionaryDomain domain && locatedDomains.add(domain)) {
          locatedBytes += domain.getDictionary().getValues().getRetainedBytes();
        }
      }
    }
  }

  private final class StripeStep extends Step {
    private final SharedRows shared;
    private final Interval rows;
    private final EncodedColumn[] columns;

    /** Takes over a reference to {@code shared}. */
    StripeStep(SharedRows shared, Interval rows) {
      this.shared = shared;
      this.rows = rows;
      this.columns = shared.bounds.clone();
    }

    @Override
    boolean tryPin() {
      boolean isPinned = true;
      for (int position = 0; position < columns.length; position++) {
        EncodedColumn column = shared.rows.columns().get(position).tryPinRows(pins, rows.start());
        if (column == null) {
          isPinned = false;
        } else {
          columns[position] = column;
        }
      }
      return isPinned;
    }

    @Override
    long countBytes() {
      long byteCount = 0;
      for (OpenColumn column : shared.rows.columns()) {
        byteCount += column.countPageBytes(rows.start());
      }
      return byteCount;
    }

    @Override
    void deliverResult(Deque<RowRun> runs) {
      long pinnedBytes = countBytes();
      request.memory().addPinnedBytes(pinnedBytes);
      runs.add(
          shared.rows.createRun(
              columns,
              rows,
              () -> {
                for (int position = 0; position < columns.length; position++) {
                  shared.rows.columns().get(position).releaseRows(columns[position]);
                }
                discard();
                usedWindowBytes -= windowBytes;
                request.memory().addPinnedBytes(-pinnedBytes);
              }));
    }

    @Override
    void discard() {
      super.discard();
      shared.releaseReference();
    }
  }
}
