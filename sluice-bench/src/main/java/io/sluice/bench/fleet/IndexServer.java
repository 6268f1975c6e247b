package io.sluice.bench.fleet;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The current version of each key, in memory. A key is {@code BUCKET/KEY}, and needs no escapes.
 */
final class IndexServer {
  static final String ENTRY_PATH = "/_entry/";
  static final String LISTING_PATH = "/_listing/";
  static final String ENTRY_HEADER = "Entry";

  private static final int PAGE_SIZE = 1000;

  private final ConcurrentSkipListMap<String, ObjectEntry> entries = new ConcurrentSkipListMap<>();

  /** Replies with the entry that the key had before the request, or with an empty text. */
  void serveEntry(HttpExchange exchange) throws IOException {
    String key = exchange.getRequestURI().getPath().substring(ENTRY_PATH.length());
    Headers headers = exchange.getRequestHeaders();
    ObjectEntry previous;
    boolean isAllowed;
    synchronized (this) {
      previous = entries.get(key);
      isAllowed = meetsConditions(previous, headers);
      if (isAllowed && exchange.getRequestMethod().equals("DELETE")) {
        entries.remove(key);
      } else if (isAllowed && headers.getFirst(ENTRY_HEADER) instanceof String entry) {
        entries.put(key, ObjectEntry.parseEntry(entry));
      }
    }
    HttpCalls.sendText(
        exchange,
        isAllowed ? HTTP_OK : HTTP_PRECON_FAILED,
        previous == null || !isAllowed ? "" : previous.formatEntry());
  }

  /** Answers a ListObjectsV2 request. */
  void serveListing(HttpExchange exchange) throws IOException {
    String bucket = exchange.getRequestURI().getPath().substring(LISTING_PATH.length());
    Map<String, String> parameters =
        Arrays.stream(exchange.getRequestURI().getQuery().split("&"))
            .map(pair -> pair.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair.length == 1 ? "" : pair[1]));
    String root = bucket + "/";
    String prefix = root + parameters.getOrDefault("prefix", "");
    String cursor =
        root
            + parameters.getOrDefault(
                "continuation-token", parameters.getOrDefault("start-after", ""));
    int pageSize =
        Math.min(PAGE_SIZE, Integer.parseInt(parameters.getOrDefault("max-keys", "1000")));
    StringBuilder page = new StringBuilder("<ListBucketResult><Name>" + bucket + "</Name>");
    Map.Entry<String, ObjectEntry> next =
        cursor.compareTo(prefix) < 0 ? entries.ceilingEntry(prefix) : entries.higherEntry(cursor);
    for (int count = 0; next != null && next.getKey().startsWith(prefix); count++) {
      if (count == pageSize) {
        page.append(
            "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
                .formatted(cursor.substring(root.length())));
        break;
      }
      cursor = next.getKey();
      int separator =
          parameters.containsKey("delimiter") ? cursor.indexOf('/', prefix.length()) : -1;
      if (separator >= 0) {
        page.append(
            "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>"
                .formatted(cursor.substring(root.length(), separator + 1)));
        // Follows every key below the common prefix.
        cursor = cursor.substring(0, separator + 1) + "\uffef";
      } else {
        page.append(formatObject(cursor.substring(root.length()), next.getValue()));
      }
      next = entries.higherEntry(cursor);
    }
    HttpCalls.sendText(exchange, HTTP_OK, page + "</ListBucketResult>");
  }

  private static String formatObject(String key, ObjectEntry entry) {
    return ("<Contents><Key>%s</Key><LastModified>%s</LastModified><Size>%d</Size><ETag>%s</ETag>"
            + "</Contents>")
        .formatted(
            key, Instant.ofEpochMilli(entry.modifiedMillis()), entry.size(), entry.getEntityTag());
  }

  private static boolean meetsConditions(@Nullable ObjectEntry current, Headers headers) {
    String expectedTag = headers.getFirst("If-Match");
    return current == null
        ? expectedTag == null
        : !headers.containsKey("If-None-Match")
            && (expectedTag == null || expectedTag.contains(current.id()));
  }
}
