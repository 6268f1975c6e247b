package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.scheduler.TaskGroup;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of all {@link FileStreams} of a worker. Thread-safe.
 *
 * <p>Large scans share half of the I/O threads, the oldest scan first, so that they leave cores to
 * the indexing that ends them, and few hold buffers at once. Small scans pass them. Those of remote
 * files mostly wait, so each step gets a virtual thread.
 */
public final class StreamExecutor {
  private static final int MAX_REMOTE_STEP_COUNT = 32;

  /** The steps that one small scan of remote files may run at once. */
  static final int REMOTE_STEPS_PER_SCAN = 8;

  private record Step(long scanNumber, Executor executor, Runnable operation) {}

  /** Runs up to {@code maxRunningCount} steps at once. */
  private static final class StepQueue {
    private final int maxRunningCount;

    @GuardedBy("this")
    private final Queue<Step> steps =
        new PriorityQueue<>(Comparator.comparingLong(Step::scanNumber));

    @GuardedBy("this")
    private int runningCount;

    StepQueue(int maxRunningCount) {
      this.maxRunningCount = maxRunningCount;
    }

    void addStep(Step step) {
      synchronized (this) {
        if (runningCount == maxRunningCount) {
          steps.add(step);
          return;
        }
        runningCount++;
      }
      startStep(step);
    }

    private void startStep(Step step) {
      step.executor()
          .execute(() -> {
            try {
              step.operation().run();
            } finally {
              if (finishStep() instanceof Step next) {
                startStep(next);
              }
            }
          });
    }

    private synchronized @Nullable Step finishStep() {
      runningCount -= steps.isEmpty() ? 1 : 0;
      return steps.poll();
    }
  }

  private final IoExecutor ioExecutor;
  private final StepQueue largeSteps;
  private final StepQueue remoteSteps = new StepQueue(MAX_REMOTE_STEP_COUNT);
  private final AtomicLong scanCount = new AtomicLong();

  public StreamExecutor(IoExecutor ioExecutor) {
    this.ioExecutor = ioExecutor;
    this.largeSteps = new StepQueue(Math.ceilDiv(ioExecutor.getThreadCount(), 2));
  }

  /** Returns the executor of a new scan, which may turn out to be large at any step. */
  public IoExecutor openScan(boolean isRemote, BooleanSupplier isLarge) {
    long scanNumber = scanCount.incrementAndGet();
    return new IoExecutor() {
      @Override
      public void execute(@Nullable TaskGroup group, Runnable operation) {
        if (isLarge.getAsBoolean()) {
          largeSteps.addStep(
              new Step(scanNumber, step -> ioExecutor.execute(group, step), operation));
        } else if (isRemote) {
          remoteSteps.addStep(new Step(scanNumber, Thread::startVirtualThread, operation));
        } else {
          ioExecutor.execute(group, operation);
        }
      }

      @Override
      public void executeDiskRead(@Nullable TaskGroup group, Runnable operation) {
        ioExecutor.executeDiskRead(group, operation);
      }

      @Override
      public int getThreadCount() {
        return isRemote && !isLarge.getAsBoolean()
            ? REMOTE_STEPS_PER_SCAN
            : ioExecutor.getThreadCount();
      }
    };
  }
}
