package io.sluice.sql.optimizer;

import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.SpoolScan;
import java.util.function.UnaryOperator;

/**
 * Decides how decorrelation reads a subplan twice. A copy is best for a small one: filters still
 * reach it, and nothing is stored. A large one is spooled, since copies of copies would grow
 * exponentially, and so is one that could return other rows.
 */
final class Reevaluation {
  private static final int MAX_COPIED_NODE_COUNT = 24;

  private final ColumnAllocator allocator;
  private final UnaryOperator<LogicalPlan> sourceOptimizer;

  /** {@code sourceOptimizer} applies the remaining rewrites to each spooled subplan. */
  Reevaluation(ColumnAllocator allocator, UnaryOperator<LogicalPlan> sourceOptimizer) {
    this.allocator = allocator;
    this.sourceOptimizer = sourceOptimizer;
  }

  static boolean needsSpool(LogicalPlan plan) {
    return Plans.countNodes(plan, LogicalPlan.class) > MAX_COPIED_NODE_COUNT
        || Plans.isNondeterministic(plan);
  }

  /**
   * Returns a scan with the columns of {@code plan}, or {@code plan} if it cannot run on its own.
   */
  LogicalPlan trySpool(LogicalPlan plan) {
    if (Plans.isCorrelated(plan) || Plans.dependsOnIteration(plan)) {
      return plan;
    }
    LogicalPlan source = sourceOptimizer.apply(plan);
    return new SpoolScan(allocator.allocateSpoolId(), source, plan.getOutputs(), plan.getOutputs());
  }
}
