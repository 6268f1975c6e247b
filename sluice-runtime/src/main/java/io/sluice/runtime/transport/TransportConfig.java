package io.sluice.runtime.transport;

import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyTransport}.
 *
 * @param port 0 takes a free port
 * @param advertisedHost the host at which peers reach this node
 * @param serverTls with {@code clientTls}, returns the context of each new link; both are null for
 *     plain TCP
 * @param heartbeatInterval a link that receives nothing for {@link #MISSED_HEARTBEAT_LIMIT}
 *     intervals fails; a node with hundreds of peers waits up to 4 intervals longer
 * @param retainedPeerCount with more peers than this, idle links are closed
 */
public record TransportConfig(
    String listenHost,
    int port,
    String advertisedHost,
    @Nullable Supplier<SslContext> serverTls,
    @Nullable Supplier<SslContext> clientTls,
    Duration heartbeatInterval,
    int retainedPeerCount) {
  /** Creates settings that keep idle links to up to 256 peers. */
  public TransportConfig(
      String listenHost,
      int port,
      String advertisedHost,
      @Nullable Supplier<SslContext> serverTls,
      @Nullable Supplier<SslContext> clientTls,
      Duration heartbeatInterval) {
    this(
        listenHost,
        port,
        advertisedHost,
        serverTls,
        clientTls,
        heartbeatInterval,
        DEFAULT_RETAINED_PEER_COUNT);
  }

  private static final int DEFAULT_RETAINED_PEER_COUNT = 256;
  public static final Duration DEFAULT_HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  public static final String PROTOCOL_VERSION_PROPERTY = "sluice.protocol.version";
  public static final int MISSED_HEARTBEAT_LIMIT = 8;

  /** Creates the settings for plain TCP on a free loopback port. */
  public static TransportConfig createLoopback() {
    return new TransportConfig("127.0.0.1", 0, "127.0.0.1", null, null, DEFAULT_HEARTBEAT_INTERVAL);
  }
}
