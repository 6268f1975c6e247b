package io.sluice.storage.segmentstore.page;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.store.SharedBackoff;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of a remote store, which mostly wait, many at once. Light queries precede heavy
 * ones, and those precede background work. Each class may occupy a quarter of the requests of the
 * one before, so a light query waits for neither. Thread-safe.
 */
public final class RemoteReadQueue implements IoExecutor {
  private static final int CLASS_COUNT = 3;
  private static final int BACKGROUND_CLASS = CLASS_COUNT - 1;

  private final int maxRunningCount;
  private final Executor threads;

  @GuardedBy("this")
  private final List<ArrayDeque<Runnable>> queues =
      List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());

  @GuardedBy("this")
  private final int[] runningCounts = new int[CLASS_COUNT];

  /**
   * @param threads starts each operation at once
   */
  public RemoteReadQueue(int maxRunningCount, Executor threads) {
    this.maxRunningCount = maxRunningCount;
    this.threads = threads;
  }

  @Override
  public void execute(@Nullable TaskGroup group, Runnable operation) {
    int classIndex = BACKGROUND_CLASS;
    if (group != null) {
      classIndex = group.isLight() || group.getPriority() < PriorityLevels.FIRST_BACKGROUND ? 0 : 1;
    }
    synchronized (this) {
      queues.get(classIndex).add(operation);
    }
    startOperation();
  }

  private void startOperation() {
    if (pollOperation() instanceof Runnable operation) {
      threads.execute(operation);
    }
  }

  private synchronized @Nullable Runnable pollOperation() {
    int lowerCount = 0;
    for (int count : runningCounts) {
      lowerCount += count;
    }
    for (int index = 0; index < CLASS_COUNT; index++) {
      if (lowerCount >= Math.max(1, maxRunningCount >> (2 * index))) {
        return null;
      } else if (queues.get(index).poll() instanceof Runnable operation) {
        runningCounts[index]++;
        int classIndex = index;
        return () -> runOperation(classIndex, operation);
      }
      lowerCount -= runningCounts[index];
    }
    return null;
  }

  private void runOperation(int classIndex, Runnable operation) {
    if (classIndex == BACKGROUND_CLASS) {
      SharedBackoff.runInBackground(() -> {
        BackgroundFailures.runAction(operation);
        return true;
      });
    } else {
      BackgroundFailures.runAction(operation);
    }
    synchronized (this) {
      runningCounts[classIndex]--;
    }
    startOperation();
  }
}
