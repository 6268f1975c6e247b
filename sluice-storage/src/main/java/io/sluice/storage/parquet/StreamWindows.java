package io.sluice.storage.parquet;

import io.sluice.runtime.memory.HeapRegions;

/**
 * Derives from a stream's header how much of the heap its decoder retains. The libraries allocate
 * their buffers without a callback. No method advances its input.
 */
final class StreamWindows {
  /** The decoder of an LZ4 block has a buffer of three windows. */
  static final int LZ4_DECODER_BYTES = 3 * 64 * 1024;

  private static final int ZSTD_BLOCK_BYTES = 128 * 1024;

  /** The input, the literals and the tables. */
  private static final int ZSTD_STATE_BYTES = 4 * ZSTD_BLOCK_BYTES;

  private static final int MAX_ZSTD_BUFFER_BYTES = (8 << 20) + ZSTD_BLOCK_BYTES;

  /** The Huffman tables, at about 4 kB each. */
  private static final int BROTLI_STATE_BYTES = 512 * 1024;

  private StreamWindows() {}

  /**
   * Returns the window in a ZSTD frame's header (RFC 8878). A single-segment frame needs its whole
   * content, and gives {@link Long#MAX_VALUE}.
   */
  static long readZstdWindowBytes(ByteInput source) {
    int offset = source.requireBytes(Integer.BYTES + 2) + Integer.BYTES;
    byte[] header = source.getBuffer();
    boolean isSingleSegment = (header[offset] & 0x20) != 0;
    int descriptor = header[offset + 1] & 0xFF;
    return isSingleSegment ? Long.MAX_VALUE : (8L + (descriptor & 7)) << (7 + (descriptor >>> 3));
  }

  /**
   * The decoder doubles its buffer until that holds the window and one block. Full blocks end just
   * below twice the window, so the bound is not rounded up to another heap region. Beyond {@link
   * #MAX_ZSTD_BUFFER_BYTES}, it copies the buffer for each block.
   */
  static long measureZstdDecoder(ByteInput source, int pageBytes) {
    long requiredBytes = Math.min(readZstdWindowBytes(source), pageBytes) + ZSTD_BLOCK_BYTES;
    return ZSTD_STATE_BYTES
        + (requiredBytes > MAX_ZSTD_BUFFER_BYTES
            ? 2 * HeapRegions.measureArray(requiredBytes)
            : Math.min(2 * requiredBytes, MAX_ZSTD_BUFFER_BYTES));
  }

  /**
   * The ring buffer is the window (RFC 7932), or the next power of two above {@code pageBytes} if
   * that is less. A window below 128 kB may be counted as 128 kB.
   */
  static long measureBrotliDecoder(ByteInput source, int pageBytes) {
    int offset = source.requireBytes(1);
    int header = source.getBuffer()[offset];
    int windowLog = (header & 1) == 0 ? 16 : 17 + ((header >> 1) & 7);
    long bufferBytes = Math.min(1L << windowLog, 2L * Integer.highestOneBit(pageBytes));
    return BROTLI_STATE_BYTES + HeapRegions.measureArray(bufferBytes);
  }
}
