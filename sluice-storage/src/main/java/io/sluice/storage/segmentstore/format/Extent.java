package io.sluice.storage.segmentstore.format;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.segmentstore.object.Checksums;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.page.PageKey;
import java.nio.ByteBuffer;

/** A range of a data object, and the {@linkplain Checksums checksum} of its bytes. */
public record Extent(long objectId, long offset, int length, long checksum) {
  /** Describes the remaining {@code bytes}, without consuming them. */
  static Extent describeBytes(long objectId, long offset, ByteBuffer bytes) {
    return new Extent(objectId, offset, bytes.remaining(), Checksums.computeChecksum(bytes));
  }

  public ObjectKey createObjectKey() {
    return ObjectKey.createDataKey(objectId);
  }

  /** Throws the store's error for damage unless the remaining {@code bytes} are this extent's. */
  public void verifyBytes(ByteBuffer bytes) {
    if (bytes.remaining() != length || Checksums.computeChecksum(bytes) != checksum) {
      throw new QueryException(
          SqlState.INDEX_CORRUPTED,
          "object \"%s\" of the segment store has a wrong checksum: offset=%d, length=%d"
              .formatted(createObjectKey(), offset, length));
    }
  }

  public PageKey toPageKey() {
    return new PageKey(createObjectKey(), offset, length, checksum);
  }

  public void encode(ByteBuf output) {
    output.writeLong(objectId).writeLong(offset).writeInt(length).writeLong(checksum);
  }

  public static Extent decode(ByteBuf input) {
    return new Extent(input.readLong(), input.readLong(), input.readInt(), input.readLong());
  }
}
