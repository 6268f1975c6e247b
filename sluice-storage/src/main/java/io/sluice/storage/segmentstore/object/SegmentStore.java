package io.sluice.storage.segmentstore.object;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects, of which each appears atomically. Reads and listings see every put and delete
 * that has returned. Thread-safe; every call blocks.
 *
 * <p>A failure is a {@link QueryException} that names the location. A put or delete that failed may
 * still have taken effect.
 */
public interface SegmentStore {
  /** Returns the directory or S3 prefix, for messages. */
  String getLocation();

  /** Returns whether reads have a latency that is worth a copy on the local disk. */
  boolean isRemote();

  /**
   * Durably creates an object from the remaining bytes of {@code content}, which it does not
   * consume.
   *
   * @return false if {@code key} exists. If it has the same content, either result is possible.
   */
  boolean putIfAbsent(ObjectKey key, List<ByteBuffer> content);

  default boolean putIfAbsent(ObjectKey key, byte[] content) {
    return putIfAbsent(key, List.of(ByteBuffer.wrap(content)));
  }

  /**
   * Fills the remaining bytes of {@code targets}, in order, from {@code offset} of an object. Their
   * positions do not move.
   *
   * @throws QueryException of {@link #createDamageError} if the object is missing or too short
   */
  void readRange(ObjectKey key, long offset, List<ByteBuffer> targets);

  default byte[] readRange(ObjectKey key, long offset, int length) {
    byte[] bytes = new byte[length];
    readRange(key, offset, List.of(ByteBuffer.wrap(bytes)));
    return bytes;
  }

  /** Returns a whole object, or null if it does not exist. */
  byte @Nullable [] readObject(ObjectKey key);

  /** Returns the objects whose keys start with {@code prefix}, in the order of their keys. */
  List<ListedObject> listObjects(String prefix);

  /** Deletes an object, if it exists. */
  void deleteObject(ObjectKey key);

  /** Creates the retryable error for an object that is missing or has the wrong content. */
  default QueryException createDamageError(ObjectKey key, String problem) {
    return new QueryException(
        SqlState.INDEX_CORRUPTED,
        "object \"%s\" of segment store \"%s\" %s".formatted(key, getLocation(), problem));
  }

  /** A file whose statistics are wrong causes the same SQLSTATE. */
  static boolean isDamage(Throwable failure) {
    return failure instanceof QueryException error
        && error.getSqlState() == SqlState.INDEX_CORRUPTED
        && error.getMessage().contains("segment store");
  }
}
