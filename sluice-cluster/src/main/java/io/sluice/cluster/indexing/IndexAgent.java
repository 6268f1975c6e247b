package io.sluice.cluster.indexing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.segmentstore.maintenance.IndexTask;
import io.sluice.storage.segmentstore.maintenance.TaskResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs the coordinators' tasks on a worker, in the order of their arrival. Thread-safe. */
public final class IndexAgent {
  /** A task that no call has asked for in this time is forgotten, and does not start. */
  private static final Duration TASK_TIMEOUT = Duration.ofSeconds(30);

  private record TaskKey(NodeAddress coordinator, long taskId) {}

  private record QueuedTask(TaskKey key, IndexTask task, CompletableFuture<TaskResult> result) {}

  private final NodeRuntime runtime;
  private final Function<IndexTask, TaskResult> runner;
  private final List<Executor> slots;
  private final int largeSlotCount;
  private final Cache<TaskKey, CompletableFuture<TaskResult>> results;

  @GuardedBy("this")
  private final Deque<QueuedTask> queue = new ArrayDeque<>();

  @GuardedBy("this")
  private final boolean[] isSlotBusy;

  /**
   * @param runner blocks, and reports any failure in its result
   * @param largeSlots each runs one task at a time. A task takes the first that is free
   * @param smallSlots the same for {@linkplain IndexTask#isSmall small} tasks
   */
  public IndexAgent(
      NodeRuntime runtime,
      Function<IndexTask, TaskResult> runner,
      List<Executor> largeSlots,
      List<Executor> smallSlots) {
    this.runtime = runtime;
    this.runner = runner;
    this.slots = Stream.concat(largeSlots.stream(), smallSlots.stream()).toList();
    this.largeSlotCount = largeSlots.size();
    this.isSlotBusy = new boolean[slots.size()];
    this.results =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(runtime.clock()::getNanos)
            .expireAfterAccess(TASK_TIMEOUT)
            .build();
  }

  public void registerProcedures(RemoteCalls calls) {
    calls.registerProcedure(TaskCall.PROCEDURE, runtime.maintenanceExecutor(), this::handleCall);
  }

  private CompletableFuture<Optional<TaskResult>> handleCall(NodeAddress sender, TaskCall call) {
    TaskKey key = new TaskKey(sender, call.taskId());
    CompletableFuture<TaskResult> result = results.getIfPresent(key);
    if (result == null) {
      result = new CompletableFuture<>();
      results.put(key, result);
      synchronized (this) {
        queue.add(new QueuedTask(key, call.task(), result));
      }
      startTasks();
    }
    CompletableFuture<Optional<TaskResult>> reply = result.thenApply(Optional::of);
    Timer.Timeout timeout =
        runtime
            .eventLoop()
            .scheduleAction(TaskCall.MAX_WAIT.toNanos(), () -> reply.complete(Optional.empty()));
    reply.thenRun(timeout::cancel);
    return reply;
  }

  private synchronized void startTasks() {
    queue.removeIf(queued -> results.policy().getIfPresentQuietly(queued.key()) != queued.result());
    for (int index = 0; index < isSlotBusy.length && !queue.isEmpty(); index++) {
      boolean isSmall = index >= largeSlotCount;
      if (!isSlotBusy[index]
          && queue.stream()
                  .filter(each -> each.task().isSmall() == isSmall)
                  .findFirst()
                  .orElse(null)
              instanceof QueuedTask queued) {
        queue.removeIf(each -> each == queued);
        isSlotBusy[index] = true;
        int slotIndex = index;
        slots.get(index).execute(() -> runTask(queued, slotIndex));
      }
    }
  }

  private void runTask(QueuedTask queued, int slotIndex) {
    TaskResult result = runner.apply(queued.task());
    synchronized (this) {
      isSlotBusy[slotIndex] = false;
    }
    queued.result().complete(result);
    startTasks();
  }
}
