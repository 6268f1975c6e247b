package io.sluice.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class S3SourceTest {
  private static final String DENIAL = "<Error><Code>AccessDenied</Code></Error>";
  private static final String EMPTY_LISTING =
      "<ListBucketResult><Name>bucket</Name><IsTruncated>false</IsTruncated></ListBucketResult>";

  @Test
  void repeatsFailedListingBeforeItsInterval() throws Exception {
    AtomicBoolean isDenied = new AtomicBoolean(true);
    AtomicInteger acceptedCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body = (isDenied.get() ? DENIAL : EMPTY_LISTING).getBytes(UTF_8);
          acceptedCount.addAndGet(isDenied.get() ? 0 : 1);
          exchange.sendResponseHeaders(isDenied.get() ? 403 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (RoutingObjectStore store =
        new RoutingObjectStore(
            "s3://bucket", new S3Config(endpoint, "us-east-1", false, null, Set.of("bucket")))) {
      S3Source source = new S3Source(store, "s3://bucket/views/", "*.sql", Duration.ofHours(1));
      assertThatThrownBy(source::readFiles)
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("403");

      isDenied.set(false);
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (source.readVersion().contains("403")) {
        assertThat(System.nanoTime() - deadlineNanos).isNegative();
        Thread.sleep(50);
      }

      assertThat(source.readFiles()).isEmpty();
      assertThat(acceptedCount).hasValue(1);
    } finally {
      server.stop(0);
    }
  }
}
