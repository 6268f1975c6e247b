package io.sluice.server.security;

import com.nimbusds.jose.jwk.JWKSet;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.FileReloader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current keys of {@code --token-keys}. A version that cannot be read changes nothing.
 * Thread-safe.
 */
final class TokenKeys implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenKeys.class);
  private static final int FETCH_INTERVAL_SECONDS = 10;
  private static final int FETCH_TIMEOUT_MILLIS = 5000;
  private static final int MAX_REPLY_BYTES = 256 << 10;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sluice-token-keys").daemon().factory());
  private final @Nullable FileReloader reloader;
  private volatile JWKSet keySet = new JWKSet();

  /** Fails for an invalid file. An outage of a URL does not prevent the start of a node. */
  TokenKeys(String location) {
    if (location.contains("://")) {
      reloader = null;
      fetchKeys(location);
      var _ =
          executor.scheduleWithFixedDelay(
              () -> fetchKeys(location),
              FETCH_INTERVAL_SECONDS,
              FETCH_INTERVAL_SECONDS,
              TimeUnit.SECONDS);
    } else {
      reloader = FileReloader.loadAndWatch(Path.of(location), executor, () -> readKeys(location));
    }
  }

  JWKSet getKeySet() {
    if (reloader != null) {
      reloader.awaitOverduePoll();
    }
    return keySet;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void readKeys(String path) {
    try {
      keySet = JWKSet.parse(Files.readString(Path.of(path)));
    } catch (IOException | ParseException e) {
      throw new ConfigurationException("cannot read --token-keys=" + path, e);
    }
  }

  /** Ignores symmetric keys, with which every reader of {@code url} could sign. */
  private void fetchKeys(String url) {
    try {
      keySet =
          JWKSet.load(
                  URI.create(url).toURL(),
                  FETCH_TIMEOUT_MILLIS,
                  FETCH_TIMEOUT_MILLIS,
                  MAX_REPLY_BYTES)
              .toPublicJWKSet();
    } catch (IOException | ParseException | RuntimeException e) {
      LOGGER
          .atError()
          .addKeyValue("url", url)
          .addKeyValue("reason", e.toString())
          .log("cannot fetch --token-keys; keeping the previous keys");
    }
  }
}
