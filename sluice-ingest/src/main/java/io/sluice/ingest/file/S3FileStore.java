package io.sluice.ingest.file;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Objects in S3, or in a compatible server. */
final class S3FileStore implements FileStore {
  private static final String PROBE_NAME = ".sluice-conditional-write-probe";

  private final RoutingObjectStore objects;
  private final Set<String> probedBuckets = ConcurrentHashMap.newKeySet();

  S3FileStore(RoutingObjectStore objects) {
    this.objects = objects;
  }

  @Override
  public byte @Nullable [] readFile(String location) {
    return objects.getS3Store(location).readObject(location);
  }

  @Override
  public byte @Nullable [] readRange(String location, long position, int length) {
    byte[] content = new byte[length];
    StoredObject object = StoredObject.createImmutable(location, position + length);
    return findsObject(() ->
        objects.getS3Store(location).readRange(object, position, List.of(ByteBuffer.wrap(content))))
        ? content
        : null;
  }

  @Override
  public boolean hasFile(String location) {
    return findsObject(() -> objects.readSize(location));
  }

  @Override
  public void visitFiles(String directory, Consumer<FileEntry> visitor) {
    objects
        .getS3Store(directory)
        .streamSiblings(directory + "/")
        .forEach(object ->
            visitor.accept(
                new FileEntry(object.location().substring(directory.length() + 1), object.size())));
  }

  @Override
  public void writeFile(String location, byte[] content) {
    replaceFile(location, content);
  }

  @Override
  public boolean createFileIfAbsent(String location, byte[] content) {
    checkConditionalWrites(location);
    return putIfAbsent(location, content);
  }

  @Override
  public void replaceFile(String location, byte[] content) {
    objects
        .getS3Store(location)
        .putObject(location, content.length, () -> new ByteArrayInputStream(content));
  }

  @Override
  public void syncDirectory(String directory) {
    // An object is durable once it is visible.
  }

  @Override
  public void deleteFile(String location) {
    objects.getS3Store(location).deleteObject(location);
  }

  /** A server that ignores the condition would let one commit overwrite another. */
  private void checkConditionalWrites(String location) {
    String bucket = location.split("/")[2];
    if (probedBuckets.contains(bucket)) {
      return;
    }
    String probe = location.substring(0, location.lastIndexOf('/') + 1) + PROBE_NAME;
    boolean wasCreated = putIfAbsent(probe, new byte[1]);
    if (wasCreated && putIfAbsent(probe, new byte[1])) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the server of bucket \"%s\" ignores If-None-Match, so its tables need an Iceberg catalog"
              .formatted(bucket));
    }
    probedBuckets.add(bucket);
  }

  private boolean putIfAbsent(String location, byte[] content) {
    return objects
        .getS3Store(location)
        .putIfAbsent(location, content.length, () -> new ByteArrayInputStream(content));
  }

  private static boolean findsObject(Runnable request) {
    try {
      request.run();
      return true;
    } catch (QueryException failure) {
      if (failure.getSqlState() == SqlState.UNDEFINED_FILE) {
        return false;
      }
      throw failure;
    }
  }
}
