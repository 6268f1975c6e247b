package io.sluice.runtime.memory;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A reservation that may wait in the {@link MemoryArbitrator}. One thread uses it at a time. */
abstract sealed class MemoryRequest<T> {
  /** A minimum is reduced to no less than this. */
  private static final long MIN_REDUCED_BYTES = 1 << 20;

  final QueryMemory query;
  final long requestedBytes;
  final CompletableFuture<T> result = new CompletableFuture<>();

  private boolean wasRefused;
  private long firstRefusalNanos;
  private boolean wasDeferred;
  private long firstDeferralNanos;

  private MemoryRequest(QueryMemory query, long bytes) {
    this.query = query;
    this.requestedBytes = bytes;
  }

  /** Returns the bytes that a grant would now reserve. */
  long getBytes() {
    return requestedBytes;
  }

  /** Reserves the bytes and completes {@link #result}, or returns the limit that refuses them. */
  abstract QueryMemory.@Nullable Limit tryComplete(ReservationKind kind);

  /** Records that the request waits behind another one that lacks memory. */
  void recordDeferral(long nanos) {
    if (!wasDeferred) {
      wasDeferred = true;
      firstDeferralNanos = nanos;
    }
  }

  /**
   * Records a refusal at the request's turn, and returns the time since the first one. A deferral
   * counts toward the delay of a revocation, so that the delays of a queue do not add up.
   */
  long recordRefusal(long nanos) {
    if (!wasRefused) {
      wasRefused = true;
      long deferredNanos = wasDeferred ? nanos - firstDeferralNanos : 0;
      firstRefusalNanos = nanos - Math.min(deferredNanos, MemoryRevoker.REVOCATION_DELAY_NANOS);
    }
    return nanos - firstRefusalNanos;
  }

  /** The minimum with which an attempt starts. */
  static final class Admission extends MemoryRequest<QueryMemory> {
    /** Set once the requested bytes are known to be out of reach. */
    boolean isReduced;

    Admission(QueryMemory query, long minimumBytes) {
      super(query, minimumBytes);
    }

    /** A raised minimum would otherwise add to a limit that the tenant's other attempts fill. */
    @Override
    long getBytes() {
      long availableBytes =
          isReduced
              ? 0
              : query.findQuota() instanceof MemoryQuota quota
                  ? quota.getFreeBytes()
                  : requestedBytes;
      return Math.min(requestedBytes, Math.max(availableBytes, MIN_REDUCED_BYTES));
    }

    @Override
    QueryMemory.@Nullable Limit tryComplete(ReservationKind kind) {
      if (!query.tryReserveMinimum(getBytes(), kind)) {
        return QueryMemory.Limit.NODE;
      }
      result.complete(query);
      return null;
    }
  }

  /** The buffers of one operation. */
  static final class Grant extends MemoryRequest<MemoryGrant> {
    Grant(QueryMemory query, long bytes) {
      super(query, bytes);
    }

    @Override
    QueryMemory.@Nullable Limit tryComplete(ReservationKind kind) {
      MemoryAccount account = query.createAccount();
      QueryMemory.Limit exceeded = account.tryGrow(requestedBytes, kind);
      if (exceeded == null) {
        MemoryGrant grant = new MemoryGrant(query, account);
        if (!result.complete(grant)) {
          grant.close();
        }
      }
      return exceeded;
    }
  }

  /** The permission to read further input, for an attempt whose last step took from the reserve. */
  static final class Continuation extends MemoryRequest<QueryMemory> {
    Continuation(QueryMemory query) {
      super(query, 0);
    }

    @Override
    QueryMemory.@Nullable Limit tryComplete(ReservationKind kind) {
      if (!query.getPool().tryReserveQuery(query, 0, kind)) {
        return QueryMemory.Limit.NODE;
      }
      query.setOverdrawn(false);
      result.complete(query);
      return null;
    }
  }
}
