package io.sluice.expression;

import io.sluice.runtime.memory.QueryMemory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the results for each dictionary code that the evaluators of one attempt keep on a worker.
 * They cannot spill, and only save time, so they must leave the memory that the query needs.
 * Thread-safe.
 */
public final class CodeCacheQuota {
  private static final int QUERY_LIMIT_DIVISOR = 8;

  private final QueryMemory memory;
  private final AtomicLong grantedBytes = new AtomicLong();

  public CodeCacheQuota(QueryMemory memory) {
    this.memory = memory;
  }

  /** Grants {@code byteCount} until the attempt ends, unless that exceeds the quota. */
  boolean tryAcquireBytes(long byteCount) {
    long maxGrantedBytes = memory.getMaxBytes() / QUERY_LIMIT_DIVISOR - byteCount;
    return grantedBytes.getAndUpdate(bytes -> bytes <= maxGrantedBytes ? bytes + byteCount : bytes)
        <= maxGrantedBytes;
  }
}
