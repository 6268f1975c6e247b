package io.sluice.execution.spill;

import java.util.zip.CRC32C;

/** The location and CRC-32C of one encoded batch in a spill file. */
record SpillBlock(long position, int byteCount, int checksum) {
  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
