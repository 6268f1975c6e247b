package io.sluice.runtime.memory;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A reservation that may wait in the {@link MemoryArbitrator}. One thread uses it at a time. */
abstract sealed class MemoryRequest<T> {
  final QueryMemory query;
  final long bytes;
  final CompletableFuture<T> result = new CompletableFuture<>();

  private boolean wasRefused;
  private long firstRefusalNanos;
  private boolean wasDeferred;
  private long firstDeferralNanos;

  private MemoryRequest(QueryMemory query, long bytes) {
    this.query = query;
    this.bytes = bytes;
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
    Admission(QueryMemory query, long minimumBytes) {
      super(query, minimumBytes);
    }

    @Override
    QueryMemory.@Nullable Limit tryComplete(ReservationKind kind) {
      if (!query.tryReserveMinimum(bytes, kind)) {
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
      QueryMemory.Limit exceeded = account.tryGrow(bytes, kind);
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
