package io.sluice.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.server.config.MemoryLayout;
import io.sluice.server.config.NodeOptions;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientLimits.class);

  /** Covers a link to each node of the largest cluster, the disk tier, and files that are read. */
  private static final int MAX_NODE_DESCRIPTOR_COUNT = 8192;

  private static final int MIN_WRITE_BYTES = 1024;
  private static final int MAX_WRITE_BYTES = 128 * 1024;
  private static final int FREE_BYTES_PER_WRITE_BYTE = 128;

  private final int maxConnections;
  private volatile boolean isDraining;
  private final AtomicBoolean hasNewRequests = new AtomicBoolean();
  private final int maxMessageBytes;
  private final ClientMemory sessionMemory;
  private final ClientMemory requestMemory;
  private final long writeBudgetBytes;
  private final Duration clientReadTimeout;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger sessionCount = new AtomicInteger();
  private final AtomicLong pendingWriteBytes = new AtomicLong();
  private final ClientWaits writeWaits = new ClientWaits();

  public ClientLimits(NodeOptions options, MemoryPool pool) {
    MemoryLayout layout = MemoryLayout.divideCap(options.getMemoryCap());
    long descriptorCount =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    maxConnections = limitConnections(options.getMaxConnections(), descriptorCount);
    if (maxConnections < options.getMaxConnections()) {
      LOGGER
          .atWarn()
          .addKeyValue("max_connections", maxConnections)
          .addKeyValue("descriptor_limit", descriptorCount)
          .log("the limit on open files lowers max-connections");
    }
    maxMessageBytes = (int) options.common.maxMessageSize.bytes();
    sessionMemory = new ClientMemory("client sessions", layout.sessionBytes());
    requestMemory = new ClientMemory(pool);
    writeBudgetBytes = layout.directBytes() / 3;
    clientReadTimeout = options.common.clientReadTimeout;
  }

  /** Returns the connections that leave descriptors for the node's files and links. */
  static int limitConnections(int configuredCount, long descriptorCount) {
    long nodeCount = Math.min(descriptorCount / 2, MAX_NODE_DESCRIPTOR_COUNT);
    return Math.clamp(descriptorCount - nodeCount - OVERFLOW_CONNECTION_COUNT, 1, configuredCount);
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

  public void startDraining() {
    isDraining = true;
  }

  public boolean isDraining() {
    return isDraining;
  }

  /** Notes an HTTP request, which prolongs a drain. */
  public void recordRequest() {
    if (isDraining) {
      hasNewRequests.set(true);
    }
  }

  /** Counts a PostgreSQL session, which prolongs a drain until {@link #removeSession}. */
  public void addSession() {
    sessionCount.incrementAndGet();
  }

  public void removeSession() {
    sessionCount.decrementAndGet();
  }

  /**
   * Returns whether the draining node has had a request since the previous call, or has a session
   * that can send one. A pool does not test a connection that it has lent, however long it is idle.
   */
  public boolean pollRequests() {
    return hasNewRequests.getAndSet(false) || sessionCount.get() > 0;
  }

  /** Throws while the node drains, so that a client with several hosts tries its next one. */
  public void checkLoginAllowed() {
    if (isDraining) {
      throw new QueryException(SqlState.CANNOT_CONNECT_NOW, "the coordinator is shutting down");
    }
  }

  public QueryException createConnectionLimitError() {
    return new QueryException(
        SqlState.TOO_MANY_CONNECTIONS, "too many clients: max-connections=" + maxConnections);
  }

  /**
   * Returns the limit on incomplete large messages, named statements and portals, and savepoints.
   */
  public ClientMemory getSessionMemory() {
    return sessionMemory;
  }

  /**
   * Returns the limit on results, on requests that are being served, and on connections' buffers.
   */
  public ClientMemory getRequestMemory() {
    return requestMemory;
  }

  public long getSessionBytes() {
    return sessionMemory.getReservedBytes();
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

  /** Returns the size of one socket write. It shrinks as pending writes use up their budget. */
  int getMaxWriteBytes() {
    return Math.clamp(
        (writeBudgetBytes - pendingWriteBytes.get()) / FREE_BYTES_PER_WRITE_BYTE,
        MIN_WRITE_BYTES,
        MAX_WRITE_BYTES);
  }

  /** Returns the waits of the writes that a client has yet to take. */
  public ClientWaits getWriteWaits() {
    return writeWaits;
  }

  void addPendingWrite(int byteCount) {
    pendingWriteBytes.addAndGet(byteCount);
    writeWaits.startWait();
  }

  void removePendingWrite(int byteCount) {
    pendingWriteBytes.addAndGet(-byteCount);
    writeWaits.endWait();
  }
}
