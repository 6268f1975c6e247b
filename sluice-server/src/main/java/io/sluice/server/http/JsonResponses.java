package io.sluice.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Sends records as JSON with snake_case names. */
final class JsonResponses {
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private JsonResponses() {}

  static void sendJson(Response response, HttpResponseStatus status, Object value) {
    byte[] body = (JSON.writeValueAsString(value) + "\n").getBytes(StandardCharsets.UTF_8);
    response.sendBody(status, "application/json", body);
  }
}
