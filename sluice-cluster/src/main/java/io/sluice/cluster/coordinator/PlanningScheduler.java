package io.sluice.cluster.coordinator;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.sql.budget.PlanningBudget;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Shares the planning threads among tenants, and enforces each statement's {@link PlanningBudget}.
 * Thread-safe.
 *
 * <p>Planning cannot be suspended. Each statement therefore starts in a queue with a short time
 * limit, and one that exceeds it starts again in a second queue, which has threads of its own.
 * Ordinary statements never wait for those. While a tenant has such a statement, or has just had a
 * slow one, its others start in a third queue. The threads of both have a low priority, and so give
 * their cores to other tenants' queries.
 */
public final class PlanningScheduler {
  /** The threads that each of the two executors must have. */
  public static final int THREAD_COUNT = 4;

  static final Duration SHORT_TIME_LIMIT = Duration.ofMillis(50);

  /** In CPU time, because a pause or a wait for a core does not make a statement too complex. */
  static final Duration TIME_LIMIT = Duration.ofSeconds(20);

  /** One statement may use one part in this many of the pool. */
  private static final int MEMORY_LIMIT_DIVISOR = 8;

  /**
   * Memory is reserved in steps of this size, of which the first is part of the thread's overhead.
   */
  private static final long RESERVATION_BYTES = 1 << 20;

  private static final int CHARGES_PER_CLOCK_READ = 16;

  private static final Duration SLOW_TIME = Duration.ofMillis(5);
  private static final Duration DEMOTION_TIME = Duration.ofMillis(100);

  /**
   * The tenants whose latest statement took more than {@link #SLOW_TIME} to plan, and ended
   * recently.
   */
  private final Set<String> slowTenants;

  private final PlanningQueue shortTasks;
  private final PlanningQueue longTasks;
  private final PlanningQueue demotedTasks;
  private final LongSupplier nanoClock;
  private final LongSupplier threadCpuClock;
  private final MemoryPool pool;

  PlanningScheduler(
      Executor executor,
      Executor lowPriorityExecutor,
      LongSupplier nanoClock,
      LongSupplier threadCpuClock,
      MemoryPool pool) {
    this.shortTasks = new PlanningQueue(executor, THREAD_COUNT);
    this.longTasks = new PlanningQueue(lowPriorityExecutor, THREAD_COUNT / 2);
    this.demotedTasks = new PlanningQueue(lowPriorityExecutor, THREAD_COUNT / 2);
    this.nanoClock = nanoClock;
    this.threadCpuClock = threadCpuClock;
    this.slowTenants =
        Collections.newSetFromMap(
            Caffeine.newBuilder()
                .ticker(nanoClock::getAsLong)
                .executor(Runnable::run)
                .expireAfterWrite(DEMOTION_TIME)
                .<String, Boolean>build()
                .asMap());
    this.pool = pool;
  }

  /**
   * Runs {@code planner}, possibly twice, in the turn of {@code tenant}. Cancelling the result
   * stops it.
   */
  <T> CompletableFuture<T> submitTask(String tenant, Supplier<T> planner) {
    CompletableFuture<T> result = new CompletableFuture<>();
    new Task<>(tenant, planner, result, false).enqueueTask();
    return result;
  }

  private final class Task<T> implements Runnable {
    private final String tenant;
    private final Supplier<T> planner;
    private final CompletableFuture<T> result;
    private final boolean isLong;
    private final PinnedMemory memory = new PinnedMemory(pool);
    private long deadlineNanos;
    private long startCpuNanos;
    private boolean hasExpired;
    private long chargeCount;
    private long chargedBytes;
    private long allowedBytes = RESERVATION_BYTES;

    Task(String tenant, Supplier<T> planner, CompletableFuture<T> result, boolean isLong) {
      this.tenant = tenant;
      this.planner = planner;
      this.result = result;
      this.isLong = isLong;
    }

    void enqueueTask() {
      PlanningQueue queue =
          isLong
              ? longTasks
              : longTasks.hasTasks(tenant) || slowTenants.contains(tenant)
                  ? demotedTasks
                  : shortTasks;
      queue.submitTask(tenant, this);
      var _ =
          result.whenComplete((_, _) -> {
            if (result.isCancelled()) {
              queue.removeTask(tenant, this);
            }
          });
    }

    @Override
    public void run() {
      deadlineNanos = nanoClock.getAsLong() + (isLong ? TIME_LIMIT : SHORT_TIME_LIMIT).toNanos();
      startCpuNanos = isLong ? threadCpuClock.getAsLong() : 0;
      try {
        result.complete(planWithinBudget());
      } catch (RuntimeException | Error failure) {
        if (hasExpired && !isLong) {
          new Task<>(tenant, planner, result, true).enqueueTask();
        } else {
          result.completeExceptionally(QueryException.wrapFailure(failure));
        }
      }
    }

    private T planWithinBudget() {
      long startNanos = nanoClock.getAsLong();
      try {
        return PlanningBudget.runWithin(this::chargeMemory, planner);
      } finally {
        memory.tryResize(0);
        if (nanoClock.getAsLong() - startNanos > SLOW_TIME.toNanos()) {
          slowTenants.add(tenant);
        } else {
          slowTenants.remove(tenant);
        }
      }
    }

    private void chargeMemory(long byteCount) {
      if (result.isCancelled()) {
        throw new QueryException(SqlState.QUERY_CANCELED, "planning was cancelled");
      }
      hasExpired |= chargeCount++ % CHARGES_PER_CLOCK_READ == 0 && exceedsTimeLimit();
      if (hasExpired) {
        throw new QueryException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "planning takes longer than the limit of %d s".formatted(TIME_LIMIT.toSeconds()));
      }
      chargedBytes += byteCount;
      if (chargedBytes > allowedBytes) {
        reserveMemory();
      }
    }

    /** The CPU clock costs a system call, so it is read only after the deadline. */
    private boolean exceedsTimeLimit() {
      return nanoClock.getAsLong() - deadlineNanos > 0
          && (!isLong || threadCpuClock.getAsLong() - startCpuNanos > TIME_LIMIT.toNanos());
    }

    private void reserveMemory() {
      long limitBytes = pool.getCapacityBytes() / MEMORY_LIMIT_DIVISOR;
      if (chargedBytes > limitBytes) {
        throw new QueryException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "planning needs more memory than limit_bytes=%d, an eighth of the pool"
                .formatted(limitBytes));
      }
      if (!memory.tryResize(chargedBytes + RESERVATION_BYTES)) {
        throw new QueryException(
            SqlState.OUT_OF_MEMORY,
            "the memory pool cannot provide planning_bytes=" + chargedBytes);
      }
      allowedBytes = chargedBytes + RESERVATION_BYTES;
    }
  }
}
