package io.sluice.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One loopback server stands in for both STS and S3. */
class WebIdentityTest {
  private static final String CREDENTIALS =
      """
      <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
        <AccessKeyId>role-key</AccessKeyId><SecretAccessKey>role-secret</SecretAccessKey>
        <SessionToken>role-session</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration>
      </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
      """;
  private static final String LISTING =
      "<ListBucketResult><CommonPrefixes><Prefix>events/</Prefix></CommonPrefixes></ListBucketResult>";

  @TempDir private Path directory;

  @Test
  void exchangesTokenForCredentialsOfRole() throws IOException {
    assertThat(listTables(WebIdentityTest::answerRequest)).containsExactly("events");
  }

  @Test
  void failsReadIfStsIsSilent() {
    assertThatThrownBy(() -> listTables(_ -> {})).hasMessageContaining("got no credentials within");
  }

  private List<String> listTables(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Map<String, String> properties =
        Map.of(
            "aws.endpointUrlSts", endpoint.toString(),
            "aws.disableEc2Metadata", "true",
            "aws.region", "us-east-1",
            "aws.roleArn", "arn:aws:iam::123456789012:role/reader",
            "aws.webIdentityTokenFile",
                Files.writeString(directory.resolve("token"), "pod-token").toString());
    properties.forEach(System::setProperty);
    try (S3ObjectStore store =
        new S3ObjectStore(new S3Config(endpoint, null, false, null), new CredentialRegistry())) {
      return store.listDirectories("s3://tables");
    } finally {
      properties.keySet().forEach(System::clearProperty);
      server.stop(0);
    }
  }

  private static void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean hasToken =
          new String(exchange.getRequestBody().readAllBytes(), UTF_8)
              .contains("WebIdentityToken=pod-token");
      boolean hasSession =
          "role-session".equals(exchange.getRequestHeaders().getFirst("X-Amz-Security-Token"));
      exchange.sendResponseHeaders(hasToken || hasSession ? 200 : 403, 0);
      exchange.getResponseBody().write((hasToken ? CREDENTIALS : LISTING).getBytes(UTF_8));
    }
  }
}
