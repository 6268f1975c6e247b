package io.sluice.server.config;

import io.sluice.storage.Storage;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The directory or S3 prefix of {@code --shared-config}. Each part examines only its own files, so
 * no other entry can keep it from changing. Thread-safe.
 */
final class SharedLocation implements AutoCloseable {
  static final String OPTION_NAME = "--shared-config";

  private final String location;
  private final RoutingObjectStore store;
  private final Duration remoteListingInterval;

  SharedLocation(String location, S3Config s3, Duration remoteListingInterval) {
    this.location = Storage.normalizeLocation(location);
    this.store = new RoutingObjectStore(this.location, s3);
    this.remoteListingInterval = remoteListingInterval;
  }

  /** Returns the optional file {@code name}. */
  ConfigSource selectFile(String name) {
    String file = location + "/" + name;
    return new OptionalSource(
        file,
        isRemote()
            ? new S3Source(store, file, name, remoteListingInterval)
            : new LocalSource(OPTION_NAME, Path.of(file), null));
  }

  /** Returns the files of the optional subdirectory {@code name} that match {@code glob}. */
  ConfigSource selectFiles(String name, String glob) {
    String directory = location + "/" + name;
    return new OptionalSource(
        directory,
        isRemote()
            ? new S3Source(store, directory + "/", glob, remoteListingInterval)
            : new LocalSource(OPTION_NAME, Path.of(directory), glob));
  }

  @Override
  public void close() {
    store.close();
  }

  private boolean isRemote() {
    return store.isRemote(location);
  }

  /**
   * Returns the names in the location, and throws if it is empty: an unmounted or new volume, or a
   * wrong prefix, must not remove the views and limits.
   */
  private List<String> requireNames() {
    String reason;
    try {
      List<String> names = listNames();
      if (!names.stream().allMatch(Volumes::isSystemEntry)) {
        return names;
      }
      reason = "the location has no file";
    } catch (IOException | RuntimeException e) {
      reason = e.toString();
    }
    throw new ConfigurationException(
        "cannot read %s=%s: %s".formatted(OPTION_NAME, location, reason));
  }

  private List<String> listNames() throws IOException {
    if (isRemote()) {
      return Stream.concat(
              store.listDirectories(location).stream(),
              store.listS3Siblings(location + "/").stream().map(S3Source::getFileName))
          .toList();
    }
    try (Stream<Path> entries = Files.list(Path.of(location))) {
      return entries.map(path -> path.getFileName().toString()).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Has no files if its {@code path} is absent from a location that is not empty. */
  private final class OptionalSource implements ConfigSource {
    private final String path;
    private final ConfigSource source;

    OptionalSource(String path, ConfigSource source) {
      this.path = path;
      this.source = source;
    }

    @Override
    public String getLocation() {
      return path;
    }

    @Override
    public String readVersion() {
      return source.readVersion();
    }

    @Override
    public SortedMap<String, String> readFiles() {
      if (source instanceof S3Source objects) {
        SortedMap<String, String> files = objects.readFiles();
        if (!files.isEmpty()) {
          return files;
        }
        // The listing may date from a time at which the whole location was empty.
        requireNames();
        objects.expireListing();
        return objects.readFiles();
      }
      // One listing shows both that the entry is absent and that the location is not empty.
      Path entry = Path.of(path);
      return Files.notExists(entry, LinkOption.NOFOLLOW_LINKS)
              && !requireNames().contains(entry.getFileName().toString())
          ? new TreeMap<>()
          : source.readFiles();
    }
  }
}
