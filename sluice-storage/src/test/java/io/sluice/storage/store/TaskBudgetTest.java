package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskBudgetTest {
  private static final long MEGABYTE = 1 << 20;

  private final MemoryPool pool = new MemoryPool(100 * MEGABYTE);

  @Test
  void keepsWhatOthersReleaseUntilItHasEnough() throws InterruptedException {
    CacheMemory other = pool.registerCache((_, _) -> 0);
    assertThat(other.tryReserve(90 * MEGABYTE)).isTrue();
    try (TaskBudget budget = new TaskBudget(pool, Duration.ofMinutes(1))) {
      CompletableFuture<Void> reservation =
          CompletableFuture.runAsync(() -> budget.reserve(30 * MEGABYTE));
      while (pool.getUsedBytes() < 100 * MEGABYTE) {
        Thread.sleep(1);
      }
      assertThat(reservation).isNotDone();
      other.release(20 * MEGABYTE);
      reservation.join();
    }
    assertThat(pool.getUsedBytes()).isEqualTo(70 * MEGABYTE);
  }

  @Test
  void refusesAtOnceWhatNoWaitCanSupply() {
    try (TaskBudget budget = new TaskBudget(pool, Duration.ofHours(1))) {
      assertThatThrownBy(() -> budget.reserve(60 * MEGABYTE)).hasMessageContaining("limit_bytes");
    }
  }
}
