package io.sluice.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sluice.execution.result.ResultFile;
import io.sluice.execution.result.ResultFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A client of the HTTP API that verifies each result against its end marker. */
public final class QueryClient {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  /** A value: its PostgreSQL text form or null, and the kind of JSON token that carried it. */
  public record Cell(@Nullable String text, JsonToken token) {}

  /** The row count and checksum of a verified result, and the server's warning about it. */
  public record EndMarker(long rowCount, String checksum, @Nullable String warning) {
    String formatSummary() {
      return "(%d row%s, checksum %s verified)"
          .formatted(rowCount, rowCount == 1 ? "" : "s", checksum);
    }
  }

  /** Receives a result as it arrives, before it is verified. */
  public interface RowConsumer {
    void acceptSchema(String queryId, List<String> columnNames);

    void acceptRow(List<Cell> row);
  }

  private final URI baseUri;
  private final String authorization;
  private final @Nullable SSLSocketFactory socketFactory;

  /** Creates a client; without {@code socketFactory}, https trusts the JDK's authorities. */
  public QueryClient(
      URI baseUri, String user, String password, @Nullable SSLSocketFactory socketFactory) {
    this.baseUri = baseUri;
    this.authorization =
        "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
    this.socketFactory = socketFactory;
  }

  /**
   * Runs {@code sql} and passes its rows to {@code consumer}.
   *
   * @throws IOException if the query fails, or its result is incomplete or differs from the marker
   */
  public EndMarker executeQuery(String sql, Map<String, String> settings, RowConsumer consumer)
      throws IOException {
    return readLines(sendQuery(Map.of("sql", sql, "settings", settings)), consumer);
  }

  /**
   * Runs {@code sql}, and writes its result to the empty {@code file} in the format of {@code
   * protocol}.
   *
   * @throws IOException if the query fails, or the file is incomplete or differs from its marker
   */
  public EndMarker downloadResult(
      String sql, Map<String, String> settings, ResultFormat.Protocol protocol, Path file)
      throws IOException {
    HttpURLConnection connection =
        sendQuery(
            Map.of(
                "sql",
                sql,
                "settings",
                settings,
                "format",
                protocol.name().toLowerCase(Locale.ROOT)));
    if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
      try (InputStream body = openBody(connection)) {
        JsonNode error = JSON.readTree(body);
        throw createQueryError(
            error.path("message").asString(),
            error.path("sqlstate").asString(),
            error.path("position").asString(null));
      } catch (JacksonException e) {
        throw new IOException("the server answered with status=" + connection.getResponseCode(), e);
      }
    }
    try (InputStream body = connection.getInputStream();
        FileChannel channel =
            FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
        Arena arena = Arena.ofConfined()) {
      body.transferTo(Channels.newOutputStream(channel));
      channel.force(false);
      ResultFile.Inventory inventory =
          ResultFile.readInventory(
              protocol, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
      Map<String, String> marker = inventory.endMarker();
      return verifyEnd(
          new EndMarker(
              inventory.rowCount(),
              HexFormat.of().toHexDigits(inventory.checksum()),
              marker.get(ResultFile.WARNING_KEY)),
          marker.get(ResultFile.ROW_COUNT_KEY),
          marker.get(ResultFile.CHECKSUM_KEY));
    } catch (IOException e) {
      throw new IOException(
          "the result is incomplete: "
              + describeFailure(connection.getHeaderField("Sluice-Query-Id"), e),
          e);
    }
  }

  /** Returns the error of a query whose download has failed with {@code cause}, if it has one. */
  private String describeFailure(@Nullable String queryId, IOException cause) {
    try (InputStream body = openConnection("/v1/query/" + queryId).getInputStream()) {
      JsonNode query = JSON.readTree(body);
      // The client's own failure also cancels the query.
      return query.hasNonNull("error_message")
          ? "%s; the query ended with: %s (SQLSTATE %s)"
              .formatted(
                  cause.getMessage(),
                  query.path("error_message").asString(),
                  query.path("sqlstate").asString())
          : String.valueOf(cause.getMessage());
    } catch (IOException | JacksonException _) {
      return String.valueOf(cause.getMessage());
    }
  }

  private static EndMarker verifyEnd(
      EndMarker received, @Nullable String rowCount, @Nullable String checksum) throws IOException {
    if (!Long.toString(received.rowCount()).equals(rowCount)
        || !received.checksum().equals(checksum)) {
      throw new IOException(
          "received %s, but the end marker is row_count=%s checksum=%s"
              .formatted(received, rowCount, checksum));
    }
    return received;
  }

