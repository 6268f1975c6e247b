package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/**
 * Bytes that a query has obtained before an operation that needs them, such as a read. The
 * operation reserves its buffers from the grant. Thread-safe.
 */
public final class MemoryGrant implements AutoCloseable {
  private final QueryMemory query;

  /** Holds the granted bytes, or the used ones while those are more. */
  @GuardedBy("this")
  private final MemoryAccount account;

  @GuardedBy("this")
  private long grantedBytes;

  @GuardedBy("this")
  private long usedBytes;

  @GuardedBy("this")
  private long peakBytes;

  @GuardedBy("this")
  private boolean isClosed;

  /** Takes over the reservation of {@code account}. */
  MemoryGrant(QueryMemory query, MemoryAccount account) {
    this.query = query;
    query.addOpenGrants(1);
    this.account = account;
    this.grantedBytes = account.getReservedBytes();
  }

  /**
   * Uses {@code bytes} of the grant. Beyond the grant, it acts like {@link MemoryAccount#reserve}.
   *
   * @throws QueryException with SQLSTATE 53200 if they do not fit, or 57014 if the grant is closed
   */
  public synchronized void reserve(long bytes) {
    if (isClosed) {
      throw new QueryException(SqlState.QUERY_CANCELED, "the memory grant is closed");
    }
    peakBytes = Math.max(peakBytes, usedBytes + bytes);
    account.resizeReservation(Math.max(grantedBytes, usedBytes + bytes));
    usedBytes += bytes;
  }

  /** Returns used {@code bytes} to the grant. Does nothing once it is closed. */
  public synchronized void release(long bytes) {
    if (!isClosed) {
      removeUsedBytes(bytes);
      account.resizeReservation(Math.max(grantedBytes, usedBytes));
    }
  }

  /** Makes {@code cache} the owner of used {@code bytes}, by which the grant shrinks. */
  public synchronized void transferToCache(CacheMemory cache, long bytes) {
    removeUsedBytes(bytes);
    grantedBytes = Math.max(0, grantedBytes - bytes);
    account.transferToCache(cache, bytes);
  }

  /** Returns the bytes that are not in use to the query. */
  public synchronized void releaseUnusedBytes() {
    grantedBytes = 0;
    release(0);
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the most bytes that were in use, a refused reservation included. */
  public synchronized long getPeakBytes() {
    return peakBytes;
  }

  /** Returns all bytes to the query. Idempotent. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      usedBytes = 0;
      account.releaseAll();
      query.addOpenGrants(-1);
    }
  }

  @GuardedBy("this")
  private void removeUsedBytes(long bytes) {
    if (bytes < 0 || bytes > usedBytes) {
      throw new IllegalArgumentException(
          "Cannot release bytes=" + bytes + " of used_bytes=" + usedBytes);
    }
    usedBytes -= bytes;
  }
}
