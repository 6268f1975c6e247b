package io.sluice.server.security;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.handler.ssl.SslContext;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.FileReloader;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.NoSuchAlgorithmException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One version of a node's certificates and keys. A connection keeps the one with which it began.
 *
 * @param certificateHash the tls-server-end-point data of the client ports' certificate (RFC 5929),
 *     or null if its signature algorithm defines none, like Ed25519
 * @param nodeKey a secret that all nodes share and clients do not know
 */
public record NodeCertificates(
    SslContext internalServerContext,
    SslContext internalClientContext,
    SslContext clientPortContext,
    byte @Nullable [] certificateHash,
    byte[] nodeKey) {
  public static NodeCertificates loadCertificates(SecurityDirectory files) {
    try {
      return new NodeCertificates(
          files.createInternalServerContext(),
          files.createInternalClientContext(),
          files.createClientPortContext(),
          computeCertificateHash(
              SecurityDirectory.readCertificate(files.getClientPortCertificate())),
          Files.readAllBytes(files.getNodeKey()));
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigurationException("cannot load --security-directory=" + files.directory(), e);
    }
  }

  /** Also throws if a node with these files cannot connect to itself. */
  public static NodeCertificates loadWorkingCertificates(SecurityDirectory files) {
    NodeCertificates loaded = loadCertificates(files);
    files.checkInternalHandshake(loaded.internalServerContext, loaded.internalClientContext);
    return loaded;
  }

  /**
   * Returns the source of the current version. Changed files replace it only if a node with them
   * can connect to itself, which it cannot between the changes of a certificate and its key.
   */
  public static Supplier<NodeCertificates> watchCertificates(
      SecurityDirectory files, ScheduledExecutorService executor) {
    AtomicReference<@Nullable NodeCertificates> current = new AtomicReference<>();
    FileReloader.loadAndWatch(
        files.listCertificateFiles(),
        executor,
        () ->
            current.set(
                current.get() == null ? loadCertificates(files) : loadWorkingCertificates(files)));
    return () -> Objects.requireNonNull(current.get());
  }

  private static byte @Nullable [] computeCertificateHash(X509Certificate certificate)
      throws GeneralSecurityException {
    try {
      return TlsServerEndpoint.getChannelBindingHash(certificate);
    } catch (NoSuchAlgorithmException _) {
      return null;
    }
  }
}
