import io.sluice.runtime.scheduler.Task;
import io.sluice.runtime.scheduler.TaskStatus;
import io.sluice.runtime.scheduler.Waker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Compares schedulers on synthetic work with 6,400 parked instances, and prints one table row.
 * Arguments: an engine name from {@link Engines} and the thread count.
 */
public final class SchedulerComparison {
  private static final int PARKED_COUNT = 6_400;
  private static final int LIGHT_COUNT = 300;
  private static final int HEAVY_COUNT = 32;
  private static final int INSTANCES_PER_QUERY = 320;
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** One step, between two checks of the time slice, takes about 30 microseconds. */
  private static final int STEP_ITERATIONS = 20_000;

  private static volatile long blackHole;

  public static void main(String[] arguments) throws Exception {
    int threadCount = Integer.parseInt(arguments[1]);
    Engines.Engine engine = Engines.createEngine(arguments[0], threadCount);
    long residentBefore = readResidentBytes();
    Waker[] parked = new Waker[PARKED_COUNT];
    Arrays.setAll(parked, _ -> engine.createQuery("parked", 0).apply(_ -> TaskStatus.BLOCKED));
    Arrays.stream(parked).forEach(Waker::wake);
    Thread.sleep(500);
    long residentPerInstance = (readResidentBytes() - residentBefore) / PARKED_COUNT;
    long cpuBefore = readCpuNanos();
    Thread.sleep(1_000);
    double idlePercent = 100.0 * (readCpuNanos() - cpuBefore) / SECOND_NANOS;
    measureStartRate(engine);
    double startRate = measureStartRate(engine);

    long[][] idleRuns = {runLightQueries(engine), runLightQueries(engine), runLightQueries(engine)};
    for (int query = 0; query < HEAVY_COUNT; query++) {
      Function<Task, Waker> heavy = engine.createQuery("heavy" + query, 10 * SECOND_NANOS);
      for (int index = 0; index < threadCount; index++) {
        heavy.apply(createWork(Long.MAX_VALUE, () -> {})).wake();
      }
    }
    long[] loaded = runLightQueries(engine);
    double[] slowdowns = new double[loaded.length];
    for (int index = 0; index < loaded.length; index++) {
      long[] idle = {idleRuns[0][index], idleRuns[1][index], idleRuns[2][index]};
      Arrays.sort(idle);
      slowdowns[index] = (double) loaded[index] / idle[1];
    }
    Arrays.sort(slowdowns);
    System.out.printf(
        "| %s | %,.0f | %,d | %.0f%% | %.2f | %.2f | %.1f%% |%n",
        arguments[0],
        startRate,
        residentPerInstance,
        idlePercent,
        slowdowns[slowdowns.length / 2],
        slowdowns[slowdowns.length * 99 / 100],
        100.0 * Arrays.stream(slowdowns).filter(ratio -> ratio <= 3).count() / slowdowns.length);
    System.exit(0);
  }

  /** Returns the empty instances per second that are started, with four queries in flight. */
  private static double measureStartRate(Engines.Engine engine) throws InterruptedException {
    long startNanos = System.nanoTime();
    long instanceCount = 0;
    while (System.nanoTime() - startNanos < SECOND_NANOS) {
      CountDownLatch finished = new CountDownLatch(4 * INSTANCES_PER_QUERY);
      for (int query = 0; query < 4; query++) {
        Function<Task, Waker> factory = engine.createQuery("tenant" + query, 0);
        for (int index = 0; index < INSTANCES_PER_QUERY; index++) {
          factory.apply(createWork(0, finished::countDown)).wake();
        }
      }
      finished.await();
      instanceCount += 4 * INSTANCES_PER_QUERY;
    }
    return 1e9 * instanceCount / (System.nanoTime() - startNanos);
  }

  /** Runs queries of 4 to 400 steps one at a time for at most 8 s, and returns their latencies. */
  private static long[] runLightQueries(Engines.Engine engine) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(1);
    long[] latencies = new long[LIGHT_COUNT];
    long deadlineNanos = System.nanoTime() + 8 * SECOND_NANOS;
    int count = 0;
    while (count < LIGHT_COUNT && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(random.nextLong(1_000_000));
      long stepCount = (long) (4 * Math.pow(100, random.nextDouble()));
      CountDownLatch finished = new CountDownLatch(1);
      AtomicLong endNanos = new AtomicLong();
      Runnable onEnd =
          () -> {
            endNanos.set(System.nanoTime());
            finished.countDown();
          };
      long startNanos = System.nanoTime();
      engine.createQuery("light", 0).apply(createWork(stepCount, onEnd)).wake();
      // An engine that starves the query is charged the timeout.
      boolean hasFinished = finished.await(SECOND_NANOS, TimeUnit.NANOSECONDS);
      latencies[count++] = hasFinished ? endNanos.get() - startNanos : SECOND_NANOS;
    }
    return Arrays.copyOf(latencies, count);
  }

  private static Task createWork(long stepCount, Runnable onEnd) {
    long[] remainingCount = {stepCount};
    return slice -> {
      while (remainingCount[0]-- > 0) {
        runStep();
        if (slice.shouldYield()) {
          return TaskStatus.YIELDED;
        }
      }
      onEnd.run();
      return TaskStatus.FINISHED;
    };
  }

  private static void runStep() {
    long state = blackHole;
    for (int index = 0; index < STEP_ITERATIONS; index++) {
      state = (state ^ (state >>> 29)) * 0x9E3779B97F4A7C15L + 1;
    }
    blackHole = state;
  }

  private static long readResidentBytes() throws Exception {
    return 4096 * Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ")[1]);
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
