package io.sluice.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Sends records as JSON with snake_case names. */
final class JsonResponses {
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private JsonResponses() {}

  static void sendJson(Response response, HttpResponseStatus status, Object value) {
    byte[] json = JSON.writeValueAsBytes(value);
    byte[] body = Arrays.copyOf(json, json.length + 1);
    body[json.length] = '\n';
    response.sendBody(status, "application/json", body);
  }
}
