package io.sluice.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PauseMonitorTest {
  @Test
  void outlastsAReloadThatNeverEnds() throws Exception {
    AtomicLong nanos = new AtomicLong();
    try (PauseMonitor monitor = new PauseMonitor(() -> {}, _ -> {}, nanos::get)) {
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(2));

      CompletableFuture<Integer> result =
          monitor.runAfterReload(() -> CompletableFuture.completedFuture(1));

      assertThat(result.get(1, TimeUnit.MINUTES)).isEqualTo(1);
    }
  }

  @Test
  void submitsNoFurtherReloadWhileOneIsBlocked() {
    AtomicLong nanos = new AtomicLong();
    Queue<Runnable> reloads = new ConcurrentLinkedQueue<>();
    try (PauseMonitor monitor = new PauseMonitor(() -> {}, reloads::add, nanos::get)) {
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
      CompletableFuture<?> reload = monitor.getReload();

      for (int index = 0; index < 5; index++) {
        nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(100));
        assertThat(monitor.getReload()).isSameAs(reload);
      }
      assertThat(reloads).hasSize(1);
    }
  }

  @Test
  void waitsForReloadThatBeginsAfterLatestPause() {
    AtomicLong nanos = new AtomicLong();
    Queue<Runnable> reloads = new ConcurrentLinkedQueue<>();
    try (PauseMonitor monitor = new PauseMonitor(() -> {}, reloads::add, nanos::get)) {
      assertThat(monitor.getReload()).isDone();

      nanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
      CompletableFuture<Integer> result =
          monitor.runAfterReload(() -> CompletableFuture.completedFuture(1));
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
      reloads.remove().run();
      assertThat(result).isNotDone();

      reloads.remove().run();
      assertThat(result).isCompletedWithValue(1);
      assertThat(reloads).isEmpty();
    }
  }
}
