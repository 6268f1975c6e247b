package io.sluice.bench.resilience;

import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.load.LatencyStatistics;
import io.sluice.bench.load.LoadGenerator;
import io.sluice.bench.load.MeasurementWindow;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Clients that run until they are closed. Seconds count from the end of their warm-up. */
record RunningLoad(
    LoadGenerator generator,
    MeasurementWindow window,
    LatencyStatistics light,
    LatencyStatistics heavy,
    AnswerLog answers,
    long initialErrorCount)
    implements AutoCloseable {
  private static final int INTERVAL_SECONDS = LatencyStatistics.INTERVAL_SECONDS;
  private static final int MAX_DURATION_SECONDS = 3_600;

  static MeasurementWindow createWindow() {
    return MeasurementWindow.startAfter(INTERVAL_SECONDS, MAX_DURATION_SECONDS);
  }

  /** Waits for at least {@code seconds}, up to the start of an interval, and returns its second. */
  int waitForInterval(int seconds) {
    double elapsedSeconds = Math.max(0, (System.nanoTime() - window.startNanos()) / 1e9);
    // A call just after the start of an interval counts from that start.
    int second =
        (int) Math.ceil((elapsedSeconds + seconds - 0.5) / INTERVAL_SECONDS) * INTERVAL_SECONDS;
    LoadGenerator.waitUntil(window.startNanos() + TimeUnit.SECONDS.toNanos(second));
    return second;
  }

  double getLightRate(int startSecond, int endSecond) {
    return (double) light.mergeIntervals(startSecond, endSecond).getTotalCount()
        / (endSecond - startSecond);
  }

  /** Returns NaN if no light query has ended in the range. */
  double getP99Millis(int startSecond, int endSecond) {
    Histogram nanos = light.mergeIntervals(startSecond, endSecond);
    return nanos.getTotalCount() == 0 ? Double.NaN : nanos.getValueAtPercentile(99) / 1e6;
  }

  double getWorstIntervalP99Millis(int startSecond, int endSecond) {
    return streamIntervalP99Millis(startSecond, endSecond).max().orElse(Double.NaN);
  }

  /** Returns NaN if no heavy query has ended in the range. */
  double getMeanHeavySeconds(int startSecond, int endSecond) {
    Histogram nanos = heavy.mergeIntervals(startSecond, endSecond);
    return nanos.getTotalCount() == 0 ? Double.NaN : nanos.getMean() / 1e9;
  }

  int countErrors() {
    return Math.toIntExact(answers.countErrors() - initialErrorCount);
  }

  private DoubleStream streamIntervalP99Millis(int startSecond, int endSecond) {
    return IntStream.iterate(
            startSecond, second -> second < endSecond, second -> second + INTERVAL_SECONDS)
        .mapToDouble(second -> getP99Millis(second, second + INTERVAL_SECONDS));
  }

  /** Stops the clients, and prints the figures of each interval. */
  @Override
  public void close() throws InterruptedException, ExecutionException {
    int endSecond = (int) ((System.nanoTime() - window.startNanos()) / 1e9);
    try (generator) {
      generator.stopClients();
    }
    IO.println(
        streamIntervalP99Millis(0, endSecond - INTERVAL_SECONDS + 1)
            .mapToObj("%.0f"::formatted)
            .collect(Collectors.joining(" ", "light p99 of each 5 s, in ms: ", "")));
    IO.println(
        IntStream.rangeClosed(1, endSecond / INTERVAL_SECONDS)
            .mapToObj(
                count -> getLightRate((count - 1) * INTERVAL_SECONDS, count * INTERVAL_SECONDS))
            .map("%.0f"::formatted)
            .collect(Collectors.joining(" ", "light queries/s: ", "")));
  }
}
