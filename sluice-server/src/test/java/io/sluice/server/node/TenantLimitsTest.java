package io.sluice.server.node;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.LimitOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TenantLimitsTest {
  @TempDir private Path directory;

  @Test
  void admitsQueuedQueryWhenFileRaisesLimit() throws Exception {
    TestNode.writeFile(directory, "events/a.parquet", "SELECT 7 AS tenant_id");
    Path file = writeLimits("{\"*\": {\"concurrency\": 1}}");
    try (TestNode node =
            new TestNode(directory, options -> options.common.limits.tenantLimitsFile = file);
        Connection first = node.openConnection("options=-csluice.tenant=7");
        Connection second = node.openConnection("options=-csluice.tenant=7");
        Connection observer = node.openConnection("")) {
      runStatement(
          first, "BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 1000000000); FETCH c");
      FutureTask<String> waiting = new FutureTask<>(() -> runStatement(second, "TABLE events"));
      Thread.ofVirtual().start(waiting);
      String queuedCount =
          "SELECT count(*) FROM system.queries WHERE tenant = '7' AND state = 'queued' AND queued_millis > 100";
      while (runStatement(observer, queuedCount).equals("0")) {
        assertThat(waiting).isNotDone();
      }

      writeLimits("{\"7\": {\"concurrency\": 2, \"weight\": 0.5, \"memory\": \"64MB\"}}");

      assertThat(waiting.get()).isEqualTo("7");
      assertThat(
              runStatement(
                  observer,
                  "SELECT concat_ws(' ', concurrency_limit, weight, memory_limit_bytes) FROM system.tenants WHERE tenant = '7'"))
          .isEqualTo("2 0.5 67108864");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{\"7\": {",
        "null",
        "{\"7\": null}",
        "{\"7\": {\"concurency\": 1}}",
        "{\"7\": {\"concurrency\": 0}}",
        "{\"7\": {\"memory\": \"much\"}}",
        "{\"*\": {\"weight\": 2}}"
      })
  void refusesInvalidOrPartlyWrittenFile(String content) throws IOException {
    LimitOptions limits = new LimitOptions();
    limits.tenantLimitsFile = writeLimits(content);
    assertThatThrownBy(limits::createTenantPolicy)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("--tenant-");
  }

  private Path writeLimits(String content) throws IOException {
    return Files.writeString(directory.resolve("limits.json"), content);
  }
}
