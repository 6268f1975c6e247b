package io.sluice.execution.spill;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The location and CRC-32C of one encoded batch in a spill file.
 *
 * @param byteCount the size in the file, which is less than {@code encodedBytes} if compressed
 */
record SpillBlock(long position, int byteCount, int encodedBytes, int checksum) {
  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
