package io.sluice.bench.reuse;

import io.sluice.bench.client.ClientSettings;
import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.oracle.ExpectedResult;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.result.QueryResult;
import io.sluice.cluster.api.SessionState;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each query of random sequences without reuse, and at the same time from several clients with
 * it. The tables change in the middle of each sequence, and in some a worker is killed too.
 */
public final class ReuseChecker {
  private static final int SEQUENCES_PER_ROUND = 100;
  private static final int ROUNDS_PER_FAULT = 20;
  private static final int MAX_PRINTED_BYTES = 512;
  private static final int STEPS_PER_STATE = 2;
  private static final int REUSING_CLIENT_COUNT = 3;
  private static final List<String> TIME_ZONES = List.of("UTC", "America/New_York");
  private static final List<Integer> PARTITION_COUNTS = List.of(0, 0, 0, 1, 5);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record Session(String timeZone, int partitionCount, boolean reusesResults) {}

  private record Execution(String sql, Session session, Future<QueryResult> result) {
    String describeResult() {
      QueryResult rows = result.resultNow();
      return "%s: row_count=%d rows=%s"
          .formatted(
              session,
              rows.rowCount(),
              rows.encodedRows() == null
                  ? "..."
                  : Arrays.deepToString(rows.decodeRows().toArray()));
    }
  }

  private final String url;
  private final ChangingTables tables;
  private final Oracle oracle;
  private final @Nullable WorkerFaults faults;
  private final SplittableRandom random;
  private final Map<Session, Queue<QueryClient>> idleClients = new ConcurrentHashMap<>();
  private final List<String> mismatches = new ArrayList<>();

  /** {@code url} and {@code oracle} serve {@code tables}. */
  public ReuseChecker(
      String url,
      ChangingTables tables,
      Oracle oracle,
      @Nullable WorkerFaults faults,
      SplittableRandom random) {
    this.faults = faults;
    this.url = url;
    this.tables = tables;
    this.oracle = oracle;
    this.random = random;
  }

  /** Returns a description of each mismatch. A query that fails ends the check. */
  public List<String> checkSequences(int sequenceCount, int threadCount)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int count = 0; count < sequenceCount; count += SEQUENCES_PER_ROUND) {
        List<QuerySequence> sequences =
            Stream.generate(() -> new QuerySequence(random))
                .limit(Math.min(SEQUENCES_PER_ROUND, sequenceCount - count))
                .toList();
        awaitCurrentTables();
        checkSteps(sequences, executor);
        for (int changeCount = random.nextInt(1, 4); changeCount > 0; changeCount--) {
          tables.applyRandomChange();
        }
        awaitCurrentTables();
        if (faults != null && count / SEQUENCES_PER_ROUND % ROUNDS_PER_FAULT == 1) {
          faults.killWorker();
          checkSteps(sequences, executor);
          faults.restartKilledWorker();
          IO.println(
              "sequence_count=%d mismatch_count=%d %s"
                  .formatted(count + sequences.size(), mismatches.size(), faults.describeCounts()));
        } else {
          checkSteps(sequences, executor);
        }
      }
    } finally {
      for (Queue<QueryClient> clients : idleClients.values()) {
        for (QueryClient client : clients) {
          client.close();
        }
      }
    }
    return mismatches;
  }

  private void checkSteps(List<QuerySequence> sequences, ExecutorService executor)
      throws InterruptedException, ExecutionException {
    List<Execution> executions = new ArrayList<>();
    for (int step = 0; step < STEPS_PER_STATE * sequences.size(); step++) {
      String sql = sequences.get(step % sequences.size()).createNextQuery();
      String timeZone = TIME_ZONES.get(random.nextInt(TIME_ZONES.size()));
      for (int client = 0; client <= REUSING_CLIENT_COUNT; client++) {
        int partitionCount = PARTITION_COUNTS.get(random.nextInt(PARTITION_COUNTS.size()));
        var session = new Session(timeZone, partitionCount, client > 0);
        String text = client > 0 ? sql : QuerySequence.preventCachedTables(sql);
        executions.add(
            new Execution(text, session, executor.submit(() -> executeQuery(text, session))));
      }
    }
    for (int index = 0; index < executions.size(); index++) {
      Execution execution = executions.get(index);
      Execution reference = executions.get(index - index % (REUSING_CLIENT_COUNT + 1));
      if (execution.result().get().checksum() != reference.result().get().checksum()) {
        mismatches.add(
            "%s\n  %s\n  %s"
                .formatted(
                    execution.sql(), reference.describeResult(), execution.describeResult()));
      }
    }
  }

  private void awaitCurrentTables() throws SQLException, InterruptedException {
    ExpectedResult expected = oracle.computeExpected(ChangingTables.VERSION_SQL, 0);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!hasCurrentTables(expected)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new SQLException("a change of the tables is not visible after timeout=" + TIMEOUT);
      }
      Thread.sleep(10);
    }
  }

  private boolean hasCurrentTables(ExpectedResult expectedVersion) throws SQLException {
    var session = new Session("UTC", 0, false);
    return executeQuery("SELECT 1 FROM system.tables WHERE row_count > 0", session).rowCount() == 3
        && expectedVersion.findDifference(executeQuery(ChangingTables.VERSION_SQL, session))
            == null;
  }

  private QueryResult executeQuery(String sql, Session session) throws SQLException {
    Queue<QueryClient> clients =
        idleClients.computeIfAbsent(session, _ -> new ConcurrentLinkedQueue<>());
    QueryClient client = Objects.requireNonNullElseGet(clients.poll(), () -> createClient(session));
    try {
      return client.executeQuery(sql, MAX_PRINTED_BYTES);
    } catch (SQLException exception) {
      throw new SQLException(session + ": " + sql + ": " + exception.getMessage(), exception);
    } finally {
      clients.add(client);
    }
  }

  private QueryClient createClient(Session session) {
    Map<String, String> settings =
        Map.of(
            "timezone",
            session.timeZone(),
            "sluice.partition_count",
            Integer.toString(session.partitionCount()),
            SessionState.REUSE_SETTING,
            session.reusesResults() ? "on" : "off");
    return new Target(
            List.of(url),
            null,
            new ClientSettings(
                ClientSettings.DEFAULT_USER, settings, TIMEOUT, 0, true, Credentials.NONE))
        .createClient(0, null);
  }
}
