package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PlanVariant.StageOutline;
import io.sluice.execution.spill.SpillFile;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Decides whether one query gets another attempt after a failure. Confined to its mailbox. */
final class RetryPolicy {
  /** The result of {@link #computeRetryDelay} for a query that fails. */
  static final long NO_RETRY = -1;

  /** Bounds the attempts of all causes together, except for workers that announce their stop. */
  private static final int MAX_ATTEMPT_COUNT = 13;

  private static final int MAX_FAILURE_COUNT = 8;

  /** A rolling restart interrupts a long query once for each of its workers. */
  private static final int MAX_PLANNED_FAILURE_COUNT = 256;

  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One worker would take too long for a heavy query of more workers, which fails instead. */
  private static final int MAX_REPLACED_WORKER_COUNT = 8;

  /** Each takes up to 5 s, and a query of a whole table may never get a snapshot. */
  private static final int MAX_UNCERTAIN_REFRESH_COUNT = 4;

  /** A heavy query gets this many retries after changed files, and more only until the deadline. */
  private static final int MIN_REFRESH_COUNT = 2;

  private final RetryBudget budget;
  private final long maxMemoryBytes;
  private final WorkerLosses workerLosses = new WorkerLosses();
  private final MissingFileTracker missingFiles = new MissingFileTracker();

  /** The workers that have reported an error of a spill file. Each permits one retry. */
  private final Set<Member> spillErrorWorkers = new HashSet<>();

  private int spillRetryCount;
  private Set<Member> avoidedWorkers = Set.of();
  private int failureCount;
  private long linkWaitNanos;
  private boolean avoidsLinks;
  private boolean hasExhaustedLinkWait;
  private int plannedFailureCount;
  private boolean hasRetriedDamage;
  private int memoryFailureCount;
  private int refreshCount;
  private int attemptCount = 1;

  RetryPolicy(RetryBudget budget, long maxMemoryBytes) {
    this.maxMemoryBytes = maxMemoryBytes;
    this.budget = budget;
  }

  /** Returns whether {@code error} depends on where and when an attempt ran. */
  static boolean isTransient(QueryException error) {
    return switch (error.getSqlState()) {
      case CONNECTION_FAILURE, DATA_CORRUPTED, IO_ERROR, OUT_OF_MEMORY -> true;
      default -> false;
    };
  }

  /** Returns whether {@code error} reports that a worker, a link or the storage has failed. */
  static boolean isFault(QueryException error) {
    return error.getSqlState() == SqlState.CONNECTION_FAILURE
        || error.getSqlState() == SqlState.IO_ERROR;
  }

  /** Returns whether {@code error} reports a changed file or wrong statistics. */
  static boolean needsNewSnapshot(QueryException error) {
    return error.getSqlState() == SqlState.UNDEFINED_FILE
        || error.getSqlState() == SqlState.INDEX_CORRUPTED;
  }

  WorkerLosses getWorkerLosses() {
    return workerLosses;
  }

  MissingFileTracker getMissingFiles() {
    return missingFiles;
  }

  /**
   * Returns the attempts that have run out of memory, which raise the next one's minimum and reduce
   * its partitions.
   */
  int getMemoryFailureCount() {
    return memoryFailureCount;
  }

  Set<Member> getAvoidedWorkers() {
    return avoidedWorkers;
  }

  /**
   * Records that an attempt on {@code placement} has found a changed file. Every second time, a
   * light query moves to other workers: one behind a slow link can find each snapshot outdated.
   */
  void recordChangedFile(Placement placement) {
    if (refreshCount % 2 == 1 && placement.isInteractive()) {
      avoidedWorkers =
          placement.shares().stream().map(Placement.Share::worker).collect(Collectors.toSet());
    }
  }

  /** Moves further attempts away from {@code worker} if {@code error} may be that of its disk. */
  void recordWorkerError(Member worker, QueryException error) {
    if (error.getSqlState() == SqlState.IO_ERROR
        || error.getSqlState() == SqlState.DATA_CORRUPTED) {
      if (SpillFile.isSpillError(error)) {
        spillErrorWorkers.add(worker);
      }
      avoidedWorkers = new HashSet<>(spillErrorWorkers);
      avoidedWorkers.add(worker);
    }
  }

  /**
   * Records a wait for a link that has failed, and gives up on links if another such wait would
   * take too long. An attempt that {@code hasProgressed} begins a new series of waits.
   */
  void recordLinkWait(boolean hasProgressed, long waitNanos, Placement placement) {
    linkWaitNanos = waitNanos + (hasProgressed ? 0 : linkWaitNanos);
    boolean exceedsLimit =
        Math.max(waitNanos, FaultTimeouts.LINK_TIMEOUT.toNanos())
            > computeRemainingLinkWait(placement);
    avoidsLinks |= exceedsLimit && canRunOnOneWorker(placement);
    hasExhaustedLinkWait = exceedsLimit && !avoidsLinks;
  }

