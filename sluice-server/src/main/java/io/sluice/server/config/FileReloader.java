package io.sluice.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a configuration file again whenever it changes. A version that is invalid or cannot be read
 * is logged once, and tried again until it loads.
 */
public final class FileReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileReloader.class);

  private static final long POLL_INTERVAL_MILLIS = 500;

  private static final long MAX_POLL_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long OVERDUE_POLL_TIMEOUT_MILLIS = 250;

  private final String description;
  private final Supplier<String> versionReader;
  private final Executor executor;
  private final Runnable loadAction;

  /** Null after a failure, so that a return to the loaded version is noticed too. */
  private @Nullable String loadedVersion;

  private @Nullable String failedVersion;

  /** The start of the latest poll that has ended. */
  private volatile long polledNanos = System.nanoTime();

  private final AtomicReference<@Nullable CompletableFuture<Boolean>> overduePoll =
      new AtomicReference<>();

  private FileReloader(
      String description, Supplier<String> versionReader, Executor executor, Runnable loadAction) {
    this.executor = executor;
    this.description = description;
    this.versionReader = versionReader;
    this.loadAction = loadAction;
    this.loadedVersion = versionReader.get();
  }

  /**
   * Runs {@code loadAction} now, and on {@code executor} within a second of each change. Only the
   * first run's {@link ConfigurationException} reaches the caller.
   */
  public static FileReloader loadAndWatch(
      Path file, ScheduledExecutorService executor, Runnable loadAction) {
    return loadAndWatch(List.of(file), executor, loadAction);
  }

  /** The same, for a change of any of {@code files}. */
  public static FileReloader loadAndWatch(
      List<Path> files, ScheduledExecutorService executor, Runnable loadAction) {
    return loadAndWatch(
        files.stream().map(Path::toString).collect(Collectors.joining(", ")),
        () -> readFileVersions(files),
        executor,
        loadAction);
  }

  /** The same, for a change of the result of {@code versionReader}. */
  static FileReloader loadAndWatch(
      String description,
      Supplier<String> versionReader,
      ScheduledExecutorService executor,
      Runnable loadAction) {
    FileReloader reloader = new FileReloader(description, versionReader, executor, loadAction);
    loadAction.run();
    executor.scheduleWithFixedDelay(
        reloader::pollFile, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return reloader;
  }

  /**
   * Waits for a poll if none has begun for a second, as after a pause of the process. If the file
   * system does not answer, only the first callers wait, and briefly. Any thread may call this.
   */
  public void awaitOverduePoll() {
    if (System.nanoTime() - polledNanos <= MAX_POLL_AGE_NANOS) {
      return;
    }
    CompletableFuture<Boolean> newPoll = new CompletableFuture<>();
    CompletableFuture<Boolean> poll = overduePoll.compareAndExchange(null, newPoll);
    if (poll == null) {
      poll = newPoll.completeOnTimeout(false, OVERDUE_POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      executor.execute(() -> {
        pollFile();
        newPoll.complete(true);
        overduePoll.set(null);
      });
    }
    poll.join();
  }

  private void pollFile() {
    long startNanos = System.nanoTime();
    reloadIfChanged();
    polledNanos = startNanos;
  }

  private void reloadIfChanged() {
    String version = versionReader.get();
    if (version.equals(loadedVersion)) {
      return;
    }
    try {
      loadAction.run();
      loadedVersion = version;
      failedVersion = null;
      LOGGER.atInfo().addKeyValue("file", description).log("reloaded file");
    } catch (RuntimeException e) {
      loadedVersion = null;
      if (version.equals(failedVersion)) {
        return;
      }
      failedVersion = version;
      LOGGER
          .atError()
          .addKeyValue("file", description)
          .addKeyValue("reason", e.getMessage())
          .log("keeping the previous version of the file");
    }
  }

  static String readFileVersions(List<Path> files) {
    return files.stream()
        .map(file -> file + readFileVersion(file))
        .collect(Collectors.joining(","));
  }

  private static String readFileVersion(Path file) {
    try {
      // The change time also reveals a copy that preserves the modification time.
      return Files.readAttributes(file, "unix:fileKey,lastModifiedTime,ctime,size").toString();
    } catch (IOException _) {
      return "";
    }
  }
}
