package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import java.io.RandomAccessFile;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlatformCallTest {
  /** Opening a named pipe blocks, like a directory of a file server that is down. */
  @Test
  void readsStatusWhileMoreListingsThanCarriersAreBlocked(@TempDir Path directory)
      throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    LocalObjectStore store = new LocalObjectStore(new LocalVolume("local"));
    int listingCount = 3 * Runtime.getRuntime().availableProcessors();
    CountDownLatch started = new CountDownLatch(listingCount);
    List<Thread> listings =
        Stream.generate(() ->
                Thread.startVirtualThread(() -> {
                  started.countDown();
                  try {
                    var _ = store.listDirectories(pipe.toString());
                  } catch (QueryException _) {
                    // A pipe is no directory.
                  }
                }))
            .limit(listingCount)
            .toList();

    try {
      assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
      assertThat(
              CompletableFuture.supplyAsync(
                      () -> FileStatus.readStatus(directory), Thread::startVirtualThread)
                  .get(30, TimeUnit.SECONDS))
          .isNotNull();
      assertThat(listings).allMatch(Thread::isAlive);
    } finally {
      try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
        for (Thread listing : listings) {
          listing.join(Duration.ofSeconds(30));
        }
      }
    }
  }

  @Test
  void throwsTheExceptionOfTheCall(@TempDir Path directory) {
    Runnable check =
        () ->
            assertThatThrownBy(() -> new DirectoryReader(directory.resolve("missing")))
                .isInstanceOf(NoSuchFileException.class);
    CompletableFuture.runAsync(check, Thread::startVirtualThread).join();
  }
}
