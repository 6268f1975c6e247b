package io.sluice.execution.spill;

import io.airlift.compress.v3.lz4.Lz4Compressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/** Compresses the blocks of one file with LZ4, as long as that pays. Thread-safe. */
final class BlockCompressor {
  private static final int MIN_BLOCK_BYTES = 1 << 10;

  /** A larger block is one long value, of which two more copies may not fit in memory. */
  private static final int MAX_BLOCK_BYTES = 1 << 20;

  /** The blocks that are stored as they are, after one that shrank by less than a third. */
  private static final int PAUSE_BLOCK_COUNT = 31;

  private static final ThreadLocal<Lz4Compressor> COMPRESSORS =
      ThreadLocal.withInitial(Lz4Compressor::create);

  private final AtomicInteger pausedBlockCount = new AtomicInteger();

  /** Returns {@code encoded} itself, or a shorter array. */
  byte[] compressBlock(byte[] encoded) {
    if (encoded.length < MIN_BLOCK_BYTES
        || encoded.length > MAX_BLOCK_BYTES
        || pausedBlockCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return encoded;
    }
    Lz4Compressor compressor = COMPRESSORS.get();
    byte[] buffer = new byte[compressor.maxCompressedLength(encoded.length)];
    int length = compressor.compress(encoded, 0, encoded.length, buffer, 0, buffer.length);
    if (length > encoded.length - encoded.length / 3) {
      pausedBlockCount.set(PAUSE_BLOCK_COUNT);
      return encoded;
    }
    return Arrays.copyOf(buffer, length);
  }

  static byte[] decompressBlock(byte[] stored, int encodedBytes) {
    if (stored.length == encodedBytes) {
      return stored;
    }
    byte[] encoded = new byte[encodedBytes];
    Lz4Decompressor.create().decompress(stored, 0, stored.length, encoded, 0, encodedBytes);
    return encoded;
  }
}
