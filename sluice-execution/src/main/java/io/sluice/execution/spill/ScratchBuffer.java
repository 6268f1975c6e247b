package io.sluice.execution.spill;

import java.nio.ByteBuffer;

/** An array for each thread, through which blocks of the usual sizes pass without garbage. */
final class ScratchBuffer {
  static final ScratchBuffer ENCODED = new ScratchBuffer();
  static final ScratchBuffer COMPRESSED = new ScratchBuffer();

  static final int CAPACITY_BYTES = 64 << 10;

  @SuppressWarnings("ThreadLocalUsage") // All instances are constants.
  private final ThreadLocal<byte[]> arrays =
      ThreadLocal.withInitial(() -> new byte[CAPACITY_BYTES]);

  private ScratchBuffer() {}

  /** Returns the start of the thread's array or, above {@link #CAPACITY_BYTES}, a new array. */
  ByteBuffer getBuffer(int byteCount) {
    return ByteBuffer.wrap(
        byteCount > CAPACITY_BYTES ? new byte[byteCount] : arrays.get(), 0, byteCount);
  }
}
