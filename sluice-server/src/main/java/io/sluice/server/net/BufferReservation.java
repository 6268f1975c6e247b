package io.sluice.server.net;

import io.sluice.runtime.error.QueryException;

/**
 * The reservation for bytes that a connection has already buffered, and cannot refuse. While
 * queries fill the pool it uses the limit on sessions, which is outside the pool. Confined to the
 * connection's event loop.
 */
public final class BufferReservation {
  private final ReservedBytes poolBytes;
  private final ReservedBytes sessionBytes;

  public BufferReservation(ClientLimits limits) {
    this.poolBytes = new ReservedBytes(limits.getRequestMemory());
    this.sessionBytes = new ReservedBytes(limits.getSessionMemory());
  }

  /** Sets the size, or throws 53200 if neither limit has room. */
  public void resizeReservation(long byteCount) {
    try {
      poolBytes.resizeReservation(ReservedBytes.NO_OWNER, byteCount);
      sessionBytes.releaseReservation();
    } catch (QueryException _) {
      sessionBytes.resizeReservation(ReservedBytes.NO_OWNER, byteCount);
      poolBytes.releaseReservation();
    }
  }

  public void releaseReservation() {
    poolBytes.releaseReservation();
    sessionBytes.releaseReservation();
  }
}
