package io.sluice.server.config;

import static io.sluice.server.node.TestServer.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileReloaderTest {
  @Test
  void keepsPollingAfterAnyFailure() throws Exception {
    AtomicInteger versionCount = new AtomicInteger();
    AtomicInteger loadCount = new AtomicInteger();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      FileReloader.loadAndWatch(
          "file",
          () -> {
            if (versionCount.incrementAndGet() == 3) {
              throw new IllegalArgumentException("malformed listing");
            }
            return "";
          },
          executor,
          () -> {
            if (loadCount.incrementAndGet() == 2) {
              throw new StackOverflowError();
            }
          });
      waitUntil(() -> loadCount.get() >= 3);
    }
  }

  @Test
  void reloadsAfterLinkWasSwappedAwayAndBack(@TempDir Path directory) throws Exception {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("link"), Files.writeString(directory.resolve("a"), "a"));
    Path other = Files.writeString(directory.resolve("b"), "b");
    AtomicInteger loadCount = new AtomicInteger();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      FileReloader.loadAndWatch(
          link,
          executor,
          () -> {
            if (loadCount.incrementAndGet() == 1) {
              try {
                // The new link is created first, so that it cannot reuse the inode.
                Path back = Files.createSymbolicLink(directory.resolve("back"), link.toRealPath());
                Files.move(
                    Files.createSymbolicLink(directory.resolve("away"), other),
                    link,
                    StandardCopyOption.ATOMIC_MOVE);
                Files.move(back, link, StandardCopyOption.ATOMIC_MOVE);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }
          });
      waitUntil(() -> loadCount.get() >= 2);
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
