package io.sluice.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a configuration file again whenever it changes. An invalid version is logged and ignored.
 */
public final class FileReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileReloader.class);

  private final Path file;
  private final Runnable loadAction;
  private String loadedVersion;

  private FileReloader(Path file, Runnable loadAction) {
    this.file = file;
    this.loadAction = loadAction;
    this.loadedVersion = readVersion();
  }

  /**
   * Runs {@code loadAction} now, and on {@code executor} within a second of each change. Only the
   * first run's {@link ConfigurationException} reaches the caller.
   */
  public static void loadAndWatch(
      Path file, ScheduledExecutorService executor, Runnable loadAction) {
    FileReloader reloader = new FileReloader(file, loadAction);
    loadAction.run();
    executor.scheduleWithFixedDelay(reloader::reloadIfChanged, 1, 1, TimeUnit.SECONDS);
  }

  private void reloadIfChanged() {
    String version = readVersion();
    if (version.equals(loadedVersion)) {
      return;
    }
    loadedVersion = version;
    try {
      loadAction.run();
      LOGGER.atInfo().addKeyValue("file", file).log("reloaded file");
    } catch (ConfigurationException e) {
      LOGGER
          .atError()
          .addKeyValue("file", file)
          .addKeyValue("reason", e.getMessage())
          .log("keeping the previous version of the file");
    }
  }

  private String readVersion() {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
    } catch (IOException _) {
      return "";
    }
  }
}
