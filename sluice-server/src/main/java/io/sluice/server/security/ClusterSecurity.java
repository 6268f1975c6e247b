package io.sluice.server.security;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.handler.ssl.SslContext;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;

/**
 * What secures a node's client ports.
 *
 * @param certificateHash the tls-server-end-point data of the ports' certificate (RFC 5929)
 */
public record ClusterSecurity(SslContext tlsContext, byte[] certificateHash, UserDirectory users)
    implements AutoCloseable {

  public static ClusterSecurity loadSecurity(SecurityDirectory files) {
    try {
      return new ClusterSecurity(
          files.createClientPortContext(),
          TlsServerEndpoint.getChannelBindingHash(
              SecurityDirectory.readCertificate(files.getClientPortCertificate())),
          new UserDirectory(files.getUserFile(), Files.readAllBytes(files.getNodeKey())));
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigurationException("cannot load --security-directory=" + files.directory(), e);
    }
  }

  @Override
  public void close() {
    users.close();
  }
}
