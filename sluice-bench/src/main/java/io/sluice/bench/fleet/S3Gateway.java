package io.sluice.bench.fleet;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PARTIAL;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Answers S3's GET, HEAD, conditional PUT, DELETE and listing, each after a delay. It caches where
 * objects lie, but no content. A change is confirmed only after the stripes of the previous version
 * are deleted, so no cached entry can serve that version afterwards.
 */
final class S3Gateway implements HttpHandler {
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final StripeClient stripes;
  private final String indexAddress;
  private final Duration delay;
  private final Map<String, ObjectEntry> cachedEntries = new ConcurrentHashMap<>();

  S3Gateway(StripeClient stripes, Duration delay) {
    this.stripes = stripes;
    this.indexAddress = stripes.servers().getFirst();
    this.delay = delay;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    LockSupport.parkNanos(delay.toNanos());
    String key = exchange.getRequestURI().getRawPath().replaceAll("^/|/$", "");
    switch (exchange.getRequestMethod()) {
      case "PUT" -> putObject(exchange, key);
      case "DELETE" -> {
        deletePrevious(openEntry(key, "DELETE"));
        exchange.sendResponseHeaders(HTTP_NO_CONTENT, -1);
      }
      default -> {
        if (!key.contains("/")) {
          String path =
              IndexServer.LISTING_PATH + key + "?" + exchange.getRequestURI().getRawQuery();
          HttpCalls.sendText(
              exchange,
              HTTP_OK,
              HttpCalls.readText(HttpCalls.openRequest(indexAddress, path, "GET")));
        } else if (!trySendObject(exchange, cachedEntries.get(key), true)
            && !trySendObject(exchange, fetchEntry(key), false)) {
          sendError(exchange, HTTP_NOT_FOUND, "NoSuchKey");
        }
      }
    }
  }

  /** Returns false if {@code entry} is null or outdated. A cached one is valid if its bytes are. */
  private boolean trySendObject(
      HttpExchange exchange, @Nullable ObjectEntry entry, boolean isCached) throws IOException {
    if (entry == null) {
      return false;
    }
    String range = exchange.getRequestHeaders().getFirst("Range");
    String[] bounds = (range == null ? "0-" : range.substring("bytes=".length())).split("-", -1);
    long start =
        bounds[0].isEmpty()
            ? Math.max(0, entry.size() - Long.parseLong(bounds[1]))
            : Long.parseLong(bounds[0]);
    long end =
        bounds[0].isEmpty() || bounds[1].isEmpty()
            ? entry.size()
            : Math.min(entry.size(), Long.parseLong(bounds[1]) + 1);
    boolean hasOtherTag =
        exchange.getRequestHeaders().getFirst("If-Match") instanceof String expectedTag
            && !expectedTag.contains(entry.id());
    Headers headers = exchange.getResponseHeaders();
    headers.set("ETag", entry.getEntityTag());
    if (!hasOtherTag && start < end && exchange.getRequestMethod().equals("GET")) {
      return stripes.tryReadRange(
          entry,
          start,
          end,
          () -> {
            headers.set("Content-Range", "bytes %d-%d/%d".formatted(start, end - 1, entry.size()));
            exchange.sendResponseHeaders(range == null ? HTTP_OK : HTTP_PARTIAL, end - start);
            return exchange.getResponseBody();
          });
    } else if (isCached) {
      return false;
    } else if (hasOtherTag) {
      sendError(exchange, HTTP_PRECON_FAILED, "PreconditionFailed");
    } else if (range != null) {
      sendError(exchange, RANGE_NOT_SATISFIABLE, "InvalidRange");
    } else {
      headers.set("Content-Length", Long.toString(entry.size()));
      exchange.sendResponseHeaders(HTTP_OK, -1);
    }
    return true;
  }

  private @Nullable ObjectEntry fetchEntry(String key) throws IOException {
    String text = HttpCalls.readText(openEntry(key, "GET"));
    ObjectEntry entry = text.isEmpty() ? null : ObjectEntry.parseEntry(text);
    cachedEntries.compute(key, (_, _) -> entry);
    return entry;
  }

  private void putObject(HttpExchange exchange, String key) throws IOException {
    Headers headers = exchange.getRequestHeaders();
    String decodedLength = headers.getFirst("X-Amz-Decoded-Content-Length");
    InputStream body = exchange.getRequestBody();
    ObjectEntry entry =
        new ObjectEntry(
            UUID.randomUUID().toString(),
            Long.parseLong(
                decodedLength == null ? headers.getFirst("Content-Length") : decodedLength),
            System.currentTimeMillis());
    stripes.writeObject(entry, decodedLength == null ? body : new ChunkedPayload(body));
    body.transferTo(OutputStream.nullOutputStream());
    HttpURLConnection request = openEntry(key, "PUT");
    request.setRequestProperty(IndexServer.ENTRY_HEADER, entry.formatEntry());
    for (String name : List.of("If-Match", "If-None-Match")) {
      if (headers.getFirst(name) instanceof String value) {
        request.setRequestProperty(name, value);
      }
    }
    if (request.getResponseCode() == HTTP_PRECON_FAILED) {
      stripes.deleteObject(entry);
      sendError(exchange, HTTP_PRECON_FAILED, "PreconditionFailed");
      return;
    }
    deletePrevious(request);
    exchange.getResponseHeaders().set("ETag", entry.getEntityTag());
    exchange.sendResponseHeaders(HTTP_OK, -1);
  }

  private void deletePrevious(HttpURLConnection change) throws IOException {
    String previous = HttpCalls.readText(change);
    if (!previous.isEmpty()) {
      stripes.deleteObject(ObjectEntry.parseEntry(previous));
    }
  }

  private HttpURLConnection openEntry(String key, String method) throws IOException {
    return HttpCalls.openRequest(indexAddress, IndexServer.ENTRY_PATH + key, method);
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    HttpCalls.sendText(exchange, status, "<Error><Code>" + code + "</Code></Error>");
  }
}
