package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.config.NodeRole;
import io.sluice.execution.operator.FastPath;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Repeats a generated statement until it has states, and then changes each of its literals in turn.
 * A key that lacks a literal on which its state depends gives another result than reuse off.
 */
@Tag("slow")
class ChangedLiteralsTest {
  private static final int STATEMENT_COUNT = 40;

  /** Precomputation needs the credit of over 16 executions that reuse states. */
  private static final int WARM_UP_COUNT = 30;

  /** The node restarts after the warm-up of one statement in this many, to use stored states. */
  private static final int RESTART_INTERVAL = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesReuseOffAfterEachChangeOfALiteral(long seed, @TempDir Path directory) {
    Random random = new Random(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(seed)
            .setCatalog(ShipmentStatements.createCatalog(random))
            .setResources(44 << 20, 2, 64 << 10)
            .setRowsPerPartition(100_000)
            .setDiskTier(directory)
            .startNodes(1, 0);
    Map<FastPath, Long> initialCounts =
        Stream.of(
                FastPath.TIME_CONDITIONS,
                FastPath.JOINED_STATES,
                FastPath.JOIN_TABLE_HITS,
                FastPath.SUBTRACTED_STATES,
                FastPath.PRECOMPUTED_STATES,
                FastPath.RESTORED_STATES)
            .collect(Collectors.toMap(path -> path, FastPath::getUseCount));
    ShipmentStatements statements = new ShipmentStatements(random);

    for (int statementIndex = 0; statementIndex < STATEMENT_COUNT; statementIndex++) {
      String template = statements.generateTemplate();
      ZoneId zone = ZoneId.of(random.nextBoolean() ? "UTC" : "Asia/Kathmandu");
      List<String> literals = statements.generateLiterals(template);
      String warmedSql = ShipmentStatements.insertLiterals(template, literals);
      for (int execution = 0; execution < WARM_UP_COUNT; execution++) {
        var _ = readRows(cluster, warmedSql, zone, "on");
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
      }
      if (statementIndex % RESTART_INTERVAL == 0) {
        cluster.getProcess("c0").host().crash();
        cluster.startNode("c0", NodeRole.BOTH);
        cluster.getSimulation().runFor(Duration.ofSeconds(5));
      }
      checkStatement(cluster, warmedSql, zone);
      checkStatement(cluster, warmedSql, ZoneId.of("America/New_York"));
      for (int index = 0; index < literals.size(); index++) {
        List<String> changed = new ArrayList<>(literals);
        while (changed.equals(literals)) {
          changed.set(index, statements.generateLiterals(template).get(index));
        }
        checkStatement(cluster, ShipmentStatements.insertLiterals(template, changed), zone);
      }
    }

    initialCounts.forEach((path, initialCount) ->
        assertThat(path.getUseCount()).as(path.name()).isGreaterThan(initialCount));
  }

  private static void checkStatement(SimulatedCluster cluster, String sql, ZoneId zone) {
    assertThat(readRows(cluster, sql, zone, "on"))
        .as("zone=%s sql=%s", zone, sql)
        .isEqualTo(readRows(cluster, sql, zone, "off"));
  }

  private static List<String> readRows(
      SimulatedCluster cluster, String sql, ZoneId zone, String reuse) {
    var session =
        new SessionState(
            "sluice", null, false, zone, 0, 0, 0, Map.of(SessionState.REUSE_SETTING, reuse));
    RecordedQuery query = cluster.startQuery("c0", session, sql);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getError()).as(sql).isNull();
    return query.getRows().stream().sorted().toList();
  }
}
