package io.sluice.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.QueryException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the {@link HeapGuard} on the real heap of a process, which ends if that is exhausted. */
class JvmHeapTest {
  private static final byte[] NO_BYTES = {};
  private static final int ARRAY_BYTES = 16 << 10;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-XX:+UseSerialGC -Xmx128m -Xms128m -Xmn16m",
        "-XX:+UseSerialGC -Xmx128m -Xms24m -Xmn12m",
        "-XX:+UseParallelGC -Xmx256m -Xms256m -Xmn64m -XX:SurvivorRatio=3 -XX:MarkSweepDeadRatio=0"
            + " -XX:-UseAdaptiveSizePolicy -XX:-UseGCOverheadLimit",
        "-XX:+UseZGC -Xmx1g"
      })
  void failsOnlyRunsThatWouldExhaustHeap(String options) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options.split(" ")));
    command.addAll(
        List.of(
            "-XX:+ExitOnOutOfMemoryError",
            "-D" + HeapGuard.ENABLED_PROPERTY + "=true",
            "-cp",
            System.getProperty("java.class.path"),
            JvmHeapTest.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains("outcomes=[OUT_OF_MEMORY, OUT_OF_MEMORY, completed]");
  }

  public static void main(String[] arguments) {
    long maxBytes = Runtime.getRuntime().maxMemory();
    MemoryPool pool = new MemoryPool(maxBytes / 4 * 3);
    pool.startHeapGuard();
    List<String> outcomes =
        List.of(
            runStep(pool, () -> allocateArrays(Long.MAX_VALUE, 0)),
            runStep(pool, JvmHeapTest::growWithoutLimit),
            runStep(pool, () -> allocateArrays(maxBytes / 5 * 4, maxBytes)));
    System.out.println("outcomes=" + outcomes);
  }

  private static String runStep(MemoryPool pool, Runnable step) {
    AllocationMeter meter = AllocationMeter.startRun(pool.createQueryMemory());
    try {
      meter.enableChecks();
      step.run();
      return "completed";
    } catch (QueryException failure) {
      return failure.getSqlState().name();
    } finally {
      meter.finishRun();
    }
  }

  private static void allocateArrays(long retainedBytes, long garbageBytes) {
    List<byte[]> arrays = new ArrayList<>();
    for (long bytes = 0; bytes < retainedBytes; bytes += ARRAY_BYTES) {
      arrays.add(AllocationMeter.growArray(NO_BYTES, ARRAY_BYTES));
    }
    for (long bytes = 0; bytes < garbageBytes; bytes += ARRAY_BYTES) {
      arrays.set(0, AllocationMeter.growArray(NO_BYTES, ARRAY_BYTES));
    }
    assertThat(arrays).isNotEmpty();
  }

  private static void growWithoutLimit() {
    byte[] array = new byte[ARRAY_BYTES];
    while (array.length < Integer.MAX_VALUE / 2) {
      array = AllocationMeter.growArray(array, array.length + array.length / 4);
    }
  }
}
