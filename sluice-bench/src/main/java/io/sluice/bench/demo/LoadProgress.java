package io.sluice.bench.demo;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import tools.jackson.databind.json.JsonMapper;

/** Prints a coordinator's query rate at intervals, while a load runs. */
final class LoadProgress implements AutoCloseable {
  private static final int INTERVAL_SECONDS = 4;

  private final URI statusUri;
  private final Thread reporter;

  LoadProgress(String httpUrl, double loadSeconds) {
    statusUri = URI.create(httpUrl + "/v1/status");
    reporter = Thread.ofPlatform().daemon().start(() -> reportRates(loadSeconds));
  }

  @Override
  public void close() {
    reporter.interrupt();
  }

  private void reportRates(double loadSeconds) {
    try {
      long previousCount = fetchFinishedCount();
      for (int seconds = INTERVAL_SECONDS; seconds < loadSeconds; seconds += INTERVAL_SECONDS) {
        Thread.sleep(INTERVAL_SECONDS * 1000L);
        long count = fetchFinishedCount();
        IO.println(
            "  %d of %.0f s: %,d queries/s"
                .formatted(seconds, loadSeconds, (count - previousCount) / INTERVAL_SECONDS));
        previousCount = count;
      }
    } catch (InterruptedException | IOException _) {
      // The load has ended, or it reports the cluster's failure itself.
    }
  }

  private long fetchFinishedCount() throws IOException {
    try (InputStream body = statusUri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return JsonMapper.shared().readTree(body).at("/totals/finished_count").asLong(0);
    }
  }
}
