package io.sluice.execution.spill;

import io.airlift.compress.v3.lz4.Lz4Compressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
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

  /**
   * Returns {@code encoded} itself, or a shorter buffer that is valid until the thread's next call.
   */
  ByteBuffer compressBlock(ByteBuffer encoded) {
    int encodedBytes = encoded.limit();
    if (encodedBytes < MIN_BLOCK_BYTES
        || encodedBytes > MAX_BLOCK_BYTES
        || pausedBlockCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return encoded;
    }
    Lz4Compressor compressor = COMPRESSORS.get();
    ByteBuffer buffer =
        ScratchBuffer.COMPRESSED.getBuffer(compressor.maxCompressedLength(encodedBytes));
    int length =
        compressor.compress(MemorySegment.ofBuffer(encoded), MemorySegment.ofBuffer(buffer));
    if (length > encodedBytes - encodedBytes / 3) {
      pausedBlockCount.set(PAUSE_BLOCK_COUNT);
      return encoded;
    }
    return buffer.limit(length);
  }

  /** Fills the rest of {@code target}. */
  static void decompressBlock(ByteBuffer stored, ByteBuffer target) {
    Lz4Decompressor.create()
        .decompress(MemorySegment.ofBuffer(stored), MemorySegment.ofBuffer(target));
  }
}
