package io.sluice.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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

  private final String description;
  private final Supplier<String> versionReader;

  private final Runnable loadAction;

  /** Null if it is not known, as after a failure, so that the next poll loads any version. */
  private @Nullable String loadedVersion;

  private @Nullable String failedVersion;

  /** The start of the last poll that found the loaded version to be current. */
  private volatile long confirmedNanos = System.nanoTime();

  private FileReloader(String description, Supplier<String> versionReader, Runnable loadAction) {

    this.description = description;
    this.versionReader = versionReader;
    this.loadAction = loadAction;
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
    FileReloader reloader = new FileReloader(description, versionReader, loadAction);
    reloader.loadVersion(versionReader.get());
    return reloader.startPolling(executor);
  }

  /** The same, but the first run is a reload too, and so does not throw. */
  static FileReloader reloadAndWatch(
      String description,
      Supplier<String> versionReader,
      ScheduledExecutorService executor,
      Runnable loadAction) {
    FileReloader reloader = new FileReloader(description, versionReader, loadAction);
    reloader.reloadIfChanged();
    return reloader.startPolling(executor);
  }

  private FileReloader startPolling(ScheduledExecutorService executor) {
    executor.scheduleWithFixedDelay(
        this::reloadIfChanged, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return this;
  }

  /** Polls once, and must run on the executor. Never throws, which would end the periodic polls. */
  public void reloadIfChanged() {
    long startNanos = System.nanoTime();
    String version = "";
    try {
      version = versionReader.get();
      if (!version.equals(loadedVersion)) {
        loadVersion(version);
        failedVersion = null;
        LOGGER.atInfo().addKeyValue("file", description).log("reloaded file");
      }
      confirmedNanos = startNanos;
    } catch (RuntimeException | Error e) {
      loadedVersion = null;
      if (version.equals(failedVersion)) {
        return;
      }
      failedVersion = version;
      LOGGER
          .atError()
          .addKeyValue("file", description)
          .addKeyValue("reason", ConfigurationException.describeFailure(e))
          .log("keeping the previous version of the file");
    }
  }

  /**
   * Returns the {@link System#nanoTime} at which the poll after the last successful one was due.
   */
  public long getNextPollNanos() {
    return confirmedNanos + TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS);
  }

  /** The action may have read another version, if one came and went while it ran. */
  private void loadVersion(String version) {
    loadAction.run();
    loadedVersion = version.equals(versionReader.get()) ? version : null;
  }

  /** Includes the links that lead to {@code files}, which reveal a swap that has been undone. */
  private static String readFileVersions(List<Path> files) {
    LinkResolver resolver = new LinkResolver();
    List<Path> targets = new ArrayList<>();
    try {
      for (Path file : files) {
        targets.add(resolver.resolvePath(file));
      }
    } catch (IOException e) {
      return e.toString();
    }
    return readEntryVersions(targets) + readEntryVersions(resolver.getLinks());
  }

  static String readEntryVersions(List<Path> entries) {
    return entries.stream()
        .map(entry -> entry + readEntryVersion(entry))
        .collect(Collectors.joining(","));
  }

  /** Returns the version of a file or of a symbolic link itself, or "" if there is none. */
  static String readEntryVersion(Path entry) {
    try {
      // The change time also reveals a copy that preserves the modification time.
      return Files.readAttributes(
              entry, "unix:fileKey,lastModifiedTime,ctime,size", LinkOption.NOFOLLOW_LINKS)
          .toString();
    } catch (IOException _) {
      return "";
    }
  }
}
