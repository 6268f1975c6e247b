package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.BlockingCalls;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices local file operations that do not return, as on a hard NFS mount without its server. They
 * cannot be ended, so those who wait for them give up instead. Thread-safe.
 *
 * <p>It counts ticks and not time, so that a pause of the process is no stall.
 */
public final class StallMonitor {
  static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
  static final int STALL_TICK_COUNT = 5;

  private final Duration tickInterval;
  private final Map<Thread, Operation> operations = new ConcurrentHashMap<>();
  private final Set<Consumer<QueryException>> listeners = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isWatching = new AtomicBoolean();

  /** The steps that hold a shared resource, each with the number of stalled ticks in its time. */
  private final Map<Runnable, Integer> holders = new ConcurrentHashMap<>();

  /** Only the watching thread writes {@code tickCount}. */
  private static final class Operation {
    final String location;
    volatile int tickCount;

    Operation(String location) {
      this.location = location;
    }
  }

  public StallMonitor(Duration tickInterval) {
    this.tickInterval = tickInterval;
  }

  /** Returns whether an operation that was stalled at the last tick is still running. */
  boolean isStalled() {
    return operations.values().stream()
        .anyMatch(operation -> operation.tickCount >= STALL_TICK_COUNT);
  }

  /** Calls {@code listener} with the failure at each tick while any operation is stalled. */
  public void addListener(Consumer<QueryException> listener) {
    listeners.add(listener);
  }

  public void removeListener(Consumer<QueryException> listener) {
    listeners.remove(listener);
  }

  /**
   * Runs {@code step}, and then {@code releaseAction}. That runs earlier if the step seems to wait
   * for a stalled operation, so that it does not keep a shared resource from other steps for good.
   *
   * @param monitor null if no operation can stall
   */
  public static <T> T runHolder(
      @Nullable StallMonitor monitor, Runnable releaseAction, Supplier<T> step) {
    Map<Runnable, Integer> holders = monitor == null ? new HashMap<>() : monitor.holders;
    holders.put(releaseAction, 0);
    try {
      return step.get();
    } finally {
      if (holders.remove(releaseAction) != null) {
        releaseAction.run();
      }
    }
  }

  /** Runs one blocking call on the file at {@code location}. Calls do not nest. */
  public <T> T runOperation(String location, Supplier<T> call) {
    BlockingCalls.checkMonitors();
    operations.put(Thread.currentThread(), new Operation(location));
    try {
      if (!isWatching.get() && isWatching.compareAndSet(false, true)) {
        // Stalled operations may occupy all carriers of virtual threads.
        Thread.ofPlatform().name("sluice-stall-monitor").daemon().start(this::watchOperations);
      }
      return call.get();
    } finally {
      operations.remove(Thread.currentThread());
      ReadProgress.recordOperation();
    }
  }

  /** Ends at a tick without an operation, so that an idle node has no timer. */
  private void watchOperations() {
    do {
      do {
        LockSupport.parkNanos(tickInterval.toNanos());
        countTick();
      } while (!operations.isEmpty());
      isWatching.set(false);
    } while (!operations.isEmpty() && isWatching.compareAndSet(false, true));
  }

  private void countTick() {
    Operation stalled = null;
    for (Operation operation : operations.values()) {
      int tickCount = operation.tickCount + 1;
      operation.tickCount = tickCount;
      stalled = tickCount >= STALL_TICK_COUNT ? operation : stalled;
    }
    if (stalled != null) {
      QueryException failure =
          new QueryException(
              SqlState.IO_ERROR,
              "could not read \"%s\": the file system has not answered for elapsed_millis=%d"
                  .formatted(stalled.location, stalled.tickCount * tickInterval.toMillis()));
      for (Runnable releaseAction : Set.copyOf(holders.keySet())) {
        holders.computeIfPresent(releaseAction, (_, tickCount) -> tickCount + 1);
        if (holders.remove(releaseAction, STALL_TICK_COUNT)) {
          releaseAction.run();
        }
      }
      listeners.forEach(listener -> listener.accept(failure));
    }
  }
}
