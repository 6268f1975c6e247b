package io.sluice.storage.segmentstore.object;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The checksum of pages and log records: CRC-32C and CRC-32 side by side. Processors compute both
 * at the speed of their caches, and 64 bits suffice to tell a page from a hole in a sparse file.
 */
public final class Checksums {
  private Checksums() {}

  public static long computeChecksum(byte[] bytes, int offset, int length) {
    return computeChecksum(ByteBuffer.wrap(bytes, offset, length));
  }

  /** Returns the checksum of the remaining bytes, and does not consume them. */
  public static long computeChecksum(ByteBuffer bytes) {
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    high.update(bytes.duplicate());
    low.update(bytes.duplicate());
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
