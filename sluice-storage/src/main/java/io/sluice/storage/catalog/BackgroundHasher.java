package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a table's known files once a worker with its own copy has joined. That can take hours, so
 * a refresh only takes the hashes that the store has cached by then. Not thread-safe.
 */
final class BackgroundHasher {
  /** Fewer than the store's cache of hashes holds. */
  private static final int MAX_BATCH_SIZE = 10_000;

  /** A refresh waits this long, which suffices for a small table. */
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(1);

  private final ObjectStore store;
  private final Set<StoredObject> hashedObjects = ConcurrentHashMap.newKeySet();
  private @Nullable Thread thread;

  BackgroundHasher(ObjectStore store) {
    this.store = store;
  }

  /** Starts on a batch of the {@code listedObjects} unless one is running, and waits briefly. */
  void hashObjects(Stream<StoredObject> listedObjects) {
    if (thread == null || !thread.isAlive()) {
      List<StoredObject> batch = listedObjects.limit(MAX_BATCH_SIZE).toList();
      hashedObjects.retainAll(Set.copyOf(batch));
      if (batch.isEmpty()) {
        return;
      }
      // Hashing never yields the carrier of a virtual thread, which other refreshes need.
      thread =
          Thread.ofPlatform()
              .daemon()
              .name("sluice-hasher")
              .start(() -> batch.forEach(this::hashObject));
    }
    try {
      thread.join(BATCH_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether {@link ObjectStore#identifyContent} of {@code listed} is quick now. */
  boolean isHashed(StoredObject listed) {
    return hashedObjects.contains(listed);
  }

  private void hashObject(StoredObject listed) {
    try {
      var _ = store.identifyContent(listed, null);
    } catch (QueryException _) {
      // The refresh repeats the call, and handles its failure.
    }
    hashedObjects.add(listed);
  }
}
