package io.sluice.bench.live;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.live.TableHistory.Change;
import io.sluice.bench.load.Answer;
import io.sluice.bench.load.AnswerChecker;
import io.sluice.bench.oracle.Oracle;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Accepts an answer that matches DuckDB's for a state of each table that existed between the
 * freshness bound before the request and the answer's arrival. Thread-safe.
 */
public final class StateChecker implements AnswerChecker {
  /** {@code viewSql} defines the table in the state that the variable of its name holds. */
  private record Table(String name, Pattern namePattern, List<Change> changes, String viewSql) {}

  /**
   * One state of each of some tables.
   *
   * @param stalenessNanos how long before the request the oldest of them was superseded
   */
  private record Candidate(String setupSql, long stalenessNanos) {}

  private final Oracle oracle;
  private final List<Table> tables = new ArrayList<>();
  private final long freshnessNanos;
  private final AtomicLong maxStalenessNanos = new AtomicLong();

  /** Loads the added files beside the tables of {@code database}, which has their first states. */
  public StateChecker(DuckDb database, TableHistory history, Duration freshnessBound)
      throws SQLException {
    oracle = new Oracle(database);
    freshnessNanos = freshnessBound.toNanos();
    database.executeScript("ATTACH ':memory:' AS arrivals (READ_WRITE, COMPRESS)");
    String catalogName = database.getCatalogName();
    for (Map.Entry<String, List<Change>> entry : history.getChangesByTable().entrySet()) {
      String name = entry.getKey();
      loadAddedFiles(database, name, entry.getValue());
      tables.add(
          new Table(
              name,
              Pattern.compile("\\b" + name + "\\b"),
              entry.getValue(),
              formatView(catalogName, name, entry.getValue())));
    }
  }

  @Override
  public @Nullable String findDifference(Answer answer) throws SQLException {
    List<Candidate> candidates = listCandidates(answer);
    String firstDifference = null;
    for (Candidate candidate : candidates) {
      String difference = answer.findDifference(oracle.addSetup(candidate.setupSql()));
      if (difference == null) {
        maxStalenessNanos.accumulateAndGet(candidate.stalenessNanos(), Math::max);
        return null;
      }
      firstDifference = firstDifference == null ? difference : firstDifference;
    }
    return "none of %d states matches; the newest: %s"
        .formatted(candidates.size(), firstDifference);
  }

  @Override
  public void printSummary() {
    IO.println(
        "staleness: the oldest change that a correct answer lacked was %.2f s old"
            .formatted(maxStalenessNanos.get() / 1e9));
  }

  /** Lists the combinations of permitted states of the query's tables, the newest first. */
  private List<Candidate> listCandidates(Answer answer) {
    String sql = answer.request().renderSql();
    List<Candidate> combinations = List.of(new Candidate("", 0));
    for (Table table : tables) {
      if (table.namePattern().matcher(sql).find()) {
        List<Candidate> extended = new ArrayList<>();
        for (Candidate state : listStates(table, answer)) {
          for (Candidate others : combinations) {
            extended.add(
                new Candidate(
                    others.setupSql() + state.setupSql(),
                    Math.max(others.stalenessNanos(), state.stalenessNanos())));
          }
        }
        combinations = extended;
      }
    }
    return combinations.stream()
        .sorted(Comparator.comparingLong(Candidate::stalenessNanos))
        .toList();
  }

  private List<Candidate> listStates(Table table, Answer answer) {
    List<Change> changes = table.changes();
    List<Candidate> states = new ArrayList<>();
    for (int state = changes.size(); state >= 0; state--) {
      long stalenessNanos =
          state == changes.size()
              ? 0
              : Math.max(0, answer.sendNanos() - changes.get(state).endNanos());
      if (stalenessNanos > freshnessNanos) {
        break;
      }
      if (state == 0 || changes.get(state - 1).startNanos() - answer.finishNanos() < 0) {
        states.add(
            new Candidate(
                "SET VARIABLE %s = %d; %s".formatted(table.name(), state, table.viewSql()),
                stalenessNanos));
      }
    }
    return states;
  }

  /** Creates a table of the added rows, each with the first state that has it. */
  private static void loadAddedFiles(DuckDb database, String tableName, List<Change> changes)
      throws SQLException {
    var paths = new StringJoiner(", ");
    var states = new StringJoiner(", ");
    for (int index = 0; index < changes.size(); index++) {
      for (ArrivalFile file : changes.get(index).addedFiles()) {
        paths.add(DuckDb.quoteLiteral(file.path().toString()));
        states.add(Integer.toString(index + 1));
      }
    }
    database.executeScript(
        """
        CREATE TABLE arrivals.%1$s AS
        SELECT * EXCLUDE (filename) FROM read_parquet([%2$s], filename = true, hive_partitioning = false)
        JOIN (SELECT unnest([%2$s]) AS filename, unnest([%3$s]) AS first_state) USING (filename)
        ORDER BY tenant_id
        """
            .formatted(tableName, paths, states));
  }

  /** A temporary view hides the table of its name on one connection. */
  private static String formatView(String catalogName, String tableName, List<Change> changes) {
    var view =
        new StringBuilder(
            """
            CREATE TEMPORARY VIEW %2$s AS SELECT * EXCLUDE (first_state)
            FROM (SELECT *, 0 AS first_state FROM "%1$s".main.%2$s UNION ALL FROM arrivals.%2$s)
            WHERE first_state <= getvariable('%2$s')
            """
                .formatted(catalogName, tableName));
    for (int index = 0; index < changes.size(); index++) {
      String predicate = changes.get(index).deletionPredicate();
      if (predicate != null) {
        view.append(
            "AND (getvariable('%s') > %d AND first_state <= %d AND (%s)) IS NOT TRUE\n"
                .formatted(tableName, index, index, predicate));
      }
    }
    return view.append(';').toString();
  }
}
