package io.sluice.server.security;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.NoSuchAlgorithmException;
import java.security.cert.X509Certificate;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What secures a node's client ports.
 *
 * @param certificateHash the tls-server-end-point data of the ports' certificate (RFC 5929), or
 *     null if its signature algorithm defines none, like Ed25519
 * @param handshakeExecutor runs the cryptography of TLS handshakes, which takes too long for a
 *     network thread
 */
public record ClusterSecurity(
    SslContext tlsContext,
    byte @Nullable [] certificateHash,
    UserDirectory users,
    ExecutorService handshakeExecutor)
    implements AutoCloseable {

  /** Beyond {@code maxQueuedHandshakeCount}, a handshake runs on its network thread. */
  public static ClusterSecurity loadSecurity(
      SecurityDirectory files, int handshakeThreadCount, int maxQueuedHandshakeCount) {
    try {
      return new ClusterSecurity(
          files.createClientPortContext(),
          computeCertificateHash(
              SecurityDirectory.readCertificate(files.getClientPortCertificate())),
          new UserDirectory(files.getUserFile(), Files.readAllBytes(files.getNodeKey())),
          startHandshakeExecutor(handshakeThreadCount, maxQueuedHandshakeCount));
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigurationException("cannot load --security-directory=" + files.directory(), e);
    }
  }

  private static byte @Nullable [] computeCertificateHash(X509Certificate certificate)
      throws GeneralSecurityException {
    try {
      return TlsServerEndpoint.getChannelBindingHash(certificate);
    } catch (NoSuchAlgorithmException _) {
      return null;
    }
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
  public SslHandler createTlsHandler(ByteBufAllocator allocator) {
    SslHandler handler = tlsContext.newHandler(allocator, handshakeExecutor);
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  @Override
  public void close() {
    users.close();
    handshakeExecutor.shutdownNow();
  }
}
