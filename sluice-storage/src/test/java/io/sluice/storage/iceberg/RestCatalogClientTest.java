package io.sluice.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import io.sluice.storage.store.TransientMemory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.rest.RESTUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestCatalogClientTest {
  private final AtomicInteger tokenCount = new AtomicInteger();

  private volatile int firstValidToken = 1;
  private volatile int rejectionStatus = 401;
  private final AtomicInteger remainingRejectionCount = new AtomicInteger();
  private volatile String listReply = "{'identifiers': [{'namespace': ['default'], 'name': '%s'}]}";
  private HttpServer server;

  @AfterEach
  void stopServer() {
    if (server != null) {
      server.stop(0);
    }
  }

  @Test
  @Timeout(60)
  void renewsTokenWithoutTokenExchange() throws Exception {
    try (RestCatalogClient client = connectToServer(1)) {
      Set<String> usedTokens = new HashSet<>();
      while (usedTokens.size() < 2) {
        usedTokens.addAll(client.listTableNames());
        Thread.sleep(50);
      }
      assertThat(usedTokens).allMatch(header -> header.startsWith("Bearer token"));
    }
  }

  @Test
  void requestsNewTokenAfterRejection() throws Exception {
    try (RestCatalogClient client = connectToServer(3600)) {
      firstValidToken = tokenCount.get() + 1;
      assertThat(client.listTableNames()).containsExactly("Bearer token" + tokenCount.get());
      firstValidToken = Integer.MAX_VALUE;
      assertThatThrownBy(
              client.createLoader("t", new TransientMemory(new MemoryPool(1 << 28), null), _ -> {})
                  ::get)
          .hasMessageContaining("refuses table");
    }
  }

  @Test
  void requestsNewTokenAfterAuthenticationTimeout() throws Exception {
    try (RestCatalogClient client = connectToServer(3600)) {
      rejectionStatus = 419;
      firstValidToken = tokenCount.get() + 1;
      assertThat(client.listTableNames()).containsExactly("Bearer token" + tokenCount.get());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 502})
  void retriesStatusThatHasNoExceptionClass(int status) throws Exception {
    try (RestCatalogClient client = connectToServer(3600)) {
      rejectionStatus = status;
      remainingRejectionCount.set(2);
      assertThat(client.listTableNames()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'error': {'message': 'down', 'code': 500}}",
        "{'identifiers': null, 'message': 'down'}",
        "[]",
        "'down'"
      })
  void refusesReplyThatIsNoListOfTables(String reply) throws Exception {
    try (RestCatalogClient client = connectToServer(3600)) {
      listReply = reply;
      assertThatThrownBy(client::listTableNames).hasMessageContaining("could not read");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'identifiers': null, 'next-page-token': null}",
        "{'count': 0, 'identifiers': []}"
      })
  void acceptsEmptyListOfTables(String reply) throws Exception {
    try (RestCatalogClient client = connectToServer(3600)) {
      listReply = reply;
      assertThat(client.listTableNames()).isEmpty();
    }
  }

  @Test
  void followsPageToken() throws Exception {
    try (RestCatalogClient client = connectToServer(3600)) {
      listReply = "{'next-page-token': 'second'}";
      assertThat(client.listTableNames()).containsExactly("last");
    }
  }

  @Test
  void addsSecretsOnlyForCatalogThatUsesThem() {
    Map.of(
            "warehouse=a",
            true,
            "rest.auth.type=oauth2",
            true,
            "rest.auth.type=sigv4&rest.auth.sigv4.delegate-auth-type=oauth2",
            true,
            "rest.auth.type=sigv4",
            false,
            "rest.sigv4-enabled=true",
            false,
            "rest.auth.type=none",
            false,
            "token=own",
            false)
        .forEach((query, usesSecrets) -> {
          Map<String, String> properties = new HashMap<>(RESTUtil.decodeFormData(query));
          RestCatalogClient.addSecrets(
              properties, Map.of("ICEBERG_TOKEN", "secret", "ICEBERG_CREDENTIAL", "secret"));
          assertThat(properties.containsValue("secret")).as(query).isEqualTo(usesSecrets);
        });
  }

  private RestCatalogClient connectToServer(int tokenSeconds) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String request =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          String token = exchange.getRequestHeaders().getFirst("Authorization");
          boolean isRejected =
              exchange.getRequestMethod().equals("GET")
                  && (Integer.parseInt(token.substring("Bearer token".length())) < firstValidToken
                      || remainingRejectionCount.getAndDecrement() > 0);
          String response =
              switch (exchange.getRequestURI().getPath()) {
                case "/v1/oauth/tokens" ->
                    "{'access_token': 'token%d', 'token_type': 'bearer', 'expires_in': %d}"
                        .formatted(tokenCount.incrementAndGet(), tokenSeconds);
                case "/v1/config" -> "{'defaults': {}, 'overrides': {}}";
                default ->
                    String.valueOf(exchange.getRequestURI().getQuery()).contains("pageToken=second")
                        ? "{'identifiers': [{'namespace': ['default'], 'name': 'last'}]}"
                        : listReply.formatted(token);
              };
          exchange.sendResponseHeaders(
              request.contains("token-exchange") ? 400 : isRejected ? rejectionStatus : 200,
              response.length());
          exchange
              .getResponseBody()
              .write(response.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    String location =
        "iceberg+http://127.0.0.1:%d?credential=client:secret"
            .formatted(server.getAddress().getPort());
    return new RestCatalogClient(
        location, "", new RoutingObjectStore(location, new S3Config(null, null, false, null)));
  }
}
