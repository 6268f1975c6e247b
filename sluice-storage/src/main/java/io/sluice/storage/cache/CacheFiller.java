package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.segment.TenantDirectory;
import io.sluice.storage.source.SourceSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads segments in the background. Thread-safe.
 *
 * <p>Each step loads one group, so that reads for queries run between steps. A <em>target</em> is a
 * source set with the columns that are loaded for all owned tenants, into free memory. A
 * <em>pass</em> over a target plans its groups, and repeats when its columns or the ownership
 * change.
 *
 * <p>Steps would slow down the queries that stream, so during a short burst of cold scans none
 * starts. Otherwise one runs at a time, and more as cold scans continue.
 */
public final class CacheFiller {
  /** The most source sets that a worker loads ahead. */
  public static final int MAX_TARGET_COUNT = 4096;

  private static final Logger LOGGER = LoggerFactory.getLogger(CacheFiller.class);
  private static final int MAX_REQUESTED_STEP_COUNT = 256;
  private static final int COLD_SCANS_PER_THREAD = 32;

  /** A burst of cold scans ends when none has started for this long. */
  private static final Duration BURST_TIMEOUT = Duration.ofSeconds(2);

  /** Tenants of which the worker is the second owner only fill this share of the pool. */
  private static final double SECOND_OWNER_MEMORY_LIMIT = 0.6;

  /** A step for such tenants is followed by a pause of this many times its duration. */
  private static final int SECOND_OWNER_PAUSE_FACTOR = 7;

  /** The kinds of steps, from the most urgent. */
  private enum Urgency {
    /** Loads what a query has streamed, and may evict. */
    REQUESTED,
    FIRST_OWNER,
    SECOND_OWNER
  }

  private record Step(Urgency urgency, Runnable action) {}

  private static final class Target {
    final SourceSet sourceSet;
    final BitSet columns = new BitSet();

    /** Identifies the latest pass. The remaining steps of earlier ones do nothing. */
    int passNumber;

    Target(SourceSet sourceSet) {
      this.sourceSet = sourceSet;
    }
  }

  private record Pass(Target target, int number, int[] columnIndexes) {}

  private final SegmentCache cache;
  private final EvictionQueue queue;
  private final IoExecutor ioExecutor;
  private final Timer timer;

  @GuardedBy("this")
  private final SequencedMap<Long, Target> targets = new LinkedHashMap<>();

  @GuardedBy("this")
  private final List<Deque<Step>> stepsByUrgency =
      Arrays.stream(Urgency.values()).<Deque<Step>>map(_ -> new ArrayDeque<>()).toList();

  @GuardedBy("this")
  private int runningCount;

  /** The scans that have missed the cache since the filler was last idle outside a burst. */
  @GuardedBy("this")
  private int coldScanCount;

  @GuardedBy("this")
  private boolean isPausing;

  /** Ends the current burst of cold scans; null if there is none. */
  @GuardedBy("this")
  private Timer.@Nullable Timeout burstTimeout;

  CacheFiller(SegmentCache cache, EvictionQueue queue, IoExecutor ioExecutor, Timer timer) {
    this.cache = cache;
    this.queue = queue;
    this.ioExecutor = ioExecutor;
    this.timer = timer;
  }

  /** Loads the groups that {@code planner} returns, unless too many such loads are waiting. */
  public void requestGroups(Supplier<List<SegmentGroup>> planner) {
    Runnable planning =
        () ->
            addSteps(
                Urgency.REQUESTED, planner.get(), group -> loadGroup(Urgency.REQUESTED, group));
    synchronized (this) {
      if (getSteps(Urgency.REQUESTED).size() < MAX_REQUESTED_STEP_COUNT) {
        getSteps(Urgency.REQUESTED).add(new Step(Urgency.REQUESTED, planning));
      }
    }
    startSteps();
  }

  /**
   * Loads {@code columns} of {@code sets}, in that order, for all owned tenants.
   *
   * @param isForced whether to start a pass even if those columns have been requested before
   */
  public void requestColumns(List<SourceSet> sets, BitSet columns, boolean isForced) {
    synchronized (this) {
      for (SourceSet set : sets) {
        Target target = targets.computeIfAbsent(set.id(), _ -> new Target(set));
        int previousCount = target.columns.cardinality();
        target.columns.or(columns);
        if (isForced || target.columns.cardinality() > previousCount) {
          queuePass(target);
        }
      }
      while (targets.size() > MAX_TARGET_COUNT) {
        targets.pollFirstEntry().getValue().passNumber++;
      }
    }
    startSteps();
  }

  synchronized void dropTargets(LongPredicate setIds) {
    targets.values().stream()
        .filter(target -> setIds.test(target.sourceSet.id()))
        .forEach(target -> target.passNumber++);
    targets.keySet().removeIf(setIds::test);
  }

