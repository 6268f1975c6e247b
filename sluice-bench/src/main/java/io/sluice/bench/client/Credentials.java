package io.sluice.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.server.security.SecurityDirectory;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Properties;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The passwords and the trusted authority with which clients connect to a cluster. */
public final class Credentials {
  /** For a cluster without security. Its https URLs are verified by the JDK's authorities. */
  public static final Credentials NONE = new Credentials(null, null);

  private final @Nullable SecurityDirectory files;
  private final @Nullable SSLSocketFactory socketFactory;

  private Credentials(@Nullable SecurityDirectory files, @Nullable SSLSocketFactory socketFactory) {
    this.files = files;
    this.socketFactory = socketFactory;
  }

  /** Trusts only {@code ca.crt} in {@code directory}, and reads {@code USER.password} there. */
  public static Credentials loadCredentials(Path directory) throws IOException {
    var files = new SecurityDirectory(directory);
    try {
      return new Credentials(files, files.createTrustingContext().getSocketFactory());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load --security-directory=" + directory, e);
    }
  }

  /** Creates an unconnected request of the default user. */
  public HttpURLConnection openConnection(URI uri) throws IOException {
    var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(getSocketFactory());
    }
    connection.setRequestProperty(
        "Authorization", formatAuthorization(ClientSettings.DEFAULT_USER));
    return connection;
  }

  SSLSocketFactory getSocketFactory() {
    return socketFactory != null ? socketFactory : (SSLSocketFactory) SSLSocketFactory.getDefault();
  }

  String formatAuthorization(String user) throws IOException {
    return "Basic "
        + Base64.getEncoder().encodeToString((user + ":" + readPassword(user)).getBytes(UTF_8));
  }

  /** Adds the properties with which PostgreSQL's driver connects as {@code user}. */
  void addDriverProperties(Properties properties, String user) throws IOException {
    if (files != null) {
      properties.setProperty("password", readPassword(user));
      properties.setProperty("sslmode", "verify-ca");
      properties.setProperty("sslrootcert", files.getAuthorityCertificate().toString());
    }
  }

  private String readPassword(String user) throws IOException {
    return files == null
        ? ""
        : Files.readString(files.directory().resolve(user + ".password")).strip();
  }
}
