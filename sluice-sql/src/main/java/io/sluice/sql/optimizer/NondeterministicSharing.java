package io.sluice.sql.optimizer;

import io.sluice.runtime.error.QueryException;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Evaluates once what two evaluations would not agree on: a WITH query that calls a volatile
 * function, and a limit without an order. It precedes all rewrites, since any could make two
 * references differ.
 */
final class NondeterministicSharing {
  /** The volatile WITH queries that have an evaluation. */
  private final Set<Integer> evaluatedQueryIds = new HashSet<>();

  private NondeterministicSharing() {}

  /**
   * Returns {@code plan} without {@link WithReference}s; {@code sourceOptimizer} completes each
   * shared part.
   */
  static LogicalPlan shareSubplans(
      LogicalPlan plan, ColumnAllocator allocator, UnaryOperator<LogicalPlan> sourceOptimizer) {
    NondeterministicSharing pass = new NondeterministicSharing();
    return pass.removeReferences(
        SubplanSharing.shareSubplans(
            plan,
            NondeterministicSharing::isCandidate,
            allocator,
            source -> sourceOptimizer.apply(pass.removeReferences(source))));
  }

  private static boolean isCandidate(LogicalPlan plan) {
    boolean mayDiffer =
        plan instanceof WithReference
            ? !Plans.dependsOnIteration(plan)
            : plan instanceof LogicalPlan.Limit
                && Plans.hasUnorderedLimit(plan)
                && SubplanSharing.isShareable(plan);
    return mayDiffer && !Plans.isCorrelated(plan);
  }

  private LogicalPlan removeReferences(LogicalPlan plan) {
    if (!(plan instanceof WithReference reference)) {
      return PlanRewriter.mapInputs(plan, this::removeReferences);
    }
    if (!evaluatedQueryIds.add(reference.queryId())) {
      throw QueryException.createUnsupported(
          "a second reference to this WITH query, which calls a volatile function,");
    }
    return removeReferences(reference.input());
  }
}
