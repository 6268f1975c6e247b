package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallMonitorTest extends CatalogFixture {
  private static final long LARGE_STEP_BYTES = 6 << 20;

  private final StallMonitor stalls = new StallMonitor(Duration.ofMillis(5));

  @Test
  void releasesTransientMemoryOfStalledStep() throws Exception {
    TransientMemory memory = new TransientMemory(worker.getPool(), stalls);
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<String> stalledRead = new CompletableFuture<>();
    Thread.startVirtualThread(() ->
        memory.runStep(
            LARGE_STEP_BYTES,
            "/stalled",
            () -> {
              started.complete(true);
              return stalls.runOperation("/stalled", stalledRead::join);
            }));
    try {
      started.join();
      assertThat(
              CompletableFuture.supplyAsync(
                      () -> memory.runStep(LARGE_STEP_BYTES, "/healthy", () -> "footer"))
                  .get(30, TimeUnit.SECONDS))
          .isEqualTo("footer");
    } finally {
      stalledRead.complete("");
    }
  }

  @Test
  void reportsProgressOnlyToReadsThatMadeIt() {
    ReadProgress reads = new ReadProgress();
    stalls.runOperation("/other", () -> 0);
    assertThat(reads.pollProgress()).isFalse();
    reads.runReads(() -> stalls.runOperation("/own", () -> 0));
    assertThat(reads.pollProgress()).isTrue();
    assertThat(reads.pollProgress()).isFalse();
  }
}
