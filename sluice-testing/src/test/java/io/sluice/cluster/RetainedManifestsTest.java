package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.catalog.MemoryCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Queries whose clients do not read, while their tables change. */
class RetainedManifestsTest {
  private static final int POOL_BYTES = 64 << 20;
  private static final int TABLE_BYTES = 2 << 20;
  private static final int ROW_COUNT = 200_000;

  private final MemoryCatalog catalog = new MemoryCatalog("tenant_id");
  private final SimulatedCluster cluster =
      new SimulatedCluster(1).setCatalog(catalog).setResources(POOL_BYTES, 1, 8 << 10);

  /** The rows of such a table are part of its manifests. */
  private RecordedQuery replaceTableAndStall(String name, int version) {
    List<Column> columns =
        List.of(new Column("version", DataType.INTEGER), new Column("padding", DataType.TEXT));
    List<Value> row = List.of(Value.fromLong(version), Value.fromText("x".repeat(TABLE_BYTES)));
    catalog.putTable(name, columns, List.of(row), 1);
    RecordedQuery query =
        cluster.startQuery(
            "SELECT version, n FROM %s, generate_series(1, %d) n".formatted(name, ROW_COUNT), 1);
    query.setReading(false);
    cluster.getSimulation().runFor(Duration.ofMillis(200));
    return query;
  }

  /** The scan needs none of the padding, so only the start message accounts for its bytes. */
  @Test
  void reservesTheManifestsOfAStartMessageOnTheWorker() {
    cluster.startNodes(1, 1);
    RecordedQuery query = replaceTableAndStall("padded", 0);
    assertThat(query.hasEnded()).isFalse();
    assertThat(cluster.getProcess("w0").pool().getQueryBytes()).isGreaterThan(TABLE_BYTES);

    query.setReading(true);
    cluster.runUntil(query::hasEnded);
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void failsOnlyTheOldestQueriesOfAChangingTable() {
    cluster.startNodes(1, 4);
    RecordedQuery unaffected = replaceTableAndStall("stable", 0);
    List<RecordedQuery> queries = new ArrayList<>();
    for (int version = 0; version < 15; version++) {
      queries.add(replaceTableAndStall("changing", version));
    }
    assertThat(cluster.getProcess("c0").pool().getQueryBytes()).isGreaterThan(POOL_BYTES / 3);

    queries.add(unaffected);
    queries.forEach(query -> query.setReading(true));
    queries.forEach(query -> cluster.runUntil(query::hasEnded));
    assertThat(queries.subList(0, 2))
        .extracting(query -> query.getError().getSqlState())
        .containsOnly(SqlState.SNAPSHOT_TOO_OLD);
    assertThat(queries.subList(2, queries.size()))
        .allSatisfy(query -> assertThat(query.getRows()).hasSize(ROW_COUNT));
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }
}
