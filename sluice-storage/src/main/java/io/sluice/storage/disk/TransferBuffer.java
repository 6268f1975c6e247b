package io.sluice.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A thread's native buffer through which it reads the log. It keeps the bytes of its last read, so
 * that one system call serves the header, the head and the first rows of a record.
 */
final class TransferBuffer {
  /** A multiple of the block size of common file systems, which direct reads need. */
  static final int ALIGNMENT_BYTES = 4096;

  /** The bytes stay in the core's cache between the read, their verification and their copy. */
  private static final int CAPACITY_BYTES = 256 * 1024;

  private static final ThreadLocal<TransferBuffer> BUFFERS =
      ThreadLocal.withInitial(TransferBuffer::new);

  private final ByteBuffer bytes = allocateAligned(CAPACITY_BYTES);
  private @Nullable RecordReader owner;
  private long startOffset;
  private long endOffset;

  private TransferBuffer() {}

  static TransferBuffer getForCurrentThread() {
    return BUFFERS.get();
  }

  /**
   * Returns {@code length} bytes at {@code offset} of the file of {@code reader}, which are valid
   * until the next call.
   *
   * @param readAheadOffset up to which a read continues, if one is necessary
   */
  ByteBuffer readBytes(RecordReader reader, long offset, int length, long readAheadOffset)
      throws IOException {
    if (owner != reader || offset < startOffset || offset + length > endOffset) {
      owner = null;
      startOffset = offset & -ALIGNMENT_BYTES;
      long requestedBytes =
          (Math.max(offset + length, readAheadOffset) - startOffset + ALIGNMENT_BYTES - 1)
              & -ALIGNMENT_BYTES;
      bytes.clear().limit((int) Math.min(CAPACITY_BYTES, requestedBytes));
      reader.readFile(startOffset, bytes, (int) (offset + length - startOffset));
      endOffset = startOffset + bytes.position();
      owner = reader;
    }
    return bytes.slice((int) (offset - startOffset), length);
  }

  static ByteBuffer allocateAligned(int length) {
    return ByteBuffer.allocateDirect(length + ALIGNMENT_BYTES)
        .alignedSlice(ALIGNMENT_BYTES)
        .limit(length);
  }
}
