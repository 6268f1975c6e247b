package io.sluice.bench.client;

import io.sluice.bench.result.EndMarker;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import io.sluice.cluster.api.SessionState;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import javax.net.SocketFactory;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Sends queries to Sluice's HTTP API and reads the JSON Lines response as it streams. */
final class HttpQueryClient implements QueryClient {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final String CONNECTION_FAILURE = "08006";

  private final URI baseUri;
  private final ClientSettings settings;

  /** A blocking connection, like a JDBC driver's: an asynchronous client would dominate latency. */
  private volatile @Nullable DefaultBHttpClientConnection connection;

  private @Nullable String authorization;

  private boolean hasReuseSetting = true;

  HttpQueryClient(URI baseUri, ClientSettings settings) {
    this.baseUri = baseUri;
    this.settings = settings;
  }

  @Override
  public void openSession() throws SQLException {
    try {
      getConnection();
    } catch (IOException exception) {
      throw failConnection(exception);
    }
  }

  @Override
  public QueryResult executeQuery(String sql, ResultBuilder builder) throws SQLException {
    try {
      sendQuery(sql);
      return readResult(builder);
    } catch (SQLException exception) {
      if (!hasReuseSetting || !ClientSettings.lacksReuseSetting(exception)) {
        throw exception;
      }
      hasReuseSetting = false;
      return executeQuery(sql, builder);
    }
  }

  /** The server cancels a query whose connection closes. */
  @Override
  public void cancelQuery() {
    DefaultBHttpClientConnection openConnection = connection;
    if (openConnection != null) {
      openConnection.close(CloseMode.IMMEDIATE);
    }
  }

  private void sendQuery(String sql) throws SQLException {
    Map<String, String> values = new HashMap<>(settings.sessionSettings());
    if (hasReuseSetting) {
      values.putIfAbsent(SessionState.REUSE_SETTING, "off");
    }
    byte[] body = JSON.writeValueAsBytes(Map.of("sql", sql, "settings", values));
    var request = new BasicClassicHttpRequest("POST", "/v1/query");
    request.addHeader("Host", baseUri.getAuthority());
    request.addHeader("Content-Length", body.length);
    request.setEntity(new ByteArrayEntity(body, null));
    try {
      if (authorization == null) {
        authorization = settings.credentials().formatAuthorization(settings.user());
      }
      request.addHeader("Authorization", authorization);
      getConnection().sendRequestHeader(request);
      getConnection().sendRequestEntity(request);
      getConnection().flush();
    } catch (IOException | HttpException exception) {
      throw failConnection(exception);
    }
  }

  /** Reads the response to {@link #sendQuery} and verifies its end marker. */
  private QueryResult readResult(ResultBuilder builder) throws SQLException {
    try {
      ClassicHttpResponse response = getConnection().receiveResponseHeader();
      if (response == null) {
        throw new EOFException("the connection closed before the response");
      }
      getConnection().receiveResponseEntity(response);
      try (InputStream body = response.getEntity().getContent()) {
        return readResponse(body, builder);
      } finally {
        if (response.containsHeader("Connection")) {
          close();
        }
      }
    } catch (IOException | HttpException | JacksonException exception) {
      throw failConnection(exception);
    }
  }

  private DefaultBHttpClientConnection getConnection() throws IOException {
    if (connection == null || !connection.isOpen()) {
      SocketFactory sockets =
          baseUri.getScheme().equals("https")
              ? settings.credentials().getSocketFactory()
              : SocketFactory.getDefault();
      Socket socket = sockets.createSocket(baseUri.getHost(), baseUri.getPort());
      connection = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
      connection.bind(socket);
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setSoTimeout(Math.toIntExact(settings.timeout().toMillis()));
    }
    return connection;
  }

  private SQLException failConnection(Exception cause) {
    close();
    return new SQLException(
        "POST %s/v1/query failed: %s".formatted(baseUri, cause), CONNECTION_FAILURE, cause);
  }

  static QueryResult readResponse(InputStream response, ResultBuilder builder) throws SQLException {
    long batchCount = 0;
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
        if ("batch".equals(fields.get("type"))) {
          checkSequence(fields.get("sequence"), batchCount++);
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

  private static void checkSequence(@Nullable String sequence, long expected) throws SQLException {
    if (!Long.toString(expected).equals(sequence)) {
      throw new SQLException(
          "Batch has sequence=%s, expected=%d".formatted(sequence, expected),
          ResultBuilder.DATA_CORRUPTED);
    }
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
    if (connection != null) {
      connection.close(CloseMode.IMMEDIATE);
      connection = null;
    }
  }
}
