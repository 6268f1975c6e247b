package io.sluice.cluster.worker;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.scheduler.TaskGroup;
import java.util.function.BooleanSupplier;

/**
 * Detects that an attempt only waits for its client or for other nodes. One thread calls {@link
 * #checkStalled}, and any thread may read the result.
 */
final class StallDetector {
  /** An attempt that uses less between two checks, such as that of a slow client, is stalled. */
  private static final long MAX_STALLED_CPU_NANOS = 200_000;

  private static final long NEVER_CHECKED = -1;

  private final TaskGroup taskGroup;
  private final Clock clock;
  private final BooleanSupplier waitsOnlyForOtherNodes;
  private volatile long checkedCpuNanos = NEVER_CHECKED;
  private volatile boolean wasStalled;
  private volatile long stallStartNanos;

  StallDetector(TaskGroup taskGroup, Clock clock, BooleanSupplier waitsOnlyForOtherNodes) {
    this.taskGroup = taskGroup;
    this.clock = clock;
    this.waitsOnlyForOtherNodes = waitsOnlyForOtherNodes;
  }

  /** Returns whether, since the previous call, the attempt has only waited. */
  boolean checkStalled() {
    if (isStalled()) {
      return true;
    }
    long cpuNanos = taskGroup.getCpuNanos();
    // A woken instance keeps its wait reason until it runs.
    boolean isStalled =
        checkedCpuNanos != NEVER_CHECKED
            && cpuNanos - checkedCpuNanos < MAX_STALLED_CPU_NANOS
            && !taskGroup.hasQueuedTasks()
            && waitsOnlyForOtherNodes.getAsBoolean();
    stallStartNanos = clock.getNanos();
    wasStalled = isStalled;
    checkedCpuNanos = cpuNanos;
    return isStalled;
  }

  /** Returns whether the attempt was stalled at the last check, and has not woken since. */
  boolean isStalled() {
    return wasStalled && taskGroup.getCpuNanos() == checkedCpuNanos && !taskGroup.hasQueuedTasks();
  }

  long getStalledNanos() {
    return isStalled() ? clock.getNanos() - stallStartNanos : 0;
  }
}
