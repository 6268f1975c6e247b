package io.sluice.bench.command;

import io.sluice.bench.result.QueryResult;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the outcomes of concurrent queries: correct, wrong, or each kind of error. Thread-safe.
 */
final class OutcomeCounts {
  private static final String CORRECT = "correct";

  private final Map<String, Integer> counts = new TreeMap<>();

  /** Runs {@code query} and compares its result with {@code expected}. */
  void recordOutcome(Callable<QueryResult> query, QueryResult expected) {
    recordOutcome(
        query,
        result ->
            result.rowCount() == expected.rowCount() && result.checksum() == expected.checksum()
                ? null
                : "row count or checksum");
  }

  /** Runs {@code query}, whose result is correct if {@code findDifference} returns null. */
  void recordOutcome(
      Callable<QueryResult> query, Function<QueryResult, @Nullable String> findDifference) {
    String outcome;
    try {
      String difference = findDifference.apply(query.call());
      outcome = difference == null ? CORRECT : "WRONG " + difference;
    } catch (SQLException exception) {
      outcome =
          exception.getSQLState()
              + " "
              + String.valueOf(exception.getMessage()).replaceAll("[0-9]+", "N");
    } catch (Exception exception) {
      outcome = exception.toString();
    }
    synchronized (this) {
      counts.merge(outcome, 1, Integer::sum);
    }
  }

  /** Returns whether each query was correct or failed with one of {@code permittedSqlStates}. */
  synchronized boolean isAcceptable(Set<String> permittedSqlStates) {
    return counts.keySet().stream()
        .allMatch(outcome ->
            outcome.equals(CORRECT) || permittedSqlStates.contains(outcome.split(" ", 2)[0]));
  }

  synchronized void printCounts() {
    counts.forEach((outcome, count) -> System.out.printf("%8d %s%n", count, outcome));
  }
}
