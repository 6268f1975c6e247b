package io.sluice.bench.load;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.workload.Request;
import io.sluice.runtime.scheduler.KernelScheduling;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.HdrHistogram.Histogram;

/** One client that repeats a fixed list of requests and compares each with its idle latency. */
public final class SlowdownProbe {
  private static final int IDLE_PASS_COUNT = 3;
  private static final int RATIO_SCALE = 1000;

  private final List<Request> requests;
  private final QueryClient client;
  private final AnswerLog answers;
  private final long[] idleNanos;
  private final List<Sample> samples = new ArrayList<>();

  /** One request after the idle passes. {@code latencyNanos} is -1 if it failed. */
  private record Sample(
      int requestIndex, long sendNanos, long latencyNanos, int heavyClientCount) {}

  public SlowdownProbe(List<Request> requests, QueryClient client, AnswerLog answers) {
    this.requests = requests;
    this.client = client;
    this.answers = answers;
    this.idleNanos = new long[requests.size()];
  }

  /** Warms up in whole passes until {@code warmupEndNanos}, then takes the median of three. */
  public void measureIdleLatencies(long warmupEndNanos) throws IOException {
    // Otherwise this thread can wait for a timer tick behind another one of the load generator.
    KernelScheduling.requestShortQuantum();
    do {
      for (Request request : requests) {
        measureLatency(request);
      }
    } while (System.nanoTime() - warmupEndNanos < 0);
    long[][] passNanos = new long[requests.size()][IDLE_PASS_COUNT];
    for (int pass = 0; pass < IDLE_PASS_COUNT; pass++) {
      for (int index = 0; index < requests.size(); index++) {
        Request request = requests.get(index);
        long latency = measureLatency(request);
        if (latency < 0) {
          answers.printErrors();
          throw new IOException(
              "Query %s failed on the idle target".formatted(request.query().name()));
        }
        passNanos[index][pass] = latency;
      }
    }
    var histogram = new Histogram(3);
    for (int index = 0; index < requests.size(); index++) {
      Arrays.sort(passNanos[index]);
      idleNanos[index] = passNanos[index][IDLE_PASS_COUNT / 2];
      histogram.recordValue(idleNanos[index]);
    }
    IO.println("idle latency: " + LatencyStatistics.formatPercentiles(histogram));
  }

  /** Repeats the list until the window ends. A failed request counts as not within 3x. */
  public void printSlowdown(int heavyClientCount, MeasurementWindow window) throws IOException {
    var ratios = new Histogram(3);
    int sentCount = 0;
    int withinLimitCount = 0;
    for (int index = 0;
        window.isBeforeEnd(System.nanoTime());
        index = (index + 1) % requests.size()) {
      long sendNanos = System.nanoTime();
      long latency = measureLatency(requests.get(index));
      samples.add(new Sample(index, sendNanos, latency, heavyClientCount));
      if (window.containsTime(sendNanos)) {
        sentCount++;
        if (latency >= 0) {
          ratios.recordValue(latency * RATIO_SCALE / idleNanos[index]);
          withinLimitCount += latency <= 3 * idleNanos[index] ? 1 : 0;
        }
      }
    }
    IO.println(
        "slowdown with %d heavy clients: p50 %.2f  p99 %.2f  max %.2f  within 3x %.2f%% of %d requests"
            .formatted(
                heavyClientCount,
                ratios.getValueAtPercentile(50) / (double) RATIO_SCALE,
                ratios.getValueAtPercentile(99) / (double) RATIO_SCALE,
                ratios.getMaxValue() / (double) RATIO_SCALE,
                100.0 * withinLimitCount / sentCount,
                sentCount));
  }

  /**
   * Writes a tab-separated line for each request of {@link #printSlowdown}, untimed ones included.
   */
  public void writeSamples(Path file) throws IOException {
    try (Writer output = Files.newBufferedWriter(file)) {
      output.write("query\theavy_clients\tsend_nanos\tlatency_nanos\tidle_nanos\n");
      for (Sample sample : samples) {
        output.write(
            "%s\t%d\t%d\t%d\t%d\n"
                .formatted(
                    requests.get(sample.requestIndex()).query().name(),
                    sample.heavyClientCount(),
                    sample.sendNanos(),
                    sample.latencyNanos(),
                    idleNanos[sample.requestIndex()]));
      }
    }
  }

  /** Returns the latency in nanoseconds, or -1 if the request fails. */
  private long measureLatency(Request request) throws IOException {
    long sendNanos = System.nanoTime();
    OptionalLong finishNanos = answers.executeRequest(client, request);
    return finishNanos.isPresent() ? finishNanos.getAsLong() - sendNanos : -1;
  }
}
