package io.sluice.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.BenchMain;
import io.sluice.bench.demo.ManagedCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code bench faults} on real processes. */
class FaultRunTest {
  @Test
  void keepsPromisesWhileWorkersFail(@TempDir Path directory) throws IOException {
    Path data = directory.resolve("data");
    Path state = directory.resolve("state");
    assertThat(BenchMain.executeCommand("bench", "generate", "--rows=200000", "--output=" + data))
        .isZero();
    try (ManagedCluster cluster =
        ManagedCluster.startCluster(
            state,
            "--data=" + data,
            "--workers=3",
            "--threads=1",
            "--memory=512MB",
            "--rows-per-partition=20000")) {
      assertThat(
              BenchMain.executeCommand(
                  "bench",
                  "faults",
                  "--url=" + cluster.getJdbcUrl(),
                  "--url=" + cluster.getHttpUrl(),
                  "--data=" + data,
                  "--state-directory=" + state,
                  "--faults=4",
                  "--max-outage=1000",
                  "--clients=2",
                  "--bindings=2",
                  "--timeout=120",
                  "--duckdb-threads=2"))
          .isZero();
    }
  }
}
