package io.sluice.bench.history;

import io.sluice.bench.client.NodeApi;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Runs clients, each on a thread of its own, and records every request. */
public final class HistoryRecorder {
  private static final Duration ERROR_BACKOFF = Duration.ofMillis(100);
  private static final Duration EXPORT_READ_TIME = Duration.ofSeconds(8);
  private static final Duration MAX_STALL = Duration.ofSeconds(15);
  private static final Duration MAX_CANCEL_DELAY = Duration.ofSeconds(2);
  private static final int ROWS_PER_OBSERVATION = 1024;

  private final ClusterMonitor monitor;
  private final SplittableRandom seedSource;
  private final long originNanos = System.nanoTime();

  /** Starts above the ids of earlier runs, whose queries a coordinator may still list. */
  private final AtomicLong lastRequestId = new AtomicLong(System.currentTimeMillis() * 1000);

  private final Queue<HistoryEntry> entries = new ConcurrentLinkedQueue<>();
  private final Map<Long, Long> cancelNanos = new ConcurrentHashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isStopped;

  /**
   * One client.
   *
   * @param host the address of its coordinator
   * @param schedule returns when the next request is due
   */
  public record Client(
      QueryClient connection,
      String host,
      RequestClass requestClass,
      List<Reference> references,
      LongSupplier schedule) {}

  public HistoryRecorder(ClusterMonitor monitor, long seed) {
    this.monitor = monitor;
    this.seedSource = new SplittableRandom(seed);
  }

  public long getOriginNanos() {
    return originNanos;
  }

  /** Opens the client's connection, and starts a thread that owns it. */
  public void startClient(Client client) throws SQLException {
    client.connection.openSession();
    SplittableRandom random = seedSource.split();
    threads.add(Thread.ofPlatform().daemon().start(() -> runClient(client, random)));
  }

  /** Waits for the requests in flight, which the clients' timeout bounds. */
  public History stopClients() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    return new History(originNanos, List.copyOf(entries), monitor.getSamples(), cancelNanos);
  }

  private void runClient(Client client, SplittableRandom random) {
    try (QueryClient _ = client.connection) {
      while (!isStopped) {
        long dueNanos = client.schedule.getAsLong();
        while (dueNanos > System.nanoTime()) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        long requestId = lastRequestId.incrementAndGet();
        if (client.requestClass == RequestClass.CANCELED) {
          scheduleCancellation(requestId, random);
        }
        Reference reference = client.references.get(random.nextInt(client.references.size()));
        HistoryEntry entry = sendRequest(client, reference, requestId, dueNanos, random);
        entries.add(entry);
        if (entry.error() != null) {
          LockSupport.parkNanos(ERROR_BACKOFF.toNanos());
        }
      }
    } catch (SQLException e) {
      IO.println("cannot close a client: " + e.getMessage());
    }
  }

  private static HistoryEntry sendRequest(
      Client client, Reference reference, long requestId, long dueNanos, SplittableRandom random) {
    long pauseNanos =
        client.requestClass == RequestClass.EXPORT
            ? EXPORT_READ_TIME.toNanos()
                * ROWS_PER_OBSERVATION
                / Math.max(1, reference.result().rowCount())
            : 0;
    boolean isStalled = client.requestClass == RequestClass.STALLED;
    long stallRowCount =
        isStalled ? 1 + random.nextLong(1 + reference.result().rowCount() / 2) : -1;
    long stallNanos = isStalled ? random.nextLong(MAX_STALL.toNanos()) : 0;
    List<Long> rowNanos = new ArrayList<>(0);
    ResultBuilder builder =
        new ResultBuilder(
            0,
            rowCount -> {
              if (rowCount % ROWS_PER_OBSERVATION == 0) {
                rowNanos.add(System.nanoTime());
                LockSupport.parkNanos(pauseNanos);
              }
              if (rowCount == stallRowCount) {
                LockSupport.parkNanos(stallNanos);
                rowNanos.add(System.nanoTime());
              }
            });
    QueryResult result = null;
    SQLException error = null;
    try {
      String sql = ClusterMonitor.labelStatement(reference.sql(), requestId);
      result = client.connection.executeQuery(sql, builder);
    } catch (SQLException e) {
      error = e;
    } catch (RuntimeException e) {
      error = new SQLException("client failed: " + e, "XX000", e);
    }
    return new HistoryEntry(
        requestId,
        client.requestClass,
        reference,
        client.host,
        dueNanos,
        System.nanoTime(),
        List.copyOf(rowNanos),
        result,
        error);
  }

  private void scheduleCancellation(long requestId, SplittableRandom random) {
    List<NodeApi> coordinators = monitor.getCoordinators();
    NodeApi coordinator = coordinators.get(random.nextInt(coordinators.size()));
    long delayNanos = random.nextLong(MAX_CANCEL_DELAY.toNanos());
    Thread.startVirtualThread(() -> {
      LockSupport.parkNanos(delayNanos);
      String queryId = monitor.findQueryId(requestId);
      if (queryId != null) {
        cancelNanos.put(requestId, System.nanoTime());
        try {
          coordinator.cancelQuery(queryId);
        } catch (IOException _) {
          // The checker decides whether a fault of a coordinator explains a lost cancellation.
        }
      }
    });
  }
}
