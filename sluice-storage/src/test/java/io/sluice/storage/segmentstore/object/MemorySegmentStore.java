package io.sluice.storage.segmentstore.object;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A store in memory, in which a test can pause or fail each request, or lose its reply. */
public final class MemorySegmentStore implements SegmentStore {
  public enum Operation {
    PUT,
    READ,
    LIST,
    DELETE
  }

  /** Runs before and after each request takes effect. It may block, or throw. */
  public interface FaultInjector {
    void interceptRequest(Operation operation, String path, boolean hasTakenEffect);
  }

  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final AtomicIntegerArray requestCounts =
      new AtomicIntegerArray(Operation.values().length);
  private final boolean isRemote;
  private volatile FaultInjector injector = (_, _, _) -> {};

  public MemorySegmentStore() {
    this(true);
  }

  /** Callers read a remote store from several threads at once. */
  public MemorySegmentStore(boolean isRemote) {
    this.isRemote = isRemote;
  }

  public static QueryException createFault() {
    return new QueryException(SqlState.IO_ERROR, "the segment store has an injected fault");
  }

  public void setInjector(FaultInjector newInjector) {
    injector = newInjector;
  }

  /** Returns the objects by path, which the test may damage. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  public int getRequestCount(Operation operation) {
    return requestCounts.get(operation.ordinal());
  }

  @Override
  public String getLocation() {
    return "memory";
  }

  @Override
  public boolean isRemote() {
    return isRemote;
  }

  @Override
  public boolean putIfAbsent(ObjectKey key, List<ByteBuffer> content) {
    byte[] bytes = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(content.toArray(ByteBuffer[]::new)));
    return runRequest(
        Operation.PUT, key.path(), () -> objects.putIfAbsent(key.path(), bytes) == null);
  }

  @Override
  public void readRange(ObjectKey key, long offset, List<ByteBuffer> targets) {
    byte[] bytes = readObject(key);
    int position = (int) offset;
    for (ByteBuffer target : targets) {
      if (bytes == null || position + target.remaining() > bytes.length) {
        throw createDamageError(key, "is missing or too short");
      }
      target.put(target.position(), bytes, position, target.remaining());
      position += target.remaining();
    }
  }

  @Override
  public byte @Nullable [] readObject(ObjectKey key) {
    return runRequest(Operation.READ, key.path(), () -> objects.get(key.path()));
  }

  @Override
  public List<ListedObject> listObjects(String prefix) {
    return runRequest(
        Operation.LIST,
        prefix,
        () ->
            objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
                .map(entry ->
                    new ListedObject(new ObjectKey(entry.getKey()), entry.getValue().length))
                .toList());
  }

  @Override
  public void deleteObject(ObjectKey key) {
    runRequest(Operation.DELETE, key.path(), () -> objects.remove(key.path()));
  }

  private <T> T runRequest(Operation operation, String path, Supplier<T> request) {
    requestCounts.incrementAndGet(operation.ordinal());
    injector.interceptRequest(operation, path, false);
    T result = request.get();
    injector.interceptRequest(operation, path, true);
    return result;
  }
}
