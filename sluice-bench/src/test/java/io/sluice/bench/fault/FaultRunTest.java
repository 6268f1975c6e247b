package io.sluice.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.bench.BenchMain;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code bench faults} on real processes in network namespaces, with TLS. */
@Tag("slow")
class FaultRunTest {
  @Test
  void keepsGuaranteesWhileNodesAndLinksFail(@TempDir Path directory) throws InterruptedException {
    boolean isSupported = PrivateNamespace.isSupported();
    String requirement = "needs iproute2, network namespaces and TUN devices";
    assumeTrue(isSupported || System.getenv("SLUICE_REQUIRE_CLIENTS") != null, requirement);
    assertThat(isSupported).as(requirement).isTrue();
    Path data = directory.resolve("data");
    assertThat(BenchMain.executeCommand("bench", "generate", "--rows=200000", "--output=" + data))
        .isZero();
    assertThat(
            BenchMain.executeCommand(
                "bench",
                "faults",
                "--data=" + data,
                "--state-directory=" + directory.resolve("state"),
                "--workers=3",
                "--node-option=--rows-per-partition=20000",
                "--faults=12",
                "--interval=2",
                "--max-outage=12",
                "--warmup=2",
                "--duration=1",
                "--clients=4",
                "--rate=10",
                "--bindings=2",
                "--long-query=3",
                "--cancel-clients=0",
                "--timeout=120",
                "--duckdb-threads=2"))
        .isZero();
  }
}
