package io.sluice.bench.load;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.workload.QueryTemplate;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.Workload;
import io.sluice.runtime.scheduler.KernelScheduling;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs light and heavy clients, each on its own thread and connection. */
public final class LoadGenerator implements AutoCloseable {
  private static final long CANCEL_INTERVAL_NANOS = 20_000_000;

  /** A later request of the warm-up is dropped, so that a cold start leaves no backlog. */
  private static final long MAX_WARM_UP_DELAY_NANOS = 1_000_000_000;

  private final Workload workload;
  private final Target target;
  private final AnswerLog answers;
  private final SplittableRandom seedSource;
  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** Its threads have a low priority, so that reading large results delays no light client. */
  private final ExecutorService heavyExecutor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory());

  private final List<Future<?>> clients = new ArrayList<>();
  private final List<HeavyClient> heavyClients = new ArrayList<>();

  private volatile boolean isStopped;

  private record HeavyClient(QueryClient client, Future<?> task, MeasurementWindow window) {}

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
      int clientCount,
      double queriesPerSecond,
      MeasurementWindow window,
      Function<RandomGenerator, Request> requests) {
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
                Request request = requests.apply(random);
                long sendNanos =
                    schedule == null ? System.nanoTime() : schedule.claimArrivalNanos();
                if (isStopped || !window.isBeforeEnd(sendNanos)) {
                  return null;
                } else if (!window.containsTime(sendNanos)
                    && System.nanoTime() - sendNanos > MAX_WARM_UP_DELAY_NANOS) {
                  continue;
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

  /**
   * Starts clients that cycle through the heavy queries. Those that end in the window count.
   *
   * @param users maps a client's index to its user, or to null for the target's user
   */
  public LatencyStatistics startHeavyClients(
      int clientCount, IntFunction<@Nullable String> users, MeasurementWindow window) {
    var statistics = new LatencyStatistics(window);
    List<QueryTemplate> queries = workload.queries().stream().filter(QueryTemplate::heavy).toList();
    if (clientCount > 0 && queries.isEmpty()) {
      throw new IllegalArgumentException(
          "%d heavy clients need a heavy query, but none is selected".formatted(clientCount));
    }
    for (int index = 0; index < clientCount; index++) {
      QueryClient client = target.createStreamingClient(index, users.apply(index));
      RandomGenerator random = seedSource.split();
      int firstQueryIndex = index;
      Future<?> task =
          heavyExecutor.submit(() -> {
            KernelScheduling.lowerPriority();
            try (client) {
              for (int queryIndex = firstQueryIndex; !hasEnded(window); queryIndex++) {
                Request request =
                    workload.drawRequest(queries.get(queryIndex % queries.size()), random);
                long sendNanos = System.nanoTime();
                OptionalLong finishNanos =
                    answers.executeRequest(client, request, () -> hasEnded(window));
                if (finishNanos.isPresent() && window.containsTime(finishNanos.getAsLong())) {
                  statistics.recordRequest(
                      request.query().name(), sendNanos, finishNanos.getAsLong());
                }
              }
              return null;
            }
          });
      heavyClients.add(new HeavyClient(client, task, window));
    }
    return statistics;
  }

  /** Ends all windows now, drops the backlog of an open loop, and waits for the clients. */
  public void stopClients() throws InterruptedException, ExecutionException {
    isStopped = true;
    awaitClients();
  }

  private boolean hasEnded(MeasurementWindow window) {
    return isStopped || !window.isBeforeEnd(System.nanoTime());
  }

  public static void waitUntil(long deadlineNanos) {
    for (long remaining = deadlineNanos - System.nanoTime();
        remaining > 0;
        remaining = deadlineNanos - System.nanoTime()) {
      LockSupport.parkNanos(remaining);
    }
  }

  /**
   * Waits for every light client's last request, and cancels the heavy queries that outlast their
   * window.
   */
  public void awaitClients() throws InterruptedException, ExecutionException {
    for (Future<?> client : clients) {
      client.get();
    }
    // A cancellation can arrive just before its query starts, so it is repeated.
    while (heavyClients.stream().anyMatch(heavy -> !heavy.task().isDone())) {
      for (HeavyClient heavy : heavyClients) {
        if (!isStopped) {
          waitUntil(heavy.window().endNanos());
        }
        heavy.client().cancelQuery();
      }
      LockSupport.parkNanos(CANCEL_INTERVAL_NANOS);
    }
    for (HeavyClient heavy : heavyClients) {
      heavy.task().get();
    }
  }

  @Override
  public void close() {
    executor.close();
    heavyExecutor.close();
  }
}
