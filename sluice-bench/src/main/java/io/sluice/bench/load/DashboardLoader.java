package io.sluice.bench.load;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.Workload;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Loads one dashboard after the other. A load sends several light queries with the same binding at
 * once, each on its own connection, and takes as long as its slowest query.
 */
public final class DashboardLoader implements AutoCloseable {
  private final Workload workload;
  private final AnswerLog answers;
  private final double cancelledShare;
  private final List<QueryClient> clients;
  private final ExecutorService executor;

  /**
   * Creates a loader with {@code queryCount} connections.
   *
   * @param cancelledShare the share of the loads that are cancelled once half of their queries have
   *     ended
   */
  public DashboardLoader(
      Workload workload, Target target, AnswerLog answers, int queryCount, double cancelledShare) {
    this.workload = workload;
    this.answers = answers;
    this.cancelledShare = cancelledShare;
    this.clients =
        IntStream.range(0, queryCount).mapToObj(index -> target.createClient(index, null)).toList();
    this.executor = Executors.newFixedThreadPool(queryCount);
  }

  /**
   * Loads dashboards until {@code window} ends, and returns the latencies of those that were not
   * cancelled. The same {@code seed} gives the same sequence of loads.
   */
  public LatencyStatistics runLoads(MeasurementWindow window, long seed)
      throws SQLException, InterruptedException, ExecutionException {
    var statistics = new LatencyStatistics(window);
    var random = new SplittableRandom(seed);
    while (window.isBeforeEnd(System.nanoTime())) {
      for (QueryClient client : clients) {
        client.openSession();
      }
      List<Request> requests = drawRequests(random);
      boolean cancels = random.nextDouble() < cancelledShare;
      long sendNanos = System.nanoTime();
      OptionalLong finishNanos = runLoad(requests, cancels);
      if (!cancels && finishNanos.isPresent() && window.containsTime(sendNanos)) {
        statistics.recordRequest("load", sendNanos, finishNanos.getAsLong());
      }
    }
    return statistics;
  }

  private List<Request> drawRequests(RandomGenerator random) {
    int bindingIndex = random.nextInt(workload.bindings().size());
    return clients.stream()
        .map(_ -> workload.createRequest(workload.drawLightRequest(random).query(), bindingIndex))
        .toList();
  }

  /** Returns the time at which the last query ended, or nothing if one failed. */
  private OptionalLong runLoad(List<Request> requests, boolean cancels)
      throws InterruptedException, ExecutionException {
    var isCancelled = new AtomicBoolean();
    var firstHalf = new CountDownLatch(requests.size() / 2);
    List<Future<OptionalLong>> queries = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      QueryClient client = clients.get(index);
      Request request = requests.get(index);
      queries.add(executor.submit(() -> executeRequest(client, request, isCancelled, firstHalf)));
    }
    if (cancels) {
      firstHalf.await();
      isCancelled.set(true);
      clients.forEach(QueryClient::cancelQuery);
    }
    List<OptionalLong> finishTimes = new ArrayList<>();
    for (Future<OptionalLong> query : queries) {
      finishTimes.add(query.get());
    }
    return finishTimes.contains(OptionalLong.empty())
        ? OptionalLong.empty()
        : finishTimes.stream().mapToLong(OptionalLong::getAsLong).max();
  }

  private OptionalLong executeRequest(
      QueryClient client, Request request, AtomicBoolean isCancelled, CountDownLatch endedQueries)
      throws IOException {
    try {
      return answers.executeRequest(client, request, isCancelled::get);
    } finally {
      endedQueries.countDown();
    }
  }

  @Override
  public void close() throws SQLException {
    executor.close();
    for (QueryClient client : clients) {
      client.close();
    }
  }
}
