package io.sluice.server.config;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.Storage;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import io.sluice.storage.store.StoredObject;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The directory or S3 prefix of {@code --shared-config}. Thread-safe. */
final class SharedLocation implements AutoCloseable {
  private static final int MAX_FILE_BYTES = 16 << 20;

  private final String location;
  private final RoutingObjectStore store;
  private final long listingIntervalNanos;

  /** Spares the requests for unchanged files. */
  @GuardedBy("this")
  private final Map<StoredObject, String> contents = new HashMap<>();

  @GuardedBy("this")
  private List<StoredObject> objects = List.of();

  @GuardedBy("this")
  private @Nullable String listingError;

  @GuardedBy("this")
  private long nextListingNanos = System.nanoTime();

  SharedLocation(String location, S3Config s3, Duration remoteListingInterval) {
    this.location = Storage.normalizeLocation(location);
    this.store = new RoutingObjectStore(this.location, s3);
    this.listingIntervalNanos = store.isRemote(this.location) ? remoteListingInterval.toNanos() : 0;
  }

  /** Returns the files below {@code relativePath} whose remaining path matches {@code regex}. */
  ConfigSource selectFiles(String relativePath, String regex) {
    String root = location + "/" + relativePath;
    Predicate<String> isSelected = Pattern.compile(Pattern.quote(root) + regex).asMatchPredicate();
    return new ConfigSource() {
      @Override
      public String getLocation() {
        return root;
      }

      @Override
      public String readVersion() {
        try {
          return listObjects(isSelected).toString();
        } catch (ConfigurationException e) {
          return e.toString();
        }
      }

      @Override
      public SortedMap<String, String> readFiles() {
        SortedMap<String, String> files = new TreeMap<>();
        listObjects(isSelected).forEach(object -> files.put(object.location(), readText(object)));
        return files;
      }
    };
  }

  @Override
  public void close() {
    store.close();
  }

  private synchronized List<StoredObject> listObjects(Predicate<String> isSelected) {
    if (System.nanoTime() - nextListingNanos >= 0) {
      refreshListing();
      nextListingNanos = System.nanoTime() + listingIntervalNanos;
    }
    if (listingError != null) {
      throw createError(listingError);
    }
    return objects.stream()
        .filter(object -> isSelected.test(object.location()))
        .sorted(Comparator.comparing(StoredObject::location))
        .toList();
  }

  @GuardedBy("this")
  private void refreshListing() {
    try {
      objects = store.listObjects(location);
      // An unmounted volume or a wrong prefix must not remove the views and limits.
      listingError = objects.isEmpty() ? "the location has no file" : null;
      contents.keySet().retainAll(Set.copyOf(objects));
    } catch (QueryException e) {
      listingError = String.valueOf(e.getMessage());
    }
  }

  private synchronized String readText(StoredObject object) {
    return contents.computeIfAbsent(object, this::fetchText);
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
    } catch (QueryException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  private ConfigurationException createError(String reason) {
    return new ConfigurationException(
        "cannot read --shared-config=%s: %s".formatted(location, reason));
  }
}
