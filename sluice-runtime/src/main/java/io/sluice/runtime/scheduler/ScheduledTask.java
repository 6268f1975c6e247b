package io.sluice.runtime.scheduler;

import io.sluice.runtime.error.BackgroundFailures;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The scheduling state of one task.
 *
 * <p>Invariant: the task has at most one run queue entry, and no wake-up is lost. {@link #wake}
 * changes IDLE to QUEUED, and only the thread that does so enqueues the task; it changes RUNNING to
 * SIGNALED. A compute thread sets IDLE only from RUNNING. If it observes SIGNALED it queues the
 * task again, so an event that arrives during a run causes another run.
 */
final class ScheduledTask extends AtomicInteger implements TaskHandle {
  private static final long serialVersionUID = 1;

  private static final int IDLE = 0;
  private static final int QUEUED = 1;
  private static final int RUNNING = 2;
  private static final int SIGNALED = 3;
  private static final int FINISHED = 4;

  final transient ScheduledGroup group;

  /** The next queued task of the group. Guarded by the run queue's lock. */
  @Nullable ScheduledTask next;

  /** Null once finished, so that a late waker does not retain the task's state. */
  private transient @Nullable Task task;

  ScheduledTask(ScheduledGroup group, Task task) {
    this.group = group;
    this.task = task;
  }

  @Override
  public void wake() {
    while (true) {
      int state = get();
      int nextState = state == IDLE ? QUEUED : state == RUNNING ? SIGNALED : state;
      // The write also happens when the state is unchanged: it publishes the caller's event.
      if (compareAndSet(state, nextState)) {
        if (state == IDLE) {
          group.scheduler.enqueueTask(this);
        }
        return;
      }
    }
  }

  @Override
  public boolean isFinished() {
    return get() == FINISHED;
  }

  /** Runs the dequeued task once and returns whether the caller must enqueue it again. */
  boolean runOnce(Quantum quantum) {
    getAndSet(RUNNING);
    TaskStatus status;
    try {
      status = Objects.requireNonNull(task).run(quantum);
    } catch (Throwable failure) {
      BackgroundFailures.recordFailure(
          "Dropped a task of tenant=" + group.getTenant() + " that threw", failure);
      status = TaskStatus.FINISHED;
    }
    if (status == TaskStatus.FINISHED) {
      task = null;
      set(FINISHED);
      return false;
    }
    if (status == TaskStatus.BLOCKED && compareAndSet(RUNNING, IDLE)) {
      return false;
    }
    getAndSet(QUEUED);
    return true;
  }
}
