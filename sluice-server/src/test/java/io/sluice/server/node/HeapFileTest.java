package io.sluice.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapFileTest {
  private static final long HEAP_BYTES = 64 << 20;

  /** Runs in a JVM of its own, because the tests' JVM does not use ZGC. */
  static final class ZgcProcess {
    private ZgcProcess() {}

    public static void main(String[] arguments) throws IOException {
      long[] values = new SplittableRandom(1).longs(1 << 20).toArray();
      var file = new HeapFile(HeapFile.findDescriptorPath().orElseThrow());
      assertThat(file.getSizeBytes()).isEqualTo(HEAP_BYTES);
      for (long offset = 0; offset < HEAP_BYTES; offset += HeapFile.HUGE_PAGE_BYTES) {
        file.allocateHugePage(offset);
      }
      assertThat(values).isEqualTo(new SplittableRandom(1).longs(1 << 20).toArray());
    }
  }

  @Test
  void allocatesAllPagesWithoutChangingLiveObjects() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xmx" + HEAP_BYTES,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ZgcProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void findsNoFileUnderAnotherCollector() {
    assertThat(HeapFile.findDescriptorPath()).isEmpty();
  }
}
