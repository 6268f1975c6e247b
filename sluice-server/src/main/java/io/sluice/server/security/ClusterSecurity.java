package io.sluice.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.sluice.server.config.ConfigPart;
import io.sluice.server.config.TokenOptions;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What secures a node's client ports.
 *
 * @param certificates returns the version for a new connection
 * @param tokens null unless the node is a coordinator with {@code --token-keys}
 * @param handshakeExecutor runs the cryptography of TLS handshakes, which takes too long for a
 *     network thread
 */
public record ClusterSecurity(
    Supplier<NodeCertificates> certificates,
    UserDirectory users,
    @Nullable TokenVerifier tokens,
    ExecutorService handshakeExecutor)
    implements AutoCloseable {

  /** Beyond {@code maxQueuedHandshakeCount}, a handshake runs on its network thread. */
  public static ClusterSecurity loadSecurity(
      ConfigPart users,
      TokenOptions tokenOptions,
      Duration maxCredentialStaleness,
      Supplier<NodeCertificates> certificates,
      int handshakeThreadCount,
      int maxQueuedHandshakeCount) {
    return new ClusterSecurity(
        certificates,
        new UserDirectory(users, () -> certificates.get().nodeKey(), maxCredentialStaleness),
        tokenOptions.keyLocation == null
            ? null
            : new TokenVerifier(tokenOptions.keyLocation, tokenOptions, maxCredentialStaleness),
        startHandshakeExecutor(handshakeThreadCount, maxQueuedHandshakeCount));
  }

  private static ExecutorService startHandshakeExecutor(int threadCount, int queueCapacity) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(queueCapacity),
            Thread.ofPlatform().name("sluice-tls").daemon().factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());
    executor.prestartAllCoreThreads();
    return executor;
  }

  /** Returns a handler without a timeout: the connection's own deadline covers the handshake. */
  public SslHandler createTlsHandler(NodeCertificates version, ByteBufAllocator allocator) {
    SslHandler handler = version.clientPortContext().newHandler(allocator, handshakeExecutor);
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  @Override
  public void close() {
    users.close();
    if (tokens != null) {
      tokens.close();
    }
    handshakeExecutor.shutdownNow();
  }
}
