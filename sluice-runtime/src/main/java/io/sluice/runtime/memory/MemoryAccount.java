package io.sluice.runtime.memory;

import io.sluice.runtime.scheduler.Waker;
import org.jspecify.annotations.Nullable;

/**
 * The reservation of one operator or buffer. One thread uses an account at a time; only {@link
 * #isSpillRequested} reads state that other threads write.
 */
public final class MemoryAccount {
  /**
   * An account takes 1/8 more than it needs from its query, so that steady growth takes no lock.
   */
  private static final int SLACK_SHIFT = 3;

  /** A required reservation may come from the pool's reserve, which its slack must not use up. */
  private static final long MAX_REQUIRED_SLACK_BYTES = 32 << 10;

  private final QueryMemory query;
  private long reservedBytes;

  /** The bytes held from the query; at least {@code reservedBytes}. Written under its lock. */
  private long grantedBytes;

  private @Nullable Waker spillWaker;
  private volatile boolean spillRequested;
  private boolean isLastResort;

  MemoryAccount(QueryMemory query) {
    this.query = query;
  }

  /** Reserves {@code bytes} for state that can be spilled. False means: spill now. */
  public boolean tryReserve(long bytes) {
    return tryGrow(bytes, ReservationKind.SPILLABLE) == null;
  }

  /**
   * Reserves {@code bytes} that the query cannot run without, using the pool's reserve.
   *
   * @throws QueryException with SQLSTATE 53200 at the node's cap or the query's limit
   */
  public void reserve(long bytes) {
    if (reservedBytes + bytes > grantedBytes) {
      AllocationMeter.checkReservation(query);
    }
    if (tryGrow(bytes, ReservationKind.REQUIRED) instanceof QueryMemory.Limit exceeded) {
      throw query.createOutOfMemoryError(exceeded, bytes);
    }
  }

  /** Releases {@code bytes}. Releasing half of the reservation satisfies a spill request. */
  public void release(long bytes) {
    if (bytes < 0 || bytes > reservedBytes) {
      throw new IllegalArgumentException(
          "Cannot release bytes=" + bytes + " of reserved_bytes=" + reservedBytes);
    }
    reservedBytes -= bytes;
    if (reservedBytes <= grantedBytes / 2 && grantedBytes > 0) {
      query.shrinkAccount(this, grantedBytes - reservedBytes);
      spillRequested = false;
    }
  }

  /** Sets the reservation to {@code bytes}, growing it as {@link #reserve} does. */
  public void resizeReservation(long bytes) {
    if (bytes > reservedBytes) {
      reserve(bytes - reservedBytes);
    } else {
      release(reservedBytes - bytes);
    }
  }

  /** Releases every byte and ends revocation. Idempotent; the account remains usable. */
  public void releaseAll() {
    markUnspillable();
    release(reservedBytes);
  }

  public long getPoolCapacityBytes() {
    return query.getPool().getCapacityBytes();
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Lets the pool request a spill of this account, which it announces through {@code waker}. */
  public void markSpillable(Waker waker) {
    boolean isNew = spillWaker == null;
    spillWaker = waker;
    if (isNew) {
      query.addSpillable(this);
    }
  }

  /** Like {@link #markSpillable}, for state whose spill costs more than that of any other state. */
  public void markSpillableAsLastResort(Waker waker) {
    isLastResort = true;
    markSpillable(waker);
  }

  /** Ends revocation, for an operator whose state can no longer be spilled. */
  public void markUnspillable() {
    if (spillWaker != null) {
      query.removeSpillable(this);
      spillWaker = null;
      spillRequested = false;
    }
  }

  /** Returns whether the pool has asked the owner to spill and release its state. */
  public boolean isSpillRequested() {
    return spillRequested;
  }

  void transferToCache(CacheMemory cache, long bytes) {
    reservedBytes -= bytes;
    query.transferToCache(this, cache, bytes);
  }

  boolean isLastResort() {
    return isLastResort;
  }

  long getGrantedBytes() {
    return grantedBytes;
  }

  void addGrantedBytes(long bytes) {
    grantedBytes += bytes;
  }

  /** Sets the spill request and returns the waker to call, or null if a request is pending. */
  @Nullable Waker requestSpill() {
    if (spillRequested) {
      return null;
    }
    spillRequested = true;
    return spillWaker;
  }

  private long computeSlackBytes(ReservationKind kind) {
    long slackBytes = reservedBytes >> SLACK_SHIFT;
    return kind == ReservationKind.REQUIRED
        ? Math.min(slackBytes, MAX_REQUIRED_SLACK_BYTES)
        : slackBytes;
  }

  /** Returns null, or the limit that refuses {@code bytes}. */
  QueryMemory.@Nullable Limit tryGrow(long bytes, ReservationKind kind) {
    long targetBytes = reservedBytes + bytes;
    if (targetBytes > grantedBytes
        && query.tryGrowAccount(this, targetBytes - grantedBytes, computeSlackBytes(kind), kind)
            instanceof QueryMemory.Limit exceeded) {
      return exceeded;
    }
    reservedBytes = targetBytes;
    return null;
  }
}