  private static boolean canRunOnOneWorker(Placement placement) {
    return placement.isInteractive() || placement.shares().size() <= MAX_REPLACED_WORKER_COUNT;
  }

  /** Returns whether the waits for failed links leave less time than a handshake may take. */
  boolean hasWaitedForLinks() {
    return linkWaitNanos >= FaultTimeouts.MIN_LINK_WAIT.toNanos();
  }

  /** Returns the nanoseconds that the current series of waits for links may still last. */
  long computeRemainingLinkWait(Placement placement) {
    return (canRunOnOneWorker(placement)
            ? FaultTimeouts.MAX_REPLACEABLE_LINK_WAIT.toNanos()
            : FaultTimeouts.MAX_LINK_WAIT.toNanos())
        - linkWaitNanos;
  }

  /** Returns whether further attempts run as one instance, which needs no link between workers. */
  boolean avoidsLinks() {
    return avoidsLinks;
  }

  /**
   * Records that a file has changed, and returns whether to retry on a new snapshot. A query whose
   * attempts are light gets all of them, and any other only those within a period.
   *
   * @param cpuNanos of all attempts of the query so far
   */
  boolean tryChargeRefresh(long ageNanos, long cpuNanos) {
    boolean isHeavy = cpuNanos / attemptCount > PriorityLevels.MAX_LIGHT_CPU_NANOS;
    boolean hasExpired =
        ++refreshCount > MIN_REFRESH_COUNT && ageNanos >= FaultTimeouts.DEADLINE.toNanos();
    return !(isHeavy && hasExpired) && tryChargeAttempt();
  }

  /**
   * Returns whether to wait for a snapshot that may be certain of the files that the query needs.
   */
  boolean mayAwaitCertainFiles() {
    return refreshCount < MAX_UNCERTAIN_REFRESH_COUNT;
  }

  boolean isFirstAttempt() {
    return attemptCount == 1;
  }

  /** Counts a further attempt, unless the query has had all. */
  boolean tryChargeAttempt() {
    return ++attemptCount <= MAX_ATTEMPT_COUNT;
  }

  /**
   * Records a failure, and returns the delay before the next attempt or {@link #NO_RETRY}. The
   * first retry after a lost link is free, because it at most doubles the load.
   *
   * @param isPlanned whether one of the attempt's workers had announced that it stops
   */
  long computeRetryDelay(QueryException error, Placement placement, boolean isPlanned) {
    if (isPlanned && error.getSqlState() == SqlState.CONNECTION_FAILURE) {
      return ++plannedFailureCount <= MAX_PLANNED_FAILURE_COUNT ? 0 : NO_RETRY;
    } else if (hasExhaustedLinkWait || !tryChargeAttempt()) {
      return NO_RETRY;
    }
    return switch (error.getSqlState()) {
      case CONNECTION_FAILURE -> {
        if (++failureCount == 1) {
          yield 0;
        }
        yield failureCount < MAX_FAILURE_COUNT && budget.tryChargeRetry()
            ? FIRST_BACKOFF_NANOS << (failureCount - 2)
            : NO_RETRY;
      }
      case DATA_CORRUPTED, IO_ERROR -> {
        if (SpillFile.isSpillError(error)) {
          yield ++spillRetryCount <= spillErrorWorkers.size() && budget.tryChargeRetry()
              ? 0
              : NO_RETRY;
        }
        // A damaged file of a table fails on every worker.
        boolean isFirst = !hasRetriedDamage;
        hasRetriedDamage = true;
        yield isFirst && budget.tryChargeRetry() ? 0 : NO_RETRY;
      }
      // Other queries may have taken the memory, which they cannot do to an attempt's minimum.
      case OUT_OF_MEMORY ->
          placement.canRaiseMinimum(memoryFailureCount++, maxMemoryBytes)
                  || placement.partitionCount() > placement.shares().size()
                  || tryUseSingleInstance(placement)
              ? FIRST_BACKOFF_NANOS
              : NO_RETRY;
      default -> NO_RETRY;
    };
  }

  /**
   * Moves the query to one instance if that may need less memory. It has no exchanges, and reads
   * its inputs in turn, whereas all stages start together.
   */
  private boolean tryUseSingleInstance(Placement placement) {
    List<StageOutline> stages = placement.variant().stages();
    long sourceCount = stages.stream().filter(stage -> stage.inputStageIds().isEmpty()).count();
    int workerCount = placement.shares().size();
    boolean mayNeedLess =
        stages.size() > 1
            && (workerCount == 1 || sourceCount > workerCount)
            && workerCount <= MAX_REPLACED_WORKER_COUNT;
    avoidsLinks |= mayNeedLess;
    return mayNeedLess;
  }
}
