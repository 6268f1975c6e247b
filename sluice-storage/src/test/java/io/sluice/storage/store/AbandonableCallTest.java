package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AbandonableCallTest {
  private static final StoredObject STALLED_FILE = new StoredObject("/stalled", 1, "version");

  private final ReadCancellation cancellation = new ReadCancellation();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesBlockedCallAndDiscardsItsLateResult(boolean isLoad) {
    CompletableFuture<String> reply = new CompletableFuture<>();
    CompletableFuture<String> discarded = new CompletableFuture<>();
    Runnable reader =
        () ->
            AbandonableCall.runCall(
                STALLED_FILE,
                () -> {
                  cancellation.cancelReads();
                  return reply.join();
                },
                discarded::complete);
    assertThatThrownBy(
            () -> {
              if (isLoad) {
                cancellation.runLoads(Duration.ZERO, reader);
              } else {
                cancellation.runReads(reader);
              }
            })
        .hasMessageContaining("the read of \"/stalled\" was canceled");
    reply.complete("descriptor");
    assertThat(discarded.join()).isEqualTo("descriptor");
  }

  @Test
  void startsNoFurtherCallOnFileUntilTimedOutCallReturns() {
    CompletableFuture<String> reply = new CompletableFuture<>();
    CompletableFuture<String> discarded = new CompletableFuture<>();
    assertThatThrownBy(() -> runTimedCall(Duration.ZERO, reply::join, discarded))
        .hasMessageContaining("has not answered");
    assertThatThrownBy(() -> runTimedCall(Duration.ofMinutes(1), () -> "second", discarded))
        .hasMessageContaining("has not answered");
    reply.complete("first");
    assertThat(discarded.join()).isEqualTo("first");
    assertThat(runTimedCall(Duration.ofMinutes(1), () -> "third", discarded)).isEqualTo("third");
  }

  private String runTimedCall(
      Duration timeout, Supplier<String> call, CompletableFuture<String> discarded) {
    AtomicReference<String> result = new AtomicReference<>("");
    cancellation.runReads(() ->
        result.set(
            CallTimeout.runWithTimeout(
                timeout, () -> AbandonableCall.runCall(STALLED_FILE, call, discarded::complete))));
    return requireNonNull(result.get());
  }

  @Test
  void readsNetworkFileThroughBuffersOfItsCalls(@TempDir Path directory) throws Exception {
    byte[] content = new byte[700_000];
    new Random(1).nextBytes(content);
    Path file = Files.write(directory.resolve("file"), content);
    StoredObject object = new StoredObject(file.toString(), content.length, "version");
    byte[] target = new byte[600_010];
    cancellation.runReads(() -> {
      try (LocalObject input =
          new LocalObject(
              object, new LongAdder(), new StallMonitor(StallMonitor.TICK_INTERVAL), true)) {
        input.readFully(33, target, 10, 600_000);
      }
    });
    assertThat(Arrays.copyOfRange(target, 10, target.length))
        .isEqualTo(Arrays.copyOfRange(content, 33, 600_033));
  }
}
