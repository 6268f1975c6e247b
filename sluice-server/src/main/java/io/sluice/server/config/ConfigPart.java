package io.sluice.server.config;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sluice.cluster.api.ConfigStatus;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The views, the users or the tenant limits of a node. Each part changes on its own, so that an
 * invalid view never delays the removal of a user.
 */
public final class ConfigPart {
  private final String name;
  private final ConfigSource source;
  private volatile ConfigStatus status;

  ConfigPart(String name, ConfigSource source) {
    this.name = name;
    this.source = source;
    this.status = new ConfigStatus(name, source.getLocation(), null, null, null);
  }

  public String getLocation() {
    return source.getLocation();
  }

  /** Returns the current content of each file by its location. */
  public SortedMap<String, String> readFiles() {
    return source.readFiles();
  }

  /**
   * Returns the files to start with: the current ones, or the earlier ones if {@code refusalPath}
   * records that the current ones were refused.
   */
  public SortedMap<String, String> readInitialFiles(Path refusalPath) {
    SortedMap<String, String> files = readFiles();
    RefusalTracker.Refusal refusal = RefusalTracker.findRefusal(refusalPath, files);
    return refusal == null ? files : refusal.acceptedFiles();
  }

  /**
   * Passes the files to {@code applyAction} now, and on {@code executor} after each change. The
   * action must change nothing if it throws. Only its first failure reaches the caller.
   */
  public FileReloader loadAndWatch(
      ScheduledExecutorService executor, Consumer<SortedMap<String, String>> applyAction) {
    return FileReloader.loadAndWatch(
        getLocation(), source::readVersion, executor, () -> loadFiles(applyAction));
  }

  /**
   * The same, for an action that validates a change against the files in force. A change that it
   * has refused stays refused after a restart, through a record in {@code refusalPath}. The action
   * is also told whether it has refused the same files before.
   */
  public void loadAndWatch(
      ScheduledExecutorService executor,
      Path refusalPath,
      BiConsumer<SortedMap<String, String>, Boolean> applyAction) {
    RefusalTracker tracker = new RefusalTracker(refusalPath, applyAction);
    if (tracker.restoreFiles(readFiles()) instanceof SortedMap<String, String> files) {
      status = new ConfigStatus(name, getLocation(), computeVersion(files), Instant.now(), null);
      FileReloader.reloadAndWatch(
          getLocation(), source::readVersion, executor, () -> loadFiles(tracker::applyFiles));
    } else {
      loadAndWatch(executor, tracker::applyFiles);
    }
  }

  ConfigStatus getStatus() {
    return status;
  }

  private void loadFiles(Consumer<SortedMap<String, String>> applyAction) {
    ConfigStatus previous = status;
    try {
      SortedMap<String, String> files = readFiles();
      String version = computeVersion(files);
      if (version.equals(previous.version())) {
        status = previous.withError(null);
      } else {
        applyAction.accept(files);
        status = new ConfigStatus(name, getLocation(), version, Instant.now(), null);
      }
    } catch (RuntimeException | Error e) {
      status = previous.withError(ConfigurationException.describeFailure(e));
      throw e;
    }
  }

  /** Returns a hash that is the same on all nodes with these files, wherever they are mounted. */
  private String computeVersion(SortedMap<String, String> files) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    files.forEach((location, content) ->
        hash.putString(location.substring(location.lastIndexOf('/') + 1)).putString(content));
    return HexFormat.of().toHexDigits(hash.getAsLong());
  }
}
