package io.sluice.runtime.transport;

import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NettyTransport}.
 *
 * @param port 0 takes a free port
 * @param advertisedHost the host at which peers reach this node
 * @param serverTls with {@code clientTls}, encrypts every link; both are null for plain TCP
 * @param heartbeatInterval a link that receives nothing for {@link #MISSED_HEARTBEAT_LIMIT}
 *     intervals fails; a node with hundreds of peers waits up to 4 intervals longer
 */
public record TransportConfig(
    String listenHost,
    int port,
    String advertisedHost,
    @Nullable SslContext serverTls,
    @Nullable SslContext clientTls,
    Duration heartbeatInterval) {
  public static final Duration DEFAULT_HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  public static final int MISSED_HEARTBEAT_LIMIT = 8;

  /** Creates the settings for plain TCP on a free loopback port. */
  public static TransportConfig createLoopback() {
    return new TransportConfig("127.0.0.1", 0, "127.0.0.1", null, null, DEFAULT_HEARTBEAT_INTERVAL);
  }
}
