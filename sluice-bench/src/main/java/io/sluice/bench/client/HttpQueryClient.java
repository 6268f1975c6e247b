package io.sluice.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.bench.result.EndMarker;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Sends queries to Sluice's HTTP API and reads the JSON Lines response as it streams. */
final class HttpQueryClient implements QueryClient {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final String CONNECTION_FAILURE = "08006";

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run).build();
  private final HttpRequest.Builder requestTemplate;
  private final Map<String, String> sessionSettings;

  HttpQueryClient(URI baseUri, ClientSettings settings) {
    sessionSettings = settings.sessionSettings();
    requestTemplate =
        HttpRequest.newBuilder(baseUri.resolve("/v1/query"))
            .timeout(settings.timeout())
            .header("Content-Type", "application/json");
    if (!settings.user().equals(ClientSettings.DEFAULT_USER)) {
      requestTemplate.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString((settings.user() + ":").getBytes(UTF_8)));
    }
  }

  @Override
  public QueryResult executeQuery(String sql, int maxRetainedBytes) throws SQLException {
    byte[] body = JSON.writeValueAsBytes(Map.of("sql", sql, "settings", sessionSettings));
    HttpRequest request =
        requestTemplate.POST(HttpRequest.BodyPublishers.ofByteArray(body)).build();
    try (InputStream response =
        client.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
      return readResponse(response, maxRetainedBytes);
    } catch (IOException | JacksonException exception) {
      throw new SQLException(
          "POST %s failed: %s".formatted(request.uri(), exception), CONNECTION_FAILURE, exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new SQLException(
          "POST %s was interrupted".formatted(request.uri()), CONNECTION_FAILURE, exception);
    }
  }

  static QueryResult readResponse(InputStream response, int maxRetainedBytes) throws SQLException {
    var builder = new ResultBuilder(maxRetainedBytes);
    int columnCount = 0;
    EndMarker marker = null;
    try (JsonParser parser = JSON.createParser(response)) {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        Map<String, String> fields = new HashMap<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          switch (name) {
            case "rows" -> readRows(parser, builder);
            case "columns" -> columnCount = countElements(parser);
            default -> fields.put(name, parser.skipChildren().getString());
          }
        }
        if ("error".equals(fields.get("type"))) {
          throw new SQLException(fields.get("message"), fields.get("sqlstate"));
        }
        marker =
            "end".equals(fields.get("type"))
                ? new EndMarker(
                    Long.parseLong(fields.getOrDefault("row_count", "-1")),
                    HexFormat.fromHexDigitsToLong(fields.getOrDefault("checksum", "")))
                : null;
      }
    }
    return builder.buildResult(columnCount, marker, true);
  }

  private static int countElements(JsonParser parser) {
    int elementCount = 0;
    while (parser.nextToken() == JsonToken.START_OBJECT) {
      parser.skipChildren();
      elementCount++;
    }
    return elementCount;
  }

  private static void readRows(JsonParser parser, ResultBuilder builder) throws SQLException {
    while (parser.nextToken() == JsonToken.START_ARRAY) {
      for (JsonToken token = parser.nextToken();
          token != JsonToken.END_ARRAY;
          token = parser.nextToken()) {
        builder.appendText(
            switch (token) {
              case VALUE_NULL -> null;
              case VALUE_TRUE -> "t";
              case VALUE_FALSE -> "f";
              case VALUE_STRING, VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getString();
              default ->
                  throw new SQLException(
                      "Row value with JSON token %s has no text form".formatted(token), "0A000");
            });
      }
      builder.finishRow();
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
