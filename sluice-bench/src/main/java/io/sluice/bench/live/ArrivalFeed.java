package io.sluice.bench.live;

import io.sluice.bench.load.LoadGenerator;
import io.sluice.bench.workload.Request;
import io.sluice.bench.workload.Workload;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Adds the files of one second after another to the tables, on a thread of its own. */
public final class ArrivalFeed implements AutoCloseable {
  private static final double PRESENT_REQUEST_SHARE = 0.8;

  private final Arrivals arrivals;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final FutureTask<?> publication;
  private volatile int presentSecond;
  private volatile boolean isClosed;

  /**
   * Creates a feed of the files from {@code startSecond} up to, but excluding, {@code endSecond}.
   */
  public ArrivalFeed(
      Arrivals arrivals, LiveTables tables, TableHistory history, int startSecond, int endSecond) {
    this.arrivals = arrivals;
    this.presentSecond = startSecond;
    this.publication =
        new FutureTask<>(() -> {
          long originNanos = System.nanoTime() - TimeUnit.SECONDS.toNanos(startSecond);
          for (int second = startSecond; second < endSecond && !isClosed; second++) {
            LoadGenerator.waitUntil(originNanos + TimeUnit.SECONDS.toNanos(second + 1L));
            presentSecond = second + 1;
            tables.addFiles(arrivals.getFiles(second), history);
          }
          return null;
        });
  }

  public void startFeed() {
    executor.execute(publication);
  }

  /** Draws a light request. Most have a time range that ends at the latest arrival. */
  public Request drawRequest(Workload workload, RandomGenerator random) {
    Request request = workload.drawLightRequest(random);
    return random.nextDouble() < PRESENT_REQUEST_SHARE
        ? PresentRequests.shiftRequest(request, arrivals.startTime().plusSeconds(presentSecond))
        : request;
  }

  public boolean hasEnded() {
    return publication.isDone();
  }

  /** Waits until all files have arrived, and throws if one could not be added. */
  public void awaitEnd() throws InterruptedException, ExecutionException {
    publication.get();
  }

  @Override
  public void close() {
    isClosed = true;
    executor.close();
  }
}
