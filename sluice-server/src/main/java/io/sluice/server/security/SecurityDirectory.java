package io.sluice.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.LiveConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * The files that secure a cluster. Holding a certificate that the cluster's authority signed is
 * what makes a process a node.
 */
public record SecurityDirectory(Path directory) {
  private static final Pattern PRIVATE_KEY_PEM = Pattern.compile("BEGIN PRIVATE KEY-+([^-]+)-");

  public Path getAuthorityCertificate() {
    return directory.resolve("ca.crt");
  }

  public Path getNodeCertificate() {
    return directory.resolve("node.crt");
  }

  public Path getNodeKey() {
    return directory.resolve("node.key");
  }

  public Path getUserFile() {
    return directory.resolve(LiveConfig.USER_FILE_NAME);
  }

  /** Returns the file from which {@code sluice query} reads the password of {@code userName}. */
  public Path getPasswordFile(String userName) {
    return directory.resolve(userName + ".password");
  }

  /** Returns the context of the internal port, which requires a node's certificate. */
  public SslContext createInternalServerContext() {
    return buildContext(() ->
        SslContextBuilder.forServer(getNodeCertificate().toFile(), getNodeKey().toFile())
            .trustManager(getAuthorityCertificate().toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3"));
  }

  /** Returns the context for connecting to other nodes, which are interchangeable by name. */
  public SslContext createInternalClientContext() {
    return buildContext(() ->
        SslContextBuilder.forClient()
            .keyManager(getNodeCertificate().toFile(), getNodeKey().toFile())
            .trustManager(getAuthorityCertificate().toFile())
            .endpointIdentificationAlgorithm(null)
            .protocols("TLSv1.3"));
  }

  /** Returns the context of the client ports, with {@code server.crt} if that file exists. */
  public SslContext createClientPortContext() {
    Path certificate = getClientPortCertificate();
    Path key =
        certificate.equals(getNodeCertificate()) ? getNodeKey() : directory.resolve("server.key");
    SslContext context =
        buildContext(() ->
            createServerBuilder(certificate, key)
                // The JDK keeps each client's state in the heap, and so within the memory cap.
                .sslProvider(SslProvider.JDK)
                .protocols("TLSv1.3", "TLSv1.2"));
    if (!certificate.equals(getNodeCertificate())) {
      try {
        runHandshake(context, createAcceptingContext(), ByteBufAllocator.DEFAULT);
      } catch (SSLException | DecoderException e) {
        throw new ConfigurationException("%s is not the key of %s".formatted(key, certificate), e);
      }
    }
    return context;
  }

  /** Netty's own reader of key files knows only RSA, DSA and EC. */
  private static SslContextBuilder createServerBuilder(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readCertificates(certificateFile);
      Matcher pem = PRIVATE_KEY_PEM.matcher(Files.readString(keyFile, ISO_8859_1));
      if (chain.isEmpty() || !pem.find()) {
        throw new ConfigurationException(
            "%s must hold a certificate, and %s an unencrypted PKCS #8 key in PEM"
                .formatted(certificateFile, keyFile));
      }
      PrivateKey key =
          KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1))));
      return SslContextBuilder.forServer(key, chain);
    } catch (InvalidKeySpecException e) {
      throw new ConfigurationException(
          "%s is not the key of %s".formatted(keyFile, certificateFile), e);
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigurationException(
          "cannot load %s and %s".formatted(certificateFile, keyFile), e);
    }
  }

  /** Throws unless a node with these contexts of its internal port accepts itself. */
  void checkInternalHandshake(SslContext serverContext, SslContext clientContext) {
    try {
      runHandshake(serverContext, clientContext, ByteBufAllocator.DEFAULT);
    } catch (SSLException | DecoderException e) {
      throw new ConfigurationException(
          "%s needs its key in %s, and its authority in %s"
              .formatted(getNodeCertificate(), getNodeKey(), getAuthorityCertificate()),
          e);
    }
  }

  private static SslContext createAcceptingContext() throws SSLException {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /**
   * Runs a handshake in memory, in which each certificate's holder must prove that it has the key.
   */
  static void runHandshake(
      SslContext serverContext, SslContext clientContext, ByteBufAllocator allocator)
      throws SSLException {
    EmbeddedChannel server = new EmbeddedChannel(serverContext.newHandler(allocator));
    EmbeddedChannel client = new EmbeddedChannel(clientContext.newHandler(allocator));
    try {
      while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
        EmbeddedChannel sender = client.outboundMessages().isEmpty() ? server : client;
        (sender == client ? server : client).writeInbound(sender.<Object>readOutbound());
      }
    } finally {
      releaseChannel(server);
      releaseChannel(client);
    }
  }

  /** Frees the buffers and the TLS engine of {@code channel}, which no collection would. */
  private static void releaseChannel(EmbeddedChannel channel) {
    try {
      channel.finishAndReleaseAll();
    } catch (Exception _) {
      // The channel reports a failed handshake again, and releases its buffers regardless.
    }
  }

  /** Returns a context for clients that trusts only the cluster's authority. */
  public SSLContext createTrustingContext() throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (X509Certificate authority : readCertificates(getAuthorityCertificate())) {
      authorities.setCertificateEntry("authority-" + authorities.size(), authority);
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  /** Returns the files of {@link NodeCertificates}, including the optional ones. */
  List<Path> listCertificateFiles() {
    return List.of(
        getAuthorityCertificate(),
        getNodeCertificate(),
        getNodeKey(),
        directory.resolve("server.crt"),
        directory.resolve("server.key"));
  }

  Path getClientPortCertificate() {
    Path certificate = directory.resolve("server.crt");
    return Files.exists(certificate) ? certificate : getNodeCertificate();
  }

  public static X509Certificate readCertificate(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  private static List<X509Certificate> readCertificates(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    }
  }

  /**
   * Netty uses BoringSSL where its library loads. The JDK's handshake, before it is compiled, times
   * out when a worker opens hundreds of links at once (journal/scale.md).
   */
  private SslContext buildContext(Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException("cannot load --security-directory=" + directory, e);
    }
  }
}
