package io.sluice.bench.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.OptionalInt;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The monitoring and cancellation endpoints of one node. Thread-safe. */
public record NodeApi(URI baseUri, Credentials credentials) {
  private static final int TIMEOUT_MILLIS = 10_000;

  /** Returns the nodes that a coordinator knows, and its own queries. */
  public JsonNode fetchStatus() throws IOException {
    return JsonMapper.shared().readTree(fetchText("/v1/status?scope=local"));
  }

  /** Returns the sum of the node's metrics that are called one of {@code names}. */
  public double sumMetrics(Set<String> names) throws IOException {
    return fetchText("/metrics")
        .lines()
        .filter(line -> names.contains(line.split("[ {]", 2)[0]))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Returns how far the node has filled its disk tier, unless its release does not report that. */
  public OptionalInt fetchFillPercent() throws IOException {
    return JsonMapper.shared().readTree(fetchText("/health")).path("fill_percent").intValueOpt();
  }

  public boolean fetchReadiness() throws IOException {
    return JsonMapper.shared().readTree(fetchText("/health")).path("ready").asBoolean(false);
  }

  /** Asks a coordinator to cancel a query, which may run on another one, or may have ended. */
  public void cancelQuery(String queryId) throws IOException {
    HttpURLConnection connection = openConnection("/v1/query/" + queryId);
    connection.setRequestMethod("DELETE");
    connection.getResponseCode();
    connection.disconnect();
  }

  private String fetchText(String path) throws IOException {
    try (InputStream body = openConnection(path).getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private HttpURLConnection openConnection(String path) throws IOException {
    HttpURLConnection connection = credentials.openConnection(baseUri.resolve(path));
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    return connection;
  }
}
