package io.sluice.bench.client;

import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.sql.SQLException;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** A query over HTTP whose client reads nothing until it is told to. */
public final class StalledQuery {
  private final HttpURLConnection connection;

  /** Sends the request, and does not wait for the response. */
  public StalledQuery(
      URI baseUri, Credentials credentials, String sql, Map<String, String> settings)
      throws IOException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("sql", sql, "settings", settings));
    connection = credentials.openConnection(baseUri.resolve("/v1/query"));
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(body.length);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(body);
    }
  }

  /**
   * Reads the whole result, verifies its end marker, and keeps at most {@code maxRetainedBytes}.
   */
  public QueryResult readResult(int maxRetainedBytes) throws IOException, SQLException {
    boolean isRefused = connection.getResponseCode() >= HttpURLConnection.HTTP_BAD_REQUEST;
    try (InputStream response =
        isRefused ? connection.getErrorStream() : connection.getInputStream()) {
      return HttpQueryClient.readResponse(response, new ResultBuilder(maxRetainedBytes));
    }
  }
}
