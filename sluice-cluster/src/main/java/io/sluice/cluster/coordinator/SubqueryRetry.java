package io.sluice.cluster.coordinator;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SkippedSubqueryError;
import io.sluice.runtime.error.SqlState;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a query's error came from a subquery that no row needs. The next plan skips all
 * subqueries that can fail, and each further one restores a subquery that a row has read. Confined
 * to the query's mailbox.
 */
final class SubqueryRetry {
  private final Set<Integer> requiredIndexes = new HashSet<>();

  /** The error of the plan that skips nothing. */
  private @Nullable QueryException firstError;

  private int skippableCount;

  void recordPlan(int skippableSubqueryCount) {
    skippableCount = skippableSubqueryCount;
  }

  /** Returns the subqueries that the next plan must compute, or null for all. */
  @Nullable Set<Integer> getRequiredIndexes() {
    return firstError == null ? null : Set.copyOf(requiredIndexes);
  }

  /** Records the failure of a plan, and returns whether another one could avoid it. */
  boolean recordFailure(QueryException error) {
    if (firstError == null && isCausedByValue(error) && skippableCount > 0) {
      firstError = error;
      return true;
    }
    return SkippedSubqueryError.parseException(error) instanceof SkippedSubqueryError skipped
        && requiredIndexes.add(skipped.subqueryIndex())
        && requiredIndexes.size() < skippableCount;
  }

  /** Returns the error for the client, who must not see those that only skipping has caused. */
  QueryException selectError(QueryException lastError) {
    return firstError == null
            || isCausedByValue(lastError)
            || lastError.getSqlState().isRetryable()
            || lastError.getSqlState() == SqlState.QUERY_CANCELED
        ? lastError
        : firstError;
  }

  /** Class 21 is a cardinality violation, and class 22 a data exception. */
  private static boolean isCausedByValue(QueryException error) {
    String code = error.getSqlState().getCode();
    return code.startsWith("21") || code.startsWith("22");
  }
}
