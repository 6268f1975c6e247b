package io.sluice.bench.fleet;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps stripes as files. The query of a GET is {@code START,LENGTH}. */
record StripeServer(Path directory) implements HttpHandler {
  static final String PATH = "/_stripe/";

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    String name = exchange.getRequestURI().getPath().substring(PATH.length());
    if (!name.matches("[0-9a-f-]+")) {
      exchange.sendResponseHeaders(HTTP_NOT_FOUND, -1);
      return;
    }
    Path file = directory.resolve(name);
    switch (exchange.getRequestMethod()) {
      case "PUT" -> {
        long length = Long.parseLong(exchange.getRequestHeaders().getFirst("Content-Length"));
        try (OutputStream output = new FileOutputStream(file.toFile())) {
          HttpCalls.copyBytes(exchange.getRequestBody(), output, length);
        }
        exchange.sendResponseHeaders(HTTP_NO_CONTENT, -1);
      }
      case "DELETE" -> {
        Files.deleteIfExists(file);
        exchange.sendResponseHeaders(HTTP_NO_CONTENT, -1);
      }
      default -> sendRange(exchange, file);
    }
  }

  private static void sendRange(HttpExchange exchange, Path file) throws IOException {
    if (!Files.exists(file)) {
      exchange.sendResponseHeaders(HTTP_NOT_FOUND, -1);
      return;
    }
    String[] range = exchange.getRequestURI().getQuery().split(",");
    long length = Long.parseLong(range[1]);
    try (InputStream input = new FileInputStream(file.toFile())) {
      input.skipNBytes(Long.parseLong(range[0]));
      exchange.sendResponseHeaders(HTTP_OK, length);
      HttpCalls.copyBytes(input, exchange.getResponseBody(), length);
    }
  }
}