  /** Starts a pass over all targets. */
  void repeatPasses() {
    synchronized (this) {
      getSteps(Urgency.FIRST_OWNER).clear();
      getSteps(Urgency.SECOND_OWNER).clear();
      targets.values().forEach(this::queuePass);
    }
    startSteps();
  }

  /** Counts a cold scan of tenants. A contended one justifies another thread by itself. */
  void recordColdScan(boolean isContended) {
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

  @GuardedBy("this")
  private void queuePass(Target target) {
    Pass pass = new Pass(target, ++target.passNumber, target.columns.stream().toArray());
    for (Urgency urgency : List.of(Urgency.FIRST_OWNER, Urgency.SECOND_OWNER)) {
      getSteps(urgency).add(new Step(urgency, () -> planPass(pass, urgency)));
    }
  }

  private void planPass(Pass pass, Urgency urgency) {
    BitSet buckets = cache.listOwnedBuckets(urgency == Urgency.FIRST_OWNER);
    if (!isCurrent(pass) || buckets.isEmpty() || !hasRoom(urgency, 0)) {
      return;
    }
    CachedSet set = cache.openSet(pass.target().sourceSet);
    TenantDirectory directory = cache.loadDirectory(set);
    if (directory != null) {

      addSteps(
          urgency,
          cache.planGroups(
              set, directory, entry -> buckets.get(entry.bucket()), pass.columnIndexes()),
          group -> {
            if (isCurrent(pass)) {
              loadGroup(urgency, group);
            }
          });
    }
  }

  private void loadGroup(Urgency urgency, SegmentGroup planned) {
    SegmentGroup group = planned.omitCachedColumns();
    if (group.columnIndexes().length == 0
        || !hasRoom(urgency, group.estimateScratchBytes() + group.estimateResultBytes())) {
      return;
    }
    boolean isRequested = urgency == Urgency.REQUESTED;
    Runnable retry = () -> addSteps(urgency, List.of(group), next -> loadGroup(urgency, next));
    if (cache.loadGroup(group, isRequested, retry) instanceof LoadOutcome.Loaded(var segments)) {
      for (Segment segment : segments.values()) {
        if (isRequested && segments.size() == 1) {
          segment.recordUse(cache.getClock().getNanos(), true);
        }
        segment.releasePin();
      }
    }
  }

  private boolean hasRoom(Urgency urgency, long bytes) {
    return switch (urgency) {
      case REQUESTED -> true;
      case FIRST_OWNER -> queue.hasFreeBytes(bytes);
      case SECOND_OWNER -> queue.getUsedShare(bytes) <= SECOND_OWNER_MEMORY_LIMIT;
    };
  }

  private synchronized boolean isCurrent(Pass pass) {
    return pass.number() == pass.target().passNumber;
  }

  /** Queues a step for each of {@code groups}, ahead of the other steps of that urgency. */
  private void addSteps(Urgency urgency, List<SegmentGroup> groups, Consumer<SegmentGroup> action) {
    synchronized (this) {
      for (SegmentGroup group : groups.reversed()) {
        getSteps(urgency).addFirst(new Step(urgency, () -> action.accept(group)));
      }
    }
    startSteps();
  }

  private void startSteps() {
    for (Step next = pollStep(); next != null; next = pollStep()) {
      Step step = next;
      ioExecutor.execute(null, () -> runStep(step));
    }
  }

  private synchronized @Nullable Step pollStep() {
    if (runningCount
        >= Math.max(coldScanCount / COLD_SCANS_PER_THREAD, burstTimeout == null ? 1 : 0)) {
      return null;
    }
    Step step = getSteps(Urgency.REQUESTED).poll();
    step = step != null ? step : getSteps(Urgency.FIRST_OWNER).poll();
    if (step == null && runningCount == 0) {
      coldScanCount = burstTimeout == null ? 0 : coldScanCount;
      step = isPausing ? null : getSteps(Urgency.SECOND_OWNER).poll();
    }
    runningCount += step == null ? 0 : 1;
    return step;
  }

  private void runStep(Step step) {
    long startNanos = cache.getClock().getNanos();
    try {
      step.action().run();
    } catch (QueryException failure) {
      // A query that needs the same data reports the failure to its client.
      LOGGER.warn("cache fill failed: {}", failure.getMessage());
    } finally {
      long elapsedNanos = cache.getClock().getNanos() - startNanos;
      boolean isPauseDue = step.urgency() == Urgency.SECOND_OWNER && elapsedNanos > 0;
      synchronized (this) {
        runningCount--;
        isPausing |= isPauseDue;
      }
      if (isPauseDue) {
        timer.scheduleAction(SECOND_OWNER_PAUSE_FACTOR * elapsedNanos, this::endPause);
      }
      startSteps();
    }
  }

  private void endPause() {
    synchronized (this) {
      isPausing = false;
    }
    startSteps();
  }

  @GuardedBy("this")
  private Deque<Step> getSteps(Urgency urgency) {
    return stepsByUrgency.get(urgency.ordinal());
  }
}
