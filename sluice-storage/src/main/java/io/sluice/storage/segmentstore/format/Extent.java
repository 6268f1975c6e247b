package io.sluice.storage.segmentstore.format;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A range of a data object, and the CRC-32C of its bytes. */
public record Extent(long objectId, long offset, int length, int checksum) {
  /** Returns the CRC-32C of the remaining bytes of {@code bytes}, without consuming them. */
  public static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  /** Throws with SQLSTATE XX001 unless the remaining {@code bytes} are those of this extent. */
  public void verifyBytes(ByteBuffer bytes) {
    if (bytes.remaining() != length || computeChecksum(bytes) != checksum) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "object %016x of the segment store has a wrong checksum: offset=%d, length=%d"
              .formatted(objectId, offset, length));
    }
  }

  public void encode(ByteBuf output) {
    output.writeLong(objectId).writeLong(offset).writeInt(length).writeInt(checksum);
  }

  public static Extent decode(ByteBuf input) {
    return new Extent(input.readLong(), input.readLong(), input.readInt(), input.readInt());
  }
}
