package io.sluice.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryGrantTest {
  private static final long MEBIBYTE = 1 << 20;

  private final MemoryPool pool = new MemoryPool(100 * MEBIBYTE);

  @Test
  void requestWaitsUntilMemoryIsReleased() {
    MemoryGrant first = requestGrant(60).resultNow();
    CompletableFuture<MemoryGrant> second = requestGrant(60);
    assertThat(second).isNotDone();
    assertThat(pool.createQueryMemory().tryGrant(MEBIBYTE)).isNull();

    first.close();
    second.resultNow().close();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void cancelledRequestLetsTheNextOnePass() {
    assertThat(requestGrant(60)).isCompleted();
    CompletableFuture<MemoryGrant> large = requestGrant(60);
    CompletableFuture<MemoryGrant> small = requestGrant(10);
    assertThat(small).isNotDone();

    large.cancel(false);
    assertThat(small).isCompleted();
  }

  @Test
  void requestAboveTheCapacityFails() {
    assertThat(requestGrant(101).exceptionNow()).hasMessageContaining("memory_limit_bytes");
  }

  @Test
  void transferredBytesOutliveTheGrant() {
    CacheMemory cache = pool.registerCache((_, _) -> 0);
    try (MemoryGrant grant = requestGrant(10).resultNow()) {
      grant.reserve(12 * MEBIBYTE);
      grant.transferToCache(cache, 3 * MEBIBYTE);
    }

    assertThat(pool.getQueryBytes()).isZero();
    assertThat(pool.getUsedBytes()).isEqualTo(3 * MEBIBYTE).isEqualTo(cache.getReservedBytes());
  }

  private CompletableFuture<MemoryGrant> requestGrant(long mebibyteCount) {
    return pool.createQueryMemory().requestGrant(mebibyteCount * MEBIBYTE);
  }
}
