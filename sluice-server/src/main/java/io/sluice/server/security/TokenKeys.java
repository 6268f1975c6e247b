package io.sluice.server.security;

import com.nimbusds.jose.jwk.JWKSet;
import io.netty.handler.codec.http.HttpStatusClass;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.FileReloader;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current keys of {@code --token-keys}. A version that cannot be read changes nothing.
 * Thread-safe.
 */
final class TokenKeys implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenKeys.class);
  private static final Duration FETCH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FIRST_FETCH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_REPLY_BYTES = 256 << 10;

  private final String location;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sluice-token-keys").daemon().factory());
  private final @Nullable HttpClient httpClient;
  final PauseMonitor pauses;

  /** Null until a URL has answered. */
  private volatile @Nullable JWKSet keySet;

  /** Fails for an invalid file. An outage of a URL does not prevent the start of a node. */
  TokenKeys(String location) {
    this.location = location;
    Runnable reloadAction;
    if (location.contains("://")) {
      HttpClient client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .followRedirects(HttpClient.Redirect.NORMAL)
              .build();
      httpClient = client;
      reloadAction = () -> fetchKeys(client);
      pollUrl(client);
    } else {
      httpClient = null;
      reloadAction =
          FileReloader.loadAndWatch(Path.of(location), executor, this::readKeys)::reloadIfChanged;
    }
    pauses = new PauseMonitor(reloadAction, executor, System::nanoTime);
  }

  /** Throws the retryable 57P03 if no keys are known, so that no token can be judged. */
  JWKSet getKeySet() {
    JWKSet keys = keySet;
    if (keys == null) {
      throw new QueryException(
          SqlState.CANNOT_CONNECT_NOW, "the URL of --token-keys has not answered yet");
    }
    return keys;
  }

  @Override
  public void close() {
    pauses.close();
    executor.shutdownNow();
    if (httpClient != null) {
      httpClient.shutdownNow();
    }
  }

  private void readKeys() {
    try {
      keySet = JWKSet.parse(Files.readString(Path.of(location).toAbsolutePath()));
    } catch (IOException | ParseException e) {
      throw new ConfigurationException("cannot read --token-keys=" + location, e);
    }
  }

  private void pollUrl(HttpClient client) {
    long startNanos = System.nanoTime();
    fetchKeys(client);
    Duration interval = keySet == null ? FIRST_FETCH_INTERVAL : FETCH_INTERVAL;
    var _ =
        executor.schedule(
            () -> pollUrl(client),
            startNanos + interval.toNanos() - System.nanoTime(),
            TimeUnit.NANOSECONDS);
  }

  /** Ignores symmetric keys, with which every reader of the URL could sign. Never throws. */
  private void fetchKeys(HttpClient client) {
    try {
      keySet = JWKSet.parse(fetchText(client)).toPublicJWKSet();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (Exception | Error e) {
      LOGGER
          .atError()
          .addKeyValue("url", location)
          .addKeyValue("reason", e.toString())
          .log("cannot fetch --token-keys; keeping the previous keys");
    }
  }

  /** The timeout of a request would end with the reply's headers. */
  private String fetchText(HttpClient client)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture<HttpResponse<String>> pendingReply =
        client.sendAsync(
            HttpRequest.newBuilder(URI.create(location)).build(),
            BodyHandlers.limiting(BodyHandlers.ofString(), MAX_REPLY_BYTES));
    try {
      HttpResponse<String> reply = pendingReply.get(FETCH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      if (HttpStatusClass.valueOf(reply.statusCode()) != HttpStatusClass.SUCCESS) {
        throw new IOException("the reply has status=" + reply.statusCode());
      }
      return reply.body();
    } finally {
      pendingReply.cancel(true);
    }
  }
}
