package io.sluice.server.node;

import io.sluice.server.config.Volumes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Tells a local {@code --data} with tables from a mount point without its volume. */
final class DataVolumeCheck {
  private DataVolumeCheck() {}

  /** Reports whether {@code directory} has a table: now, and each second on {@code executor}. */
  static void startChecking(
      Path directory, ScheduledExecutorService executor, Consumer<Boolean> receiver) {
    Runnable check = () -> receiver.accept(hasTable(directory));
    check.run();
    var _ = executor.scheduleWithFixedDelay(check, 1, 1, TimeUnit.SECONDS);
  }

  private static boolean hasTable(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> !Volumes.isSystemEntry(entry.getFileName().toString()))
          .anyMatch(Files::isDirectory);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
