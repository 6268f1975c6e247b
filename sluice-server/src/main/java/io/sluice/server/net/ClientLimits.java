package io.sluice.server.net;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.MemoryLayout;
import io.sluice.server.config.NodeOptions;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds what all client connections of a node hold together. Thread-safe. */
public final class ClientLimits {
  /** The time in which a client must authenticate, or send a complete HTTP request. */
  public static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Connections beyond the limit that are served only for a refusal, a cancel or a health check.
   */
  private static final int OVERFLOW_CONNECTION_COUNT = 256;

  /** The lifetime of a connection beyond the limit. */
  public static final Duration OVERFLOW_TIMEOUT = Duration.ofSeconds(10);

  private static final int MIN_WRITE_BYTES = 4 * 1024;
  private static final int MAX_WRITE_BYTES = 128 * 1024;

  private final int maxConnections;
  private final int maxMessageBytes;
  private final long maxSessionBytes;
  private final long writeBudgetBytes;
  private final Duration clientReadTimeout;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicLong sessionBytes = new AtomicLong();

  public ClientLimits(NodeOptions options) {
    MemoryLayout layout = MemoryLayout.divideCap(options.getMemoryCap());
    maxConnections = options.getMaxConnections();
    maxMessageBytes = (int) options.common.maxMessageSize.bytes();
    maxSessionBytes = layout.sessionBytes();
    writeBudgetBytes = layout.directBytes() / 3;
    clientReadTimeout = options.common.clientReadTimeout;
  }

  /**
   * Counts a connection until {@link #releaseConnection}, and returns whether it may run queries.
   */
  public boolean admitConnection() {
    return connectionCount.incrementAndGet() <= maxConnections;
  }

  /** Returns whether further connections may be accepted. Otherwise they wait in the kernel. */
  public boolean canAcceptConnections() {
    return connectionCount.get() < maxConnections + OVERFLOW_CONNECTION_COUNT;
  }

  public void releaseConnection() {
    connectionCount.decrementAndGet();
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  public QueryException createConnectionLimitError() {
    return new QueryException(
        SqlState.TOO_MANY_CONNECTIONS, "too many clients: max-connections=" + maxConnections);
  }

  /** Reserves memory for a large request or a prepared statement, or throws 53200. */
  public void reserveSessionBytes(long byteCount) {
    long totalBytes = sessionBytes.addAndGet(byteCount);
    if (totalBytes > maxSessionBytes) {
      sessionBytes.addAndGet(-byteCount);
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "client sessions exceed their memory: limit_bytes=%d, used_bytes=%d, requested_bytes=%d"
              .formatted(maxSessionBytes, totalBytes - byteCount, byteCount));
    }
  }

  public void releaseSessionBytes(long byteCount) {
    sessionBytes.addAndGet(-byteCount);
  }

  public long getSessionBytes() {
    return sessionBytes.get();
  }

  /** Throws 54000 if a message of {@code byteCount} bytes is too large. */
  public void checkMessageSize(long byteCount) {
    if (byteCount > maxMessageBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes exceeds max-message-size=%d"
              .formatted(byteCount, maxMessageBytes));
    }
  }

  public Duration getClientReadTimeout() {
    return clientReadTimeout;
  }

  /** Returns the size of one socket write, such that every connection can have one pending. */
  int getMaxWriteBytes() {
    return Math.clamp(
        writeBudgetBytes / Math.max(1, connectionCount.get()), MIN_WRITE_BYTES, MAX_WRITE_BYTES);
  }
}
