package io.sluice.storage.cache;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A bounded number of reusable buffers of one size, allocated on first use. Thread-safe. */
final class BufferPool {
  private final int bufferBytes;
  private final int maxBufferCount;
  private final IntFunction<ByteBuffer> allocator;
  private final Queue<ByteBuffer> idleBuffers = new ConcurrentLinkedQueue<>();
  private final AtomicInteger bufferCount = new AtomicInteger();

  BufferPool(int bufferBytes, int maxBufferCount, IntFunction<ByteBuffer> allocator) {
    this.bufferBytes = bufferBytes;
    this.maxBufferCount = maxBufferCount;
    this.allocator = allocator;
  }

  /** Returns a buffer, or null if all are in use or {@code byteCount} does not fit in one. */
  @Nullable ByteBuffer tryAcquireBuffer(int byteCount) {
    if (byteCount > bufferBytes) {
      return null;
    }
    ByteBuffer buffer = idleBuffers.poll();
    return buffer == null
            && bufferCount.getAndUpdate(count -> Math.min(count + 1, maxBufferCount))
                < maxBufferCount
        ? allocator.apply(bufferBytes)
        : buffer;
  }

  void releaseBuffer(ByteBuffer buffer) {
    idleBuffers.add(buffer);
  }
}
