package io.sluice.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.sluice.cluster.api.QueryFilter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/**
 * The query string of {@code GET /v1/status}.
 *
 * @param isLocal whether only the answering coordinator is inspected
 */
record StatusParameters(QueryFilter filter, boolean isLocal) {
  static final String ANY_TEXT = "(?s).{1,256}";
  private static final Map<String, String> PATTERNS =
      Map.of(
          "search", ANY_TEXT,
          "tenant", ANY_TEXT,
          "state", "active|queued|running|finished|failed|canceled",
          "min_elapsed_millis", "\\d{1,15}",
          "order", "recent|elapsed|cpu",
          "limit", "\\d{1,3}|1000",
          "scope", "cluster|local");

  static StatusParameters parseParameters(String uri) {
    Map<String, String> values = decodeValues(uri, PATTERNS);
    return new StatusParameters(
        new QueryFilter(
            "",
            values.getOrDefault("state", ""),
            values.getOrDefault("tenant", ""),
            values.getOrDefault("search", ""),
            Long.parseLong(values.getOrDefault("min_elapsed_millis", "0")),
            QueryFilter.Order.valueOf(
                values.getOrDefault("order", "recent").toUpperCase(Locale.ROOT)),
            Integer.parseInt(values.getOrDefault("limit", "100"))),
        "local".equals(values.get("scope")));
  }

  /**
   * Returns the parameters that are not empty, which must match their entries in {@code patterns}.
   */
  static Map<String, String> decodeValues(String uri, Map<String, String> patterns) {
    Map<String, String> values = new HashMap<>();
    try {
      new QueryStringDecoder(uri)
          .parameters()
          .forEach((name, list) -> values.put(name, list.getLast()));
    } catch (IllegalArgumentException _) {
      throw HttpException.createBadRequest("the query string has an invalid percent-encoding");
    }
    values.values().removeIf(String::isEmpty);
    values.forEach((name, value) -> checkParameter(name, value, patterns));
    return values;
  }

  private static void checkParameter(String name, String value, Map<String, String> patterns) {
    String pattern = patterns.get(name);
    if (pattern == null) {
      throw HttpException.createBadRequest(
          "parameter \"%s\" is not one of %s".formatted(name, new TreeSet<>(patterns.keySet())));
    } else if (!value.matches(pattern)) {
      throw HttpException.createBadRequest(
          "parameter %s=%s does not match %s".formatted(name, value, pattern));
    }
  }
}
