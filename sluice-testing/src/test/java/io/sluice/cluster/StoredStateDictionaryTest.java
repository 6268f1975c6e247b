package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeRole;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.FastPath;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored state has the codes of a dictionary whose records a crash can lose without it. */
class StoredStateDictionaryTest {
  private static final String QUERY =
      "SELECT page, count(*) FROM events WHERE tenant_id = 1 GROUP BY 1 ORDER BY 1";

  private final MemoryCatalog catalog = new MemoryCatalog("tenant_id");
  private final TableDefinition table =
      catalog.defineTable(
          List.of(new Column("tenant_id", DataType.BIGINT), new Column("page", DataType.TEXT)));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesNoStateWhoseDictionaryHasOtherCodes(boolean losesDictionary, @TempDir Path directory) {
    List<FilePart> firstFile = createFile("first", 120_000, 1);
    List<FilePart> secondFile = createFile("second", 24_000, 2);
    catalog.putManifests("events", table, List.of(firstFile));
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setCatalog(catalog)
            .setResources(44 << 20, 2, 64 << 10)
            .setRowsPerPartition(1_000_000)
            .setDiskTier(directory)
            .startNodes(1, 0);
    var _ = repeatQuery(cluster);
    catalog.putManifests("events", table, List.of(firstFile, secondFile));
    List<String> expectedRows =
        repeatQuery(cluster).getFirst().stream().filter(row -> row.contains("second")).toList();

    cluster.getProcess("c0").host().crash();
    if (losesDictionary) {
      try (DiskTier tier =
          new DiskTier(directory, 64 << 20, cluster.getProcess("c0").pool(), false)) {
        tier.deleteDictionaries(_ -> true);
      }
    }
    // Without the first file, a new dictionary gives the second one's pages lower codes.
    catalog.putManifests("events", table, List.of(secondFile));
    cluster.startNode("c0", NodeRole.BOTH);
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    long initialCount = FastPath.RESTORED_STATES.getUseCount();

    assertThat(repeatQuery(cluster)).containsOnly(expectedRows);
    if (!losesDictionary) {
      assertThat(FastPath.RESTORED_STATES.getUseCount()).isGreaterThan(initialCount);
    }
  }

  private List<FilePart> createFile(String prefix, int rowCount, long ordinal) {
    List<List<Value>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(row -> List.of(Value.fromLong(1), Value.fromText(prefix + row * row % 307)))
            .toList();
    return List.of(MemoryCatalog.describeRows(table, rows, ordinal));
  }

  private static List<List<String>> repeatQuery(SimulatedCluster cluster) {
    return IntStream.range(0, 8)
        .mapToObj(_ -> {
          cluster.getSimulation().runFor(Duration.ofSeconds(1));
          return cluster.runQuery(QUERY, 0).getRows();
        })
        .toList();
  }
}
