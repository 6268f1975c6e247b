package io.sluice.bench.fault;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.fault.HistoryEntry.Reference;
import io.sluice.bench.result.QueryResult;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** Runs closed-loop clients and records every request. */
public final class HistoryRecorder {
  private static final Duration ERROR_BACKOFF = Duration.ofMillis(100);

  private final long originNanos = System.nanoTime();
  private final Queue<HistoryEntry> entries = new ConcurrentLinkedQueue<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;

  /** Starts a thread that owns {@code client} and waits {@code pause} between its requests. */
  public void startClient(
      QueryClient client, List<Reference> references, Duration pause, long seed) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .start(() -> runClient(client, references, pause, new SplittableRandom(seed))));
  }

  public long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Waits for the requests in flight, which the clients' timeout bounds, and returns all. */
  public List<HistoryEntry> stopClients() throws InterruptedException {
    stopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    return List.copyOf(entries);
  }

  private void runClient(
      QueryClient client, List<Reference> references, Duration pause, SplittableRandom random) {
    try (client) {
      while (!stopped) {
        Reference reference = references.get(random.nextInt(references.size()));
        long startNanos = getElapsedNanos();
        QueryResult result = null;
        SQLException error = null;
        try {
          result = client.executeQuery(reference.sql(), 0);
        } catch (SQLException e) {
          error = e;
        } catch (RuntimeException e) {
          error = new SQLException("client failed: " + e, "XX000", e);
        }
        entries.add(
            new HistoryEntry(reference, startNanos, getElapsedNanos() - startNanos, result, error));
        LockSupport.parkNanos((error == null ? pause : ERROR_BACKOFF).toNanos());
      }
    } catch (SQLException e) {
      IO.println("cannot close a client: " + e.getMessage());
    }
  }
}
