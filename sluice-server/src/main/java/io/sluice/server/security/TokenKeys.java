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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current keys of {@code --token-keys}. The previous ones outlast a failure until their {@link
 * CredentialExpiry}. Thread-safe.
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
  private final CredentialExpiry expiry;
  final PauseMonitor pauses;

  /** The start of the last successful fetch. */
  private volatile long fetchedNanos;

  private volatile JWKSet keySet = new JWKSet();

  /** False until a URL has answered. */
  private volatile boolean hasKeys;

  /** Fails for an invalid file. An outage of a URL does not prevent the start of a node. */
  TokenKeys(String location, Duration maxStaleness) {
    this.location = location;
    Runnable reloadAction;
    LongSupplier nextPollNanos;
    if (location.contains("://")) {
      HttpClient client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .followRedirects(HttpClient.Redirect.NORMAL)
              .build();
      httpClient = client;
      reloadAction = () -> fetchKeys(client);
      nextPollNanos = () -> fetchedNanos + FETCH_INTERVAL.toNanos();
      pollUrl(client);
    } else {
      httpClient = null;
      FileReloader reloader =
          FileReloader.loadAndWatch(Path.of(location), executor, this::readKeys);
      reloadAction = reloader::reloadIfChanged;
      nextPollNanos = reloader::getNextPollNanos;
    }
    expiry = new CredentialExpiry("--token-keys", nextPollNanos, maxStaleness);
    pauses = new PauseMonitor(reloadAction, executor, System::nanoTime);
  }

  /** Throws the retryable 57P03 if no current keys are known, so that no token can be judged. */
  JWKSet getKeySet() {
    if (!hasKeys) {
      throw new QueryException(
          SqlState.CANNOT_CONNECT_NOW, "the URL of --token-keys has not answered yet");
    }
    expiry.checkNotExpired();
    return keySet;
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
      hasKeys = true;
    } catch (IOException | ParseException e) {
      throw new ConfigurationException("cannot read --token-keys=" + location, e);
    }
  }

  private void pollUrl(HttpClient client) {
    long startNanos = System.nanoTime();
    fetchKeys(client);
    Duration interval = hasKeys ? FETCH_INTERVAL : FIRST_FETCH_INTERVAL;
    var _ =
        executor.schedule(
            () -> pollUrl(client),
            startNanos + interval.toNanos() - System.nanoTime(),
            TimeUnit.NANOSECONDS);
  }

  /** Ignores symmetric keys, with which every reader of the URL could sign. Never throws. */
  private void fetchKeys(HttpClient client) {
    long startNanos = System.nanoTime();
    try {
      keySet = JWKSet.parse(fetchText(client)).toPublicJWKSet();
      fetchedNanos = startNanos;
      hasKeys = true;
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
