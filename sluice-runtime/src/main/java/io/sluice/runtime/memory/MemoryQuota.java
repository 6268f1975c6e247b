package io.sluice.runtime.memory;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on the memory that several queries hold together. Thread-safe. */
public final class MemoryQuota {
  private volatile long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryQuota(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Applies to further reservations. Queries keep what they hold. */
  public void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns the bytes that no query has reserved; negative if the limit was lowered below them. */
  public long getFreeBytes() {
    return limitBytes - usedBytes.get();
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /** Adds {@code bytes}, unless that would bring the total above {@code maxUsedBytes}. */
  boolean tryCharge(long bytes, long maxUsedBytes) {
    return usedBytes.getAndUpdate(used -> used + bytes <= maxUsedBytes ? used + bytes : used)
            + bytes
        <= maxUsedBytes;
  }

  void releaseBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
  }
}
