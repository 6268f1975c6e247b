package io.sluice.bench.load;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Runs light and heavy clients, each on its own thread and connection. */
public final class LoadGenerator implements AutoCloseable {
  private final Workload workload;
  private final Target target;
  private final AnswerLog answers;
  private final SplittableRandom seedSource;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();

  public LoadGenerator(Workload workload, Target target, AnswerLog answers, long seed) {
    this.workload = workload;
    this.target = target;
    this.answers = answers;
    this.seedSource = new SplittableRandom(seed);
  }

  /**
   * Starts a closed loop, or an open loop if {@code queriesPerSecond} is positive. Every request
   * scheduled in {@code window} is sent and timed from its scheduled send, however late it is.
   */
  public LatencyStatistics startLightClients(
      int clientCount, double queriesPerSecond, MeasurementWindow window) {
    var statistics = new LatencyStatistics(window);
    ArrivalSchedule schedule =
        queriesPerSecond > 0 ? new ArrivalSchedule(queriesPerSecond, seedSource.split()) : null;
    for (int index = 0; index < clientCount; index++) {
      QueryClient client = target.createClient(index, null);
      RandomGenerator random = seedSource.split();
      clients.add(
          executor.submit(() -> {
            try (client) {
              while (true) {
                Request request = workload.drawLightRequest(random);
                long sendNanos =
                    schedule == null ? System.nanoTime() : schedule.claimArrivalNanos();
                if (!window.isBeforeEnd(sendNanos)) {
                  return null;
                }
                waitUntil(sendNanos);
                OptionalLong finishNanos = answers.executeRequest(client, request);
                if (finishNanos.isPresent() && window.containsTime(sendNanos)) {
                  statistics.recordRequest(
                      request.query().name(), sendNanos, finishNanos.getAsLong());
                }
              }
            }
          }));
    }
    return statistics;
  }

  /** Starts clients that cycle through the heavy queries. Those that end in the window count. */
  public LatencyStatistics startHeavyClients(
      int clientCount, boolean separateUsers, MeasurementWindow window) {
    var statistics = new LatencyStatistics(window);
    List<QueryTemplate> queries = workload.queries().stream().filter(QueryTemplate::heavy).toList();
    if (clientCount > 0 && queries.isEmpty()) {
      throw new IllegalArgumentException(
          "%d heavy clients need a heavy query, but none is selected".formatted(clientCount));
    }
    for (int index = 0; index < clientCount; index++) {
      QueryClient client = target.createClient(index, separateUsers ? "heavy_" + index : null);
      RandomGenerator random = seedSource.split();
      int firstQueryIndex = index;
      clients.add(
          executor.submit(() -> {
            try (client) {
              for (int queryIndex = firstQueryIndex;
                  window.isBeforeEnd(System.nanoTime());
                  queryIndex++) {
                Request request =
                    workload.drawRequest(queries.get(queryIndex % queries.size()), random);
                long sendNanos = System.nanoTime();
                OptionalLong finishNanos = answers.executeRequest(client, request);
                if (finishNanos.isPresent() && window.containsTime(finishNanos.getAsLong())) {
                  statistics.recordRequest(
                      request.query().name(), sendNanos, finishNanos.getAsLong());
                }
              }
              return null;
            }
          }));
    }
    return statistics;
  }

  private static void waitUntil(long deadlineNanos) {
    for (long remaining = deadlineNanos - System.nanoTime();
        remaining > 0;
        remaining = deadlineNanos - System.nanoTime()) {
      LockSupport.parkNanos(remaining);
    }
  }

  /** Waits for every client's last request. */
  public void awaitClients() throws InterruptedException, ExecutionException {
    for (Future<?> client : clients) {
      client.get();
    }
  }

  @Override
  public void close() {
    executor.close();
  }
}
