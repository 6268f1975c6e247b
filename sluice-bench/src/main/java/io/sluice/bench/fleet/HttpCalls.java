package io.sluice.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;

/** The requests and replies of the store's processes. */
final class HttpCalls {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  private HttpCalls() {}

  /** A failure of {@code handler} gives status 503, or ends a reply that has begun. */
  static void addHandler(HttpServer server, String path, HttpHandler handler) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            try {
              handler.handle(exchange);
            } catch (IOException | RuntimeException failure) {
              System.err.println(exchange.getRequestURI() + ": " + failure);
              if (exchange.getResponseCode() < 0) {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_UNAVAILABLE, -1);
              }
            }
          }
        });
  }

  static HttpURLConnection openRequest(String address, String path, String method)
      throws IOException {
    var request =
        (HttpURLConnection) URI.create("http://" + address + path).toURL().openConnection();
    request.setRequestMethod(method);
    request.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    request.setReadTimeout(READ_TIMEOUT_MILLIS);
    return request;
  }

  /** Throws unless the status is below 400. */
  static String readText(HttpURLConnection request) throws IOException {
    try (InputStream input = request.getInputStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  static void sendText(HttpExchange exchange, int status, String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    boolean isEmpty = bytes.length == 0 || exchange.getRequestMethod().equals("HEAD");
    exchange.sendResponseHeaders(status, isEmpty ? -1 : bytes.length);
    if (!isEmpty) {
      exchange.getResponseBody().write(bytes);
    }
  }

  static void copyBytes(InputStream input, OutputStream output, long length) throws IOException {
    byte[] buffer = new byte[(int) Math.min(length, BUFFER_BYTES)];
    for (long remaining = length; remaining > 0; remaining -= buffer.length) {
      int count = (int) Math.min(remaining, buffer.length);
      if (input.readNBytes(buffer, 0, count) != count) {
        throw new EOFException("the input ended before length=" + length);
      }
      output.write(buffer, 0, count);
    }
  }
}
