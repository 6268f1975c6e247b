package io.sluice.storage.cache.resource;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.segment.CopyPendingException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the cache's background work on the I/O executor, in steps that are short enough for the
 * reads of queries to run between them. Thread-safe.
 *
 * <p>Arrivals, merges and writes each have a lane of their own. Other steps would slow down the
 * queries that stream, so during a short burst of cold scans none starts. Otherwise one runs at a
 * time, and more as cold scans continue.
 */
public final class BackgroundQueue {
  public static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundQueue.class);
  private static final int COLD_SCANS_PER_THREAD = 32;

  /** Loads of small files mostly wait for storage, so those of several tables overlap. */
  private static final int MIN_ARRIVAL_LIMIT = 4;

  /** A burst of cold scans ends when none has started for this long. */
  private static final Duration BURST_TIMEOUT = Duration.ofSeconds(2);

  /**
   * While queries take the threads, a standby step is followed by this many pauses of its duration.
   */
  private static final int MAX_BUSY_PAUSE_COUNT = 4;

  private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(500);

  /** The kinds of steps, from the most urgent. */
  public enum LoadPriority {
    /** Loads new files, whose snapshot a coordinator is holding back. */
    ARRIVAL,
    /** Does so for large files, which must not delay the small ones. */
    LARGE_ARRIVAL,
    MERGE,
    /** Writes loaded segments to the disk tier. */
    WRITE,
    /** Loads what a query has streamed. */
    REQUESTED,
    /** Loads the tenants whose queries this worker gets. */
    OWNED,
    /** Writes the owned tenants to the disk tier, also those that do not fit in memory. */
    OVERFLOW,

    /** Loads the tenants whose queries it gets if another worker fails. */
    STANDBY,

    /** Writes the standby tenants to the disk tier. */
    STANDBY_OVERFLOW;

    public boolean isStandby() {
      return this == STANDBY || this == STANDBY_OVERFLOW;
    }

    boolean isOverflow() {
      return this == OVERFLOW || this == STANDBY_OVERFLOW;
    }
  }

  /** A blocking action that returns the future of the steps which it has submitted. */
  @FunctionalInterface
  public interface Action {
    CompletableFuture<Void> runStep();
  }

  private record Step(LoadPriority priority, Action action, CompletableFuture<Void> end) {}

  private final IoExecutor ioExecutor;
  private final BooleanSupplier hasAmpleMemory;
  private volatile Executor arrivalExecutor;
  private volatile Executor writeExecutor;
  private volatile Executor preloadExecutor;
  private volatile Executor urgentFillExecutor;
  private volatile boolean hasPeers;
  private volatile boolean prefersMemory;
  private volatile BooleanSupplier isBusyWithQueries = () -> false;
  private final Timer timer;
  private final Clock clock;

  @GuardedBy("this")
  private final Map<LoadPriority, Lane> lanes = new EnumMap<>(LoadPriority.class);

  /** The scans that have missed the cache since the queue was last idle outside a burst. */
  @GuardedBy("this")
  private int coldScanCount;

  @GuardedBy("this")
  private int pauseCount;

  @GuardedBy("this")
  private boolean isUnrestricted;

  /** Ends the current burst of cold scans; null if there is none. */
  @GuardedBy("this")
  private Timer.@Nullable Timeout burstTimeout;

  private static final class Lane {
    final Deque<Step> steps = new ArrayDeque<>();
    int runningCount;
    int delayedCount;
  }

  /**
   * Creates a queue whose writes yield to the loads of owned tenants while {@code hasAmpleMemory}.
   */
  public BackgroundQueue(
      IoExecutor ioExecutor, Timer timer, Clock clock, BooleanSupplier hasAmpleMemory) {
    this.hasAmpleMemory = hasAmpleMemory;
    this.ioExecutor = ioExecutor;
    this.timer = timer;
    this.clock = clock;
    this.arrivalExecutor = action -> ioExecutor.execute(null, action);
    this.writeExecutor = arrivalExecutor;
    this.preloadExecutor = arrivalExecutor;
    this.urgentFillExecutor = arrivalExecutor;
  }

  public IoExecutor getIoExecutor() {
    return ioExecutor;
  }

  public int getArrivalThreadCount() {
    return Math.max(MIN_ARRIVAL_LIMIT, getHalfThreadCount()) + getHalfThreadCount();
  }

  public void setQueryLoadProbe(BooleanSupplier probe) {
    isBusyWithQueries = probe;
  }

  public void setArrivalExecutor(Executor executor) {
    arrivalExecutor = executor;
  }

  public void setWriteExecutor(Executor executor) {
    writeExecutor = executor;
  }

  public void setPreloadExecutors(Executor executor, Executor urgentExecutor) {
    urgentFillExecutor = urgentExecutor;
    preloadExecutor = executor;
  }

  /** Sets whether the owned tenants are loaded into memory first while scans are cold. */
  public void setPrefersMemory(boolean prefersMemory) {
    this.prefersMemory = prefersMemory;
  }

  /**
   * Sets whether loads wait for other workers. They then overlap, and leave the I/O threads free.
   */
  public void setHasPeers(boolean hasPeers) {
    this.hasPeers = hasPeers;
  }

  public static CompletableFuture<Void> joinFutures(Stream<CompletableFuture<Void>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Queues a step. The future completes, never exceptionally, when it and its successors have. */
  public CompletableFuture<Void> submitLast(LoadPriority priority, Action action) {
    Step step = new Step(priority, action, new CompletableFuture<>());
    synchronized (this) {
      getLane(priority).steps.add(step);
    }
    startSteps();
    return step.end();
  }

  /** Like {@link #submitLast}, after {@code delay}. */
  public CompletableFuture<Void> submitLater(LoadPriority priority, Duration delay, Action action) {
    Step step = new Step(priority, action, new CompletableFuture<>());
    synchronized (this) {
      getLane(priority).delayedCount++;
    }
    timer.scheduleAction(
        delay.toNanos(),
        () -> {
          synchronized (this) {
            getLane(priority).delayedCount--;
            getLane(priority).steps.add(step);
          }
          startSteps();
        });
    return step.end();
  }

  /** Queues a step for each of {@code items}, ahead of the other steps of that priority. */
  public <T> CompletableFuture<Void> submitFirst(
      LoadPriority priority, List<T> items, Function<T, CompletableFuture<Void>> action) {
    List<Step> steps =
        items.stream()
            .map(item -> new Step(priority, () -> action.apply(item), new CompletableFuture<>()))
            .toList();
    synchronized (this) {
      steps.reversed().forEach(getLane(priority).steps::addFirst);
    }
    startSteps();
    return joinFutures(steps.stream().map(Step::end));
  }

  /** Sets whether the worker is warming up, so that loads use all threads. */
  public synchronized void setUnrestricted(boolean isUnrestricted) {
    this.isUnrestricted = isUnrestricted;
  }

  /** Returns whether steps of that priority are delayed, queued or running. */
  public synchronized boolean isBusy(LoadPriority priority) {
    Lane lane = getLane(priority);
    return lane.runningCount + lane.delayedCount + lane.steps.size() > 0;
  }

  public synchronized int countSteps(LoadPriority priority) {
    return getLane(priority).steps.size();
  }

  /** Returns whether cold scans have continued for longer than a short burst. */
  public synchronized boolean hasSustainedColdScans() {
    return coldScanCount >= COLD_SCANS_PER_THREAD;
  }

  /** Counts a cold scan of tenants. A contended one justifies another thread by itself. */
  public void recordColdScan(boolean isContended) {
    synchronized (this) {
      coldScanCount =
          Math.min(
              coldScanCount + (isContended ? COLD_SCANS_PER_THREAD : 1),
              COLD_SCANS_PER_THREAD * ioExecutor.getThreadCount());
      if (burstTimeout != null) {
        burstTimeout.cancel();
      }
      burstTimeout = timer.scheduleAction(BURST_TIMEOUT.toNanos(), this::endBurst);
    }
    startSteps();
  }

  private void endBurst() {
    synchronized (this) {
      burstTimeout = null;
    }
    startSteps();
  }

  private void startSteps() {
    for (Step next = pollStep(); next != null; next = pollStep()) {
      Step step = next;
      Runnable action = () -> runStep(step);
      switch (step.priority()) {
        case ARRIVAL, LARGE_ARRIVAL -> arrivalExecutor.execute(action);
        case WRITE -> writeExecutor.execute(action);
        default -> {
          if (hasPeers && step.priority() != LoadPriority.MERGE) {
            (isUrgent(step.priority()) ? urgentFillExecutor : preloadExecutor).execute(action);
          } else {
            ioExecutor.execute(null, action);
          }
        }
      }
    }
  }

  /** Returns whether queries are missing the cache while their units are being stored. */
  public synchronized boolean isFillUrgent() {
    return isUrgent(LoadPriority.OVERFLOW) && isBusy(LoadPriority.OVERFLOW);
  }

  /** Returns whether queries are missing the cache before their units are stored, and those fit. */
  public synchronized boolean isFillingMemory() {
    return prefersMemory && isFillUrgent();
  }

  /** Cold scans can take all cores for as long as the fill that would end them gives way. */
  private synchronized boolean isUrgent(LoadPriority priority) {
    return priority == LoadPriority.OVERFLOW && burstTimeout != null;
  }

  @GuardedBy("this")
  private boolean loadsMemoryFirst() {
    return prefersMemory && burstTimeout != null;
  }

  private synchronized @Nullable Step pollStep() {
    for (LoadPriority priority : LoadPriority.values()) {
      Lane lane = getLane(priority);
      if (!lane.steps.isEmpty() && mayStart(priority)) {
        lane.runningCount++;
        return lane.steps.remove();
      }
    }
    coldScanCount = burstTimeout == null && countRunningLoads() == 0 ? 0 : coldScanCount;
    return null;
  }

  @GuardedBy("this")
  private boolean mayStart(LoadPriority priority) {
    int minLoadLimit =
        hasPeers ? 1 + ioExecutor.getThreadCount() / 2 : burstTimeout == null ? 1 : 0;
    int loadLimit =
        isUnrestricted
            ? ioExecutor.getThreadCount()
            : Math.max(coldScanCount / COLD_SCANS_PER_THREAD, minLoadLimit);
    return switch (priority) {
      case ARRIVAL ->
          getLane(priority).runningCount < Math.max(MIN_ARRIVAL_LIMIT, getHalfThreadCount());
      case LARGE_ARRIVAL, MERGE -> getLane(priority).runningCount < getHalfThreadCount();
      case WRITE ->
          getLane(priority).runningCount == 0
              && !(isBusy(LoadPriority.OWNED) && hasAmpleMemory.getAsBoolean());
      case REQUESTED -> countRunningLoads() < loadLimit;
      case OVERFLOW ->
          countRunningLoads() < loadLimit && !(loadsMemoryFirst() && isBusy(LoadPriority.OWNED));
      case OWNED ->
          countRunningLoads() < loadLimit
              && (loadsMemoryFirst() || !(hasPeers && isBusy(LoadPriority.OVERFLOW)));
      case STANDBY, STANDBY_OVERFLOW ->
          countRunningLoads()
                  < (isUnrestricted || !isBusyWithQueries.getAsBoolean()
                      ? loadLimit
                      : Math.min(1, loadLimit))
              && pauseCount == 0
              && !isBusy(LoadPriority.OVERFLOW);
    };
  }

  @GuardedBy("this")
  private int countRunningLoads() {
    return lanes.values().stream().mapToInt(lane -> lane.runningCount).sum()
        - getLane(LoadPriority.ARRIVAL).runningCount
        - getLane(LoadPriority.LARGE_ARRIVAL).runningCount
        - getLane(LoadPriority.MERGE).runningCount
        - getLane(LoadPriority.WRITE).runningCount;
  }

  private void runStep(Step step) {
    long startNanos = clock.getNanos();
    CompletableFuture<Void> successors = DONE;
    try {
      successors = step.action().runStep();
    } catch (CopyPendingException _) {
      // Most other standby steps wait for the same workers.
      startPause(COPY_RETRY_DELAY);
      successors = submitLater(step.priority(), COPY_RETRY_DELAY, step.action());
    } catch (QueryException failure) {
      // A query that needs the same data reports the failure to its client. Compaction deletes
      // files.
      if (failure.getSqlState() != SqlState.UNDEFINED_FILE) {
        LOGGER.warn("background load failed: {}", failure.getMessage());
      }
    } finally {
      if (step.priority().isStandby()) {
        pauseStandbyWhileBusy(
            Duration.ofNanos(clock.getNanos() - startNanos), MAX_BUSY_PAUSE_COUNT);
      }
      synchronized (this) {
        getLane(step.priority()).runningCount--;
      }
      var _ = successors.whenComplete((_, _) -> step.end().complete(null));
      startSteps();
    }
  }

  private synchronized void startPause(Duration duration) {
    pauseCount++;
    timer.scheduleAction(duration.toNanos(), this::endPause);
  }

  private void pauseStandbyWhileBusy(Duration interval, int maxCount) {
    if (maxCount > 0 && isBusyWithQueries.getAsBoolean()) {
      synchronized (this) {
        pauseCount++;
      }
      timer.scheduleAction(
          interval.toNanos(),
          () -> {
            pauseStandbyWhileBusy(interval, maxCount - 1);
            endPause();
          });
    }
  }

  private int getHalfThreadCount() {
    return Math.ceilDiv(ioExecutor.getThreadCount(), 2);
  }

  private void endPause() {
    synchronized (this) {
      pauseCount--;
    }
    startSteps();
  }

  @GuardedBy("this")
  private Lane getLane(LoadPriority priority) {
    return lanes.computeIfAbsent(priority, _ -> new Lane());
  }
}
