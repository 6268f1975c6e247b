package io.sluice.storage.segmentstore.log;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.segmentstore.object.Checksums;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A delta or checkpoint. Its object holds a magic number, these fields in order, and a checksum of
 * all that, in big-endian byte order.
 *
 * @param parentId the {@code commitId} of the preceding version, or 0 in a checkpoint
 */
record LogRecord(
    int formatVersion, long version, long commitId, long parentId, ByteBuffer payload) {
  private static final int MAGIC = 0x534C4C47;
  private static final int COMMIT_ID_OFFSET = 2 * Integer.BYTES + Long.BYTES;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

  /** Returns the verified record of {@code version} at {@code key}, or null if there is none. */
  static @Nullable LogRecord readRecord(
      SegmentStore store, ObjectKey key, long version, int maxFormatVersion) {
    byte[] bytes = store.readObject(key);
    if (bytes == null) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int end = bytes.length - Long.BYTES;
    if (end < HEADER_BYTES
        || input.getInt() != MAGIC
        || input.getLong(end) != Checksums.computeChecksum(bytes, 0, end)) {
      throw store.createDamageError(key, "has a wrong checksum");
    }
    LogRecord record =
        new LogRecord(
            input.getInt(),
            input.getLong(),
            input.getLong(),
            input.getLong(),
            input.slice(HEADER_BYTES, end - HEADER_BYTES));
    if (record.version != version) {
      throw store.createDamageError(
          key, "has version=%d, expected_version=%d".formatted(record.version, version));
    }
    if (record.formatVersion > maxFormatVersion) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "object \"%s\" of segment store \"%s\" is from a later release: format_version=%d, max_format_version=%d"
              .formatted(key, store.getLocation(), record.formatVersion, maxFormatVersion));
    }
    return record;
  }

  /** Reads only that field. It is random, so a match needs no checksum. */
  static boolean hasCommitId(SegmentStore store, ObjectKey key, long commitId) {
    try {
      return ByteBuffer.wrap(store.readRange(key, COMMIT_ID_OFFSET, Long.BYTES)).getLong()
          == commitId;
    } catch (QueryException failure) {
      if (SegmentStore.isDamage(failure)) {
        return false;
      }
      throw failure;
    }
  }

  byte[] encodeRecord() {
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + payload.remaining() + Long.BYTES);
    output.putInt(MAGIC).putInt(formatVersion).putLong(version).putLong(commitId).putLong(parentId);
    output.put(payload.duplicate());
    return output.putLong(Checksums.computeChecksum(output.array(), 0, output.position())).array();
  }
}
