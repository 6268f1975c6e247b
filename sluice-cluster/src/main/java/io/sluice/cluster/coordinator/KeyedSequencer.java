package io.sluice.cluster.coordinator;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the asynchronous tasks of each key one at a time, in their order. Thread-safe. */
final class KeyedSequencer<K> {
  private final Executor executor;
  private final Map<K, CompletableFuture<?>> lastTasks = new ConcurrentHashMap<>();

  KeyedSequencer(Executor executor) {
    this.executor = executor;
  }

  /** Starts {@code task} on the executor once the earlier tasks of {@code key} have completed. */
  <T> CompletableFuture<T> submitTask(K key, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<@Nullable Void> start = new CompletableFuture<>();
    CompletableFuture<T> result = start.thenComposeAsync(_ -> task.get(), executor);
    CompletableFuture<?> previous = lastTasks.put(key, result);
    if (previous == null) {
      start.complete(null);
    } else {
      var _ = previous.whenComplete((_, _) -> start.complete(null));
    }
    return result.whenComplete((_, _) -> lastTasks.remove(key, result));
  }
}
