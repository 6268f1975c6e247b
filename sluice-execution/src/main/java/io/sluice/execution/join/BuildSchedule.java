package io.sluice.execution.join;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The phases that index a join table, as bounded steps that any instance may run. A phase starts
 * when every step of the previous one has ended. Thread-safe.
 */
final class BuildSchedule {
  private final Waker phaseWaker;

  @GuardedBy("this")
  private final ArrayDeque<Phase> phases = new ArrayDeque<>();

  @GuardedBy("this")
  private int nextStart;

  @GuardedBy("this")
  private int runningCount;

  @GuardedBy("this")
  private boolean hasWaiters;

  /** Work on the items in {@code [start, end)}. */
  @FunctionalInterface
  interface RangeTask {
    void runRange(int start, int end);
  }

  /** One step of the work on the items in {@code [start, end)}; returns whether it is complete. */
  @FunctionalInterface
  interface ResumableTask {
    boolean tryRunRange(int start, int end);
  }

  private sealed interface Phase {}

  private record RangePhase(int itemCount, int stepSize, boolean parallel, RangeTask task)
      implements Phase {}

  private record LoopPhase(BooleanSupplier step) implements Phase {}

  /** {@code phaseWaker} wakes the instances that wait for the next phase. */
  BuildSchedule(Waker phaseWaker) {
    this.phaseWaker = phaseWaker;
  }

  /** Adds a phase whose ranges of {@code stepSize} items may run concurrently. */
  synchronized void addParallelPhase(int itemCount, int stepSize, RangeTask task) {
    if (itemCount > 0) {
      phases.add(new RangePhase(itemCount, stepSize, true, task));
    }
  }

  /** Adds a phase whose ranges of {@code stepSize} items run in ascending order. */
  synchronized void addSerialPhase(int itemCount, int stepSize, RangeTask task) {
    if (itemCount > 0) {
      phases.add(new RangePhase(itemCount, stepSize, false, task));
    }
  }

  /**
   * Like {@link #addSerialPhase}, and repeats {@code task} for each range until it returns true.
   */
  void addResumablePhase(int itemCount, int stepSize, ResumableTask task) {
    if (itemCount > 0) {
      AtomicInteger position = new AtomicInteger();
      addLoopPhase(() -> {
        int end = Math.min(position.get() + stepSize, itemCount);
        if (task.tryRunRange(position.get(), end)) {
          position.set(end);
        }
        return position.get() == itemCount;
      });
    }
  }

  /** Adds a phase that repeats {@code step} until it returns true. */
  synchronized void addLoopPhase(BooleanSupplier step) {
    phases.add(new LoopPhase(step));
  }

  /** Adds a phase of one step, which may add further phases. */
  void addAction(Runnable action) {
    addSerialPhase(1, 1, (_, _) -> action.run());
  }

  /** Runs one step if there is one for the caller, and returns FINISHED after the last phase. */
  OperatorStatus runStep(OperatorContext context) {
    @Nullable Phase phase;
    int start;
    synchronized (this) {
      phase = phases.peekFirst();
      if (phase == null) {
        return OperatorStatus.FINISHED;
      }
      start = nextStart;
      boolean available =
          (phase instanceof RangePhase range && range.parallel())
              ? start < range.itemCount()
              : runningCount == 0;
      if (!available) {
        hasWaiters = true;
        return context.blockOn(WaitReason.JOIN_BUILD);
      }
      nextStart += phase instanceof RangePhase range ? range.stepSize() : 0;
      runningCount++;
    }
    boolean loopEnded = false;
    switch (phase) {
      case RangePhase range ->
          range.task().runRange(start, Math.min(start + range.stepSize(), range.itemCount()));
      case LoopPhase loop -> loopEnded = loop.step().getAsBoolean();
    }
    if (finishStep(phase, loopEnded)) {
      phaseWaker.wake();
    }
    return OperatorStatus.IN_PROGRESS;
  }

  /** Returns whether the step ended a phase for which instances wait. */
  private synchronized boolean finishStep(Phase phase, boolean loopEnded) {
    boolean allStarted =
        phase instanceof RangePhase range ? nextStart >= range.itemCount() : loopEnded;
    if (--runningCount > 0 || !allStarted) {
      return false;
    }
    phases.removeFirst();
    nextStart = 0;
    boolean hadWaiters = hasWaiters;
    hasWaiters = false;
    return hadWaiters;
  }
}
