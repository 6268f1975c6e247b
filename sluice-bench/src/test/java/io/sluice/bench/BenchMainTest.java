package io.sluice.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BenchMainTest {
  @Test
  void generatesAndRunsDashboardWorkload(@TempDir Path directory) {
    String data = directory.toString();
    assertThat(BenchMain.executeCommand("bench", "generate", "--rows=26000", "--output", data))
        .isZero();
    assertThat(BenchMain.executeCommand("bench", "verify", "--url=duckdb", "--data", data))
        .isZero();
    assertThat(
            BenchMain.executeCommand(
                "bench",
                "run",
                "--url=duckdb",
                "--data",
                data,
                "--clients=2",
                "--rate=50",
                "--warmup=0",
                "--duration=0.5"))
        .isZero();
    // A new in-memory database has no tables.
    assertThat(
            BenchMain.executeCommand(
                "bench", "verify", "--url=jdbc:duckdb:", "--query=summary", "--data", data))
        .isOne();
  }
}
