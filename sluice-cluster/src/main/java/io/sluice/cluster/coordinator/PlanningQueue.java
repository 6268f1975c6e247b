package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs a bounded number of tasks at once, round-robin among tenants. No tenant gets the last
 * thread, so one tenant never delays another. Thread-safe.
 */
final class PlanningQueue {
  private final Executor executor;
  private final int maxRunningCount;

  /** The tenants with tasks, in the order in which they are served next. */
  @GuardedBy("this")
  private final LinkedHashMap<String, TenantTasks> tenants = new LinkedHashMap<>();

  @GuardedBy("this")
  private int runningCount;

  private static final class TenantTasks {
    final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    int runningCount;
  }

  PlanningQueue(Executor executor, int maxRunningCount) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  void submitTask(String tenant, Runnable task) {
    synchronized (this) {
      tenants.computeIfAbsent(tenant, _ -> new TenantTasks()).waiting.add(task);
    }
    startNextTask();
  }

  synchronized boolean hasTasks(String tenant) {
    return tenants.containsKey(tenant);
  }

  /** Removes {@code task} if it has not started. */
  synchronized void removeTask(String tenant, Runnable task) {
    if (tenants.get(tenant) instanceof TenantTasks tasks && tasks.waiting.remove(task)) {
      removeIfIdle(tenant, tasks);
    }
  }

  private void startNextTask() {
    if (takeNextTask() instanceof Runnable task) {
      executor.execute(task);
    }
  }

  private synchronized @Nullable Runnable takeNextTask() {
    if (runningCount == maxRunningCount) {
      return null;
    }
    Map.Entry<String, TenantTasks> next =
        tenants.entrySet().stream()
            .filter(entry ->
                !entry.getValue().waiting.isEmpty()
                    && entry.getValue().runningCount < maxRunningCount - 1)
            .findFirst()
            .orElse(null);
    if (next == null) {
      return null;
    }
    String tenant = next.getKey();
    TenantTasks tasks = next.getValue();
    Runnable task = tasks.waiting.remove();
    tasks.runningCount++;
    runningCount++;
    tenants.putLast(tenant, tasks);
    return () -> {
      try {
        task.run();
      } finally {
        finishTask(tenant, tasks);
        startNextTask();
      }
    };
  }

  private synchronized void finishTask(String tenant, TenantTasks tasks) {
    tasks.runningCount--;
    runningCount--;
    tenants.putLast(tenant, tasks);
    removeIfIdle(tenant, tasks);
  }

  @GuardedBy("this")
  private void removeIfIdle(String tenant, TenantTasks tasks) {
    if (tasks.runningCount == 0 && tasks.waiting.isEmpty()) {
      tenants.remove(tenant);
    }
  }
}
