package io.sluice.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RestCatalogClientTest {
  private final AtomicInteger tokenCount = new AtomicInteger();

  @Test
  @Timeout(60)
  void renewsTokenWithoutTokenExchange() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String request =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          String response =
              switch (exchange.getRequestURI().getPath()) {
                case "/v1/oauth/tokens" ->
                    "{'access_token': 'token%d', 'token_type': 'bearer', 'expires_in': 1}"
                        .formatted(tokenCount.incrementAndGet());
                case "/v1/config" -> "{'defaults': {}, 'overrides': {}}";
                default ->
                    "{'identifiers': [{'namespace': ['default'], 'name': '%s'}]}"
                        .formatted(exchange.getRequestHeaders().getFirst("Authorization"));
              };
          exchange.sendResponseHeaders(
              request.contains("token-exchange") ? 400 : 200, response.length());
          exchange
              .getResponseBody()
              .write(response.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    String location =
        "iceberg+http://127.0.0.1:%d?credential=client:secret"
            .formatted(server.getAddress().getPort());
    try (RoutingObjectStore store =
            new RoutingObjectStore(location, new S3Config(null, null, false, null));
        RestCatalogClient client = new RestCatalogClient(location, store)) {
      Set<String> usedTokens = new HashSet<>();
      while (usedTokens.size() < 2) {
        usedTokens.addAll(client.listTableNames());
        Thread.sleep(50);
      }
      assertThat(usedTokens).allMatch(header -> header.startsWith("Bearer token"));
    } finally {
      server.stop(0);
    }
  }
}
