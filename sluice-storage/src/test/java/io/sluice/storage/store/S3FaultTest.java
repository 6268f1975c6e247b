package io.sluice.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.S3SegmentStore;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

class S3FaultTest {
  private HttpServer server;
  private S3ObjectStore store;
  private volatile HttpHandler handler;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 512);
    server.createContext("/", exchange -> handler.handle(exchange));
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        new S3ObjectStore(
            new S3Config(endpoint, null, false, () -> AwsBasicCredentials.create("a", "b")),
            new CredentialRegistry());
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void rejectsIncompleteListing(String body) {
    handler = exchange -> sendReply(exchange, 200, body);
    assertListingsFail(SqlState.IO_ERROR);
  }

  @Test
  void distrustsModificationTimeOfMultipartUpload() {
    String entry =
        "<Contents><Key>t/%s</Key><Size>1</Size><ETag>\"%s\"</ETag><LastModified>1970-01-01T00:00:01Z</LastModified></Contents>";
    String hash = "0a".repeat(16);
    String body =
        "<ListBucketResult>%s%s</ListBucketResult>"
            .formatted(entry.formatted("a", hash), entry.formatted("b", hash + "-2"));
    handler = exchange -> sendReply(exchange, 200, body);
    List<Long> arrivalTimes = new ArrayList<>();
    store.visitObjects("s3://bucket/t", (_, _, _, _, nanos) -> arrivalTimes.add(nanos));
    assertThat(arrivalTimes).containsExactly(1_000_000_000L, ListingPass.BACKDATED_TIME);
  }

  @Test
  void reportsListingWithoutItsBodyAsReadError() {
    handler =
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().flush();
          exchange.close();
        };
    assertListingsFail(SqlState.IO_ERROR);
  }

  @ParameterizedTest
  @CsvSource({"AccessDenied,INSUFFICIENT_PRIVILEGE", "RequestTimeTooSkewed,IO_ERROR"})
  void reportsDeniedListingAsPermanent(String code, SqlState expected) {
    handler = exchange -> sendReply(exchange, 403, "<Error><Code>" + code + "</Code></Error>");
    assertListingsFail(expected);
  }

  @Test
  void rejectsOtherVersionIfServerIgnoresCondition() {
    handler =
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "\"new\"");
          sendReply(exchange, 206, "x");
        };
    assertThat(readByte("a", "new")).isEqualTo('x');
    assertState(() -> readByte("a", "\"old\""), SqlState.UNDEFINED_FILE);
  }

  @Test
  void retriesEachOfManyThrottledReads() {
    Map<String, Integer> attemptCounts = new ConcurrentHashMap<>();
    handler =
        exchange -> {
          if (attemptCounts.merge(exchange.getRequestURI().getPath(), 1, Integer::sum) > 2) {
            sendReply(exchange, 206, "x");
          } else {
            sendReply(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
          }
        };
    assertThat(
            IntStream.range(0, 200)
                .boxed()
                .gather(Gatherers.mapConcurrent(200, index -> readByte("key" + index, "1"))))
        .containsOnly('x');
  }

  @ParameterizedTest
  @CsvSource({"503,SlowDown", "503,ServiceUnavailable", "429,TooManyRequests"})
  void countsNoThrottledReplyAsAttempt(int status, String code) {
    AtomicInteger requestCount = new AtomicInteger();
    handler =
        exchange -> {
          int requestNumber = requestCount.incrementAndGet();
          if (requestNumber > 6) {
            sendReply(exchange, 206, "x");
          } else if (requestNumber % 2 == 0) {
            sendReply(exchange, 500, "<Error><Code>InternalError</Code></Error>");
          } else {
            sendReply(exchange, status, "<Error><Code>" + code + "</Code></Error>");
          }
        };
    assertThat(readByte("a", "1")).isEqualTo('x');
  }

  @Test
  void reportsThrottledReplyAfterTimeout() {
    handler = exchange -> sendReply(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
    assertThatThrownBy(() ->
            ThrottlingTimeout.runWithTimeout(Duration.ofMillis(300), () -> readByte("a", "1")))
        .hasMessageContaining("503");
  }

  @Test
  void limitsAttemptsAfterOtherErrors() {
    AtomicInteger requestCount = new AtomicInteger();
    handler =
        exchange -> {
          requestCount.incrementAndGet();
          sendReply(exchange, 500, "<Error><Code>InternalError</Code></Error>");
        };
    assertState(() -> readByte("a", "1"), SqlState.IO_ERROR);
    assertThat(requestCount).hasValue(4);
  }

  @Test
  void resumesBrokenReplyAtItsOffset() {
    String content = "abcdefgh";
    handler =
        exchange -> {
          String range = exchange.getRequestHeaders().getFirst("Range");
          int start = Integer.parseInt(range.substring("bytes=".length(), range.indexOf('-')));
          exchange.sendResponseHeaders(206, content.length() - start);
          exchange.getResponseBody().write(content.charAt(start));
          exchange.getResponseBody().flush();
          exchange.close();
        };
    byte[] bytes = new byte[content.length()];
    store.openObject(new StoredObject("s3://bucket/a", 8, "1")).readFully(0, bytes, 0, 8);
    assertThat(bytes).asString().isEqualTo(content);
  }

  @Test
  void continuesSlowReplyOnAnotherConnection() {
    int length = 1000;
    AtomicInteger requestCount = new AtomicInteger();
    handler =
        exchange -> {
          String range = exchange.getRequestHeaders().getFirst("Range");
          int start = Integer.parseInt(range.substring("bytes=".length(), range.indexOf('-')));
          boolean isSlow = requestCount.incrementAndGet() == 1;
          exchange.sendResponseHeaders(206, length - start);
          for (int position = start; position < length; position++) {
            exchange.getResponseBody().write(position);
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(isSlow ? Duration.ofMillis(100).toNanos() : 0);
          }
          exchange.close();
        };
    byte[] bytes = new byte[length];
    store.openObject(new StoredObject("s3://bucket/a", length, "1")).readFully(0, bytes, 0, length);
    assertThat(IntStream.range(0, length)).allMatch(index -> bytes[index] == index.byteValue());
    assertThat(requestCount).hasValueGreaterThan(1);
  }

  @Test
  void recognizesOwnObjectAfterLostReply() {
    AtomicInteger putCount = new AtomicInteger();
    handler =
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          if (exchange.getRequestMethod().equals("GET")) {
            sendReply(exchange, 200, "x");
          } else if (putCount.incrementAndGet() == 1) {
            exchange.close();
          } else {
            assertThat(exchange.getRequestHeaders().getFirst("If-None-Match")).isEqualTo("*");
            sendReply(exchange, putCount.get() == 2 ? 409 : 412, "<Error></Error>");
          }
        };
    SegmentStore segments = new S3SegmentStore(store, "s3://bucket/store");
    assertThat(segments.putIfAbsent(new ObjectKey("a"), new byte[] {'x'})).isTrue();
    assertThat(putCount).hasValue(3);
    assertThat(segments.putIfAbsent(new ObjectKey("a"), new byte[] {'y'})).isFalse();
  }

  @Test
  void abortsRunningReadWhenItIsCanceled() {
    ReadCancellation cancellation = new ReadCancellation();
    AtomicInteger requestCount = new AtomicInteger();
    handler =
        _ -> {
          requestCount.incrementAndGet();
          cancellation.cancelReads();
        };
    assertThatThrownBy(() -> cancellation.runReads(() -> readByte("a", "1")))
        .hasMessageContaining("the read was canceled")
        .satisfies(failure ->
            assertThat(Arrays.toString(failure.getCause().getSuppressed()))
                .doesNotContain("timed out"));
    assertThat(requestCount).hasValue(1);
  }

  private char readByte(String key, String version) {
    byte[] bytes = new byte[1];
    store.openObject(new StoredObject("s3://bucket/" + key, 1, version)).readFully(0, bytes, 0, 1);
    return (char) bytes[0];
  }

  private void assertListingsFail(SqlState expected) {
    assertState(() -> store.listObjects("s3://bucket/t"), expected);
    assertState(() -> store.listDirectories("s3://bucket/t"), expected);
  }

  private static void assertState(ThrowingCallable action, SqlState expected) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            QueryException.class, failure -> assertThat(failure.getSqlState()).isEqualTo(expected));
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
