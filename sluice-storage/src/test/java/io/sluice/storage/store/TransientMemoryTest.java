package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransientMemoryTest {
  private final MemoryPool pool = new MemoryPool(64 << 20);
  private final TransientMemory memory = new TransientMemory(pool, null);
  private final CompletableFuture<String> stalledReply = new CompletableFuture<>();

  @Test
  void runsLargeStepBesideOneThatWaitsForS3() throws Exception {
    CompletableFuture<String> stalled = startStalledStep(3 << 20);
    try {
      assertThat(startHealthyStep(3 << 20).get(30, TimeUnit.SECONDS)).isEqualTo("footer");
      assertThat(pool.getUsedBytes()).isEqualTo(3 << 20);
    } finally {
      stalledReply.complete("");
    }
    stalled.join();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void waitsForSlowStepWhoseMemoryItNeeds() throws Exception {
    long byteCount = new PinnedMemory(pool).getLimitBytes() * 2 / 3;
    var _ = startStalledStep(byteCount);
    CompletableFuture<String> healthy = startHealthyStep(byteCount);
    while (pool.getUsedBytes() < byteCount) {
      Thread.sleep(10);
    }
    Thread.sleep(100);
    stalledReply.complete("");

    assertThat(healthy.get(30, TimeUnit.SECONDS)).isEqualTo("footer");
  }

  private CompletableFuture<String> startStalledStep(long byteCount) {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(
            () ->
                memory.runStep(
                    byteCount,
                    "s3://bucket/stalled",
                    () -> {
                      started.complete(true);
                      return stalledReply.join();
                    }),
            Thread::startVirtualThread);
    started.join();
    return result;
  }

  private CompletableFuture<String> startHealthyStep(long byteCount) {
    return CompletableFuture.supplyAsync(
        () -> memory.runStep(byteCount, "s3://bucket/healthy", () -> "footer"),
        Thread::startVirtualThread);
  }
}
