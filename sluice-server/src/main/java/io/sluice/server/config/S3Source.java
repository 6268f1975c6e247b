package io.sluice.server.config;

import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.StoredObject;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one S3 directory that have a prefix and match a glob. Not thread-safe: after its
 * first load, only its part's reload thread uses it.
 */
final class S3Source implements ConfigSource {
  private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(5);

  private final RoutingObjectStore store;
  private final String prefix;
  private final PathMatcher nameMatcher;
  private final Duration listingInterval;

  /** Spares the requests for unchanged files. */
  private final Map<StoredObject, String> contents = new HashMap<>();

  private List<StoredObject> objects = List.of();

  private @Nullable String listingError;

  private long nextListingNanos = System.nanoTime();

  S3Source(RoutingObjectStore store, String prefix, String glob, Duration listingInterval) {
    this.store = store;
    this.prefix = prefix;
    this.nameMatcher = FileSystems.getDefault().getPathMatcher("glob:" + glob);
    this.listingInterval = listingInterval;
  }

  static String getFileName(StoredObject object) {
    return object.location().substring(object.location().lastIndexOf('/') + 1);
  }

  @Override
  public String getLocation() {
    return prefix;
  }

  @Override
  public String readVersion() {
    refreshListing();
    return listingError != null ? listingError : objects.toString();
  }

  @Override
  public SortedMap<String, String> readFiles() {
    refreshListing();
    if (listingError != null) {
      throw createError(listingError);
    }
    SortedMap<String, String> files = new TreeMap<>();
    for (StoredObject object : objects) {
      files.put(object.location(), contents.computeIfAbsent(object, this::fetchText));
    }
    return files;
  }

  private void refreshListing() {
    if (System.nanoTime() - nextListingNanos < 0) {
      return;
    }
    // A listing that a pause of the process has interrupted is as old as its start.
    nextListingNanos = System.nanoTime() + listingInterval.toNanos();
    try {
      objects =
          store.listS3Siblings(prefix).stream()
              .filter(object -> nameMatcher.matches(Path.of(getFileName(object))))
              .toList();
      listingError = null;
      contents.keySet().retainAll(Set.copyOf(objects));
    } catch (RuntimeException e) {
      listingError = ConfigurationException.describeFailure(e);
      // Users expire during a failure, which therefore must not last for a long interval.
      if (listingInterval.compareTo(MAX_RETRY_INTERVAL) > 0) {
        nextListingNanos = System.nanoTime() + MAX_RETRY_INTERVAL.toNanos();
      }
    }
  }

  /** Makes the next call list the objects again. */
  void expireListing() {
    nextListingNanos = System.nanoTime();
  }

  private String fetchText(StoredObject object) {
    if (object.size() > MAX_FILE_BYTES) {
      throw createError(
          "%s has byte_count=%d, above the limit of %d"
              .formatted(object.location(), object.size(), MAX_FILE_BYTES));
    }
    byte[] bytes = new byte[(int) object.size()];
    try (ReadableObject file = store.openObject(object)) {
      file.readFully(0, bytes, 0, bytes.length);
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw createError(object.location() + " is not UTF-8");
    } catch (RuntimeException e) {
      throw createError(ConfigurationException.describeFailure(e));
    }
  }

  private ConfigurationException createError(String reason) {
    return new ConfigurationException(
        "cannot read %s=%s: %s".formatted(SharedLocation.OPTION_NAME, prefix, reason));
  }
}
