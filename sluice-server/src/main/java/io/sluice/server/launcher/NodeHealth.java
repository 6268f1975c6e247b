package io.sluice.server.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The body of a node's {@code /health}. */
record NodeHealth(JsonNode body) {
  private static final int TIMEOUT_MILLIS = 5_000;

  /** Returns the answer of {@code node}, unless there is none or another node has its port. */
  static Optional<NodeHealth> fetchHealth(NodeDefinition node) {
    return fetchFromPort(node).filter(health -> health.isFromNode(node));
  }

  /** Returns the answer of whichever node has the HTTP port of {@code node}. */
  static Optional<NodeHealth> fetchFromPort(NodeDefinition node) {
    try {
      URI uri = new URI("http", null, node.host(), node.httpPort(), "/health", null, null);
      HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return Optional.of(new NodeHealth(JsonMapper.shared().readTree(body)));
      }
    } catch (IOException | URISyntaxException | JacksonException _) {
      return Optional.empty();
    }
  }

  boolean isReady() {
    return body.path("ready").asBoolean(false);
  }

  /** Returns whether a coordinator has loaded the catalog, and has {@code workerCount} workers. */
  boolean hasWorkers(long workerCount) {
    return body.path("catalog_loaded").asBoolean(false)
        && body.path("active_worker_count").asInt(0) >= workerCount;
  }

  List<String> listRefusedConfigParts() {
    return body.path("refused_config_parts").valueStream().map(JsonNode::asString).toList();
  }

  int getFillPercent() {
    return body.path("fill_percent").asInt(100);
  }

  int getDegradedPercent() {
    return body.path("degraded_percent").asInt(0);
  }

  /** An earlier release cannot divide its units, and so is not waited for. */
  int getHalvedPercent() {
    return body.path("halved_percent").asInt(100);
  }

  /** All local clusters have the same node ids. An earlier release reports no cluster id. */
  private boolean isFromNode(NodeDefinition node) {
    String clusterId = body.path("cluster_id").asString("");
    return body.path("node_id").asString("").equals(node.nodeId())
        && (clusterId.isEmpty() || node.hasClusterId(clusterId));
  }
}
