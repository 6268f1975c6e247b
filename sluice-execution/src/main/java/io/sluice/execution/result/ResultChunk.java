package io.sluice.execution.result;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.memory.HeapRegions;

/**
 * Consecutive whole rows of a result in a {@link ResultFormat}. Immutable.
 *
 * @param data holds the rows in its first {@code length} bytes
 * @param checksum the sum, modulo 2^64, of the rows' hashes, or in a file format the hash of the
 *     bytes that the file gets; a result's checksum is the sum of its chunks' checksums
 */
public record ResultChunk(byte[] data, int length, int rowCount, long checksum) {
  public static final ResultChunk EMPTY = new ResultChunk(new byte[0], 0, 0, 0);

  /** Reads a chunk that {@link #encode} wrote. */
  public static ResultChunk decode(ByteBuf input) {
    int rowCount = input.readInt();
    long checksum = input.readLong();
    ByteBuf rows = input.readSlice(input.readInt());
    byte[] data = new byte[rows.readableBytes()];
    rows.readBytes(data);
    return new ResultChunk(data, data.length, rowCount, checksum);
  }

  /** Returns what {@code data} takes of the heap. */
  public long measureHeapBytes() {
    return HeapRegions.measureArray(data.length);
  }

  public void encode(ByteBuf output) {
    output.writeInt(rowCount).writeLong(checksum).writeInt(length).writeBytes(data, 0, length);
  }
}
