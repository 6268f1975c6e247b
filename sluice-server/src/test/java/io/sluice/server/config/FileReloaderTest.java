package io.sluice.server.config;

import static io.sluice.server.node.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileReloaderTest {
  @Test
  void pollsOnDemandAfterAPauseAndOutlastsABlockedPoll(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("file");
    AtomicInteger loadCount = new AtomicInteger();
    AtomicInteger demandCount = new AtomicInteger();
    // It runs no periodic task. The first poll on demand ends, and the second never does.
    try (ScheduledExecutorService executor =
        new ScheduledThreadPoolExecutor(0) {
          @Override
          public void execute(Runnable task) {
            if (demandCount.incrementAndGet() == 1) {
              task.run();
            }
          }
        }) {
      FileReloader reloader = FileReloader.loadAndWatch(file, executor, loadCount::incrementAndGet);
      executor.shutdown();
      Thread.sleep(1100);
      Files.createFile(file);
      reloader.awaitOverduePoll();
      assertThat(loadCount).hasValue(2);
      Thread.sleep(1100);
      reloader.awaitOverduePoll();
      reloader.awaitOverduePoll();
      assertThat(demandCount).hasValue(2);
    }
  }

  @Test
  void retriesFailedLoadOfUnchangedFile(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("file");
    AtomicInteger loadCount = new AtomicInteger();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      FileReloader.loadAndWatch(
          file,
          executor,
          () -> {
            if (loadCount.incrementAndGet() == 2) {
              throw new ConfigurationException("too many open files");
            }
          });
      Files.createFile(file);
      waitUntil(() -> loadCount.get() >= 3);
    }
  }

  @Test
  void reloadsFileOfEqualSizeAndModificationTime(@TempDir Path directory) throws Exception {
    FileTime time = FileTime.fromMillis(0);
    Path file = Files.setLastModifiedTime(Files.writeString(directory.resolve("file"), "1"), time);
    Object changeTime = Files.getAttribute(file, "unix:ctime");
    AtomicInteger loadCount = new AtomicInteger();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      FileReloader.loadAndWatch(file, executor, loadCount::incrementAndGet);
      while (changeTime.equals(Files.getAttribute(file, "unix:ctime"))) {
        Files.setLastModifiedTime(Files.writeString(file, "2"), time);
      }
      waitUntil(() -> loadCount.get() >= 2);
    }
  }
}
