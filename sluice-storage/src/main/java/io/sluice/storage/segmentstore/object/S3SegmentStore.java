package io.sluice.storage.segmentstore.object;

import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.S3ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A store under a prefix of an S3 bucket. Of all conditional requests it needs only a put with
 * {@code If-None-Match: *}.
 */
public final class S3SegmentStore implements SegmentStore {
  private final S3ObjectStore objects;
  private final String location;

  /**
   * @param location {@code s3://bucket/prefix}, without a final slash
   */
  public S3SegmentStore(S3ObjectStore objects, String location) {
    this.objects = objects;
    this.location = location;
  }

  @Override
  public String getLocation() {
    return location;
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  /** The retry of a put whose reply was lost is refused because of that put's own object. */
  @Override
  public boolean putIfAbsent(ObjectKey key, List<ByteBuffer> content) {
    ByteBuffer[] parts = content.toArray(ByteBuffer[]::new);
    int byteCount = Unpooled.wrappedBuffer(parts).readableBytes();
    return runRequest(() ->
        objects.putIfAbsent(
            resolveKey(key),
            byteCount,
            () -> new ByteBufInputStream(Unpooled.wrappedBuffer(parts))))
        || (readObject(key) instanceof byte[] existing
            && Unpooled.wrappedBuffer(existing).equals(Unpooled.wrappedBuffer(parts)));
  }

  @Override
  public void readRange(ObjectKey key, long offset, List<ByteBuffer> targets) {
    try {
      objects.readRange(StoredObject.createImmutable(resolveKey(key), 0), offset, targets);
    } catch (QueryException failure) {
      throw failure.getSqlState() == SqlState.UNDEFINED_FILE
          ? createDamageError(key, "is missing, or too short for offset=" + offset)
          : describeFailure(failure);
    }
  }

  @Override
  public byte @Nullable [] readObject(ObjectKey key) {
    try {
      return objects.readObject(resolveKey(key));
    } catch (QueryException failure) {
      throw describeFailure(failure);
    }
  }

  @Override
  public List<ListedObject> listObjects(String prefix) {
    int pathStart = location.length() + 1;
    return runRequest(() -> objects.listPrefix(location + "/" + prefix)).stream()
        .filter(object -> ObjectKey.isValidPath(object.location().substring(pathStart)))
        .map(object ->
            new ListedObject(new ObjectKey(object.location().substring(pathStart)), object.size()))
        .sorted(Comparator.comparing(ListedObject::key))
        .toList();
  }

  @Override
  public void deleteObject(ObjectKey key) {
    try {
      objects.deleteObject(resolveKey(key));
    } catch (QueryException failure) {
      throw describeFailure(failure);
    }
  }

  private static <T> T runRequest(Supplier<T> request) {
    try {
      return request.get();
    } catch (QueryException failure) {
      throw describeFailure(failure);
    }
  }

  private static QueryException describeFailure(QueryException failure) {
    return new QueryException(
        failure.getSqlState(), "the segment store has failed: " + failure.getMessage(), failure);
  }

  private String resolveKey(ObjectKey key) {
    return location + "/" + key.path();
  }
}