  private static IOException createQueryError(
      @Nullable String message, @Nullable String sqlState, @Nullable String position) {
    return new IOException(
        "%s (SQLSTATE %s%s)"
            .formatted(message, sqlState, position == null ? "" : ", position " + position));
  }

  private HttpURLConnection sendQuery(Map<String, Object> request) throws IOException {
    HttpURLConnection connection = openConnection("/v1/query");
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(JSON.writeValueAsBytes(request));
    }
    return connection;
  }

  private static EndMarker readLines(HttpURLConnection connection, RowConsumer consumer)
      throws IOException {
    try (JsonParser parser = JSON.createParser(openBody(connection))) {
      return new ResultReader(parser, consumer).readResult();
    } catch (JacksonException e) {
      throw new IOException("the result is incomplete: " + e.getOriginalMessage(), e);
    }
  }

  /** Returns a one-line summary of a running query's progress. */
  public String describeProgress(String queryId) throws IOException {
    try (InputStream body = openConnection("/v1/query/" + queryId).getInputStream()) {
      JsonNode query = JSON.readTree(body);
      long scannedCount = query.path("scanned_row_count").asLong(0);
      long estimatedCount = query.path("estimated_row_count").asLong(0);
      return "%s for %.1f s: %s%.1f s of CPU"
          .formatted(
              query.path("state").asString(""),
              query.path("elapsed_millis").asDouble(0) / 1000,
              query.hasNonNull("scanned_row_count")
                  ? describeScan(scannedCount, estimatedCount)
                  : "",
              query.path("cpu_millis").asDouble(0) / 1000);
    } catch (JacksonException e) {
      throw new IOException(e);
    }
  }

  private static String describeScan(long scannedCount, long estimatedCount) {
    return "%,d rows scanned%s, "
        .formatted(
            scannedCount,
            scannedCount < estimatedCount
                ? " (%d%%)".formatted(100 * scannedCount / estimatedCount)
                : "");
  }

  private HttpURLConnection openConnection(String path) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) baseUri.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection && socketFactory != null) {
      secureConnection.setSSLSocketFactory(socketFactory);
    }
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", authorization);
    return connection;
  }

  private static InputStream openBody(HttpURLConnection connection) throws IOException {
    InputStream errorBody = connection.getResponseCode() < 400 ? null : connection.getErrorStream();
    return errorBody == null ? connection.getInputStream() : errorBody;
  }

  /** Reads the lines of one response. */
  private static final class ResultReader {
    private final JsonParser parser;
    private final RowConsumer consumer;
    private final HashStream64 hasher = Hashing.xxh64().hashStream();
    private long rowCount;
    private long checksum;

    ResultReader(JsonParser parser, RowConsumer consumer) {
      this.parser = parser;
      this.consumer = consumer;
    }

    EndMarker readResult() throws IOException {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        Map<String, String> fields = new HashMap<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          switch (name) {
            case "rows" -> readRows();
            case "columns" ->
                consumer.acceptSchema(
                    fields.getOrDefault("query_id", ""),
                    parser.<JsonNode>readValueAsTree().findValuesAsString("name"));
            default -> fields.put(name, parser.getString());
          }
        }
        if ("error".equals(fields.get("type"))) {
          throw createQueryError(
              fields.get("message"), fields.get("sqlstate"), fields.get("position"));
        } else if ("end".equals(fields.get("type"))) {
          return verifyEnd(
              new EndMarker(rowCount, HexFormat.of().toHexDigits(checksum), fields.get("warning")),
              fields.get("row_count"),
              fields.get("checksum"));
        }
      }
      throw new IOException("the result is incomplete: the response has no end marker");
    }

    private void readRows() {
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        List<Cell> row = new ArrayList<>();
        hasher.reset();
        for (JsonToken token = parser.nextToken();
            token != JsonToken.END_ARRAY;
            token = parser.nextToken()) {
          String text =
              switch (token) {
                case VALUE_NULL -> null;
                case VALUE_TRUE -> "t";
                case VALUE_FALSE -> "f";
                default -> parser.getString();
              };
          byte[] bytes = text == null ? new byte[0] : text.getBytes(UTF_8);
          // The hash stream is little-endian, and the lengths are big-endian.
          hasher.putInt(Integer.reverseBytes(text == null ? -1 : bytes.length)).putBytes(bytes);
          row.add(new Cell(text, token));
        }
        rowCount++;
        checksum += hasher.getAsLong();
        consumer.acceptRow(row);
      }
    }
  }
}
