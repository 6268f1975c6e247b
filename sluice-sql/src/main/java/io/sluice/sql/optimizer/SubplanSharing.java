package io.sluice.sql.optimizer;

import io.sluice.columnar.VectorHasher;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates equal subplans once, such as the references to a WITH query. It runs after predicate
 * pushdown, so references with different filters stay apart and each reads only its own rows.
 *
 * <p>Only aggregations, windows and limits are shared: they consume their whole input anyway.
 */
final class SubplanSharing {
  private final Predicate<LogicalPlan> isCandidate;
  private final ColumnAllocator allocator;
  private final UnaryOperator<LogicalPlan> sourceOptimizer;
  private final IdentityHashMap<LogicalPlan, Subplan> subplansByNode = new IdentityHashMap<>();
  private final Map<LogicalPlan, Subplan> subplansByCanonicalForm = new HashMap<>();

  /**
   * A hash of the classes of each node and its descendants. Only subplans that repeat one are
   * compared.
   */
  private final IdentityHashMap<LogicalPlan, Long> shapeHashes = new IdentityHashMap<>();

  private final Map<Long, Integer> shapeCounts = new HashMap<>();

  /** The occurrences of one subplan. */
  private static final class Subplan {
    int useCount;
    LogicalPlan.@Nullable SpoolScan firstScan;
  }

  private SubplanSharing(
      Predicate<LogicalPlan> isCandidate,
      ColumnAllocator allocator,
      UnaryOperator<LogicalPlan> sourceOptimizer) {
    this.isCandidate = isCandidate;
    this.allocator = allocator;
    this.sourceOptimizer = sourceOptimizer;
  }

  /** {@code sourceOptimizer} applies the remaining rewrites to each shared subplan. */
  static LogicalPlan shareSubplans(
      LogicalPlan plan,
      Predicate<LogicalPlan> isCandidate,
      ColumnAllocator allocator,
      UnaryOperator<LogicalPlan> sourceOptimizer) {
    SubplanSharing sharing = new SubplanSharing(isCandidate, allocator, sourceOptimizer);
    sharing.countShapes(plan);
    sharing.countUses(plan);
    return sharing.replaceUses(plan);
  }

  private long countShapes(LogicalPlan plan) {
    long hash = plan.getClass().getName().hashCode();
    for (LogicalPlan input : plan.getInputs()) {
      hash = VectorHasher.hashWords(hash, countShapes(input));
    }
    shapeHashes.put(plan, hash);
    shapeCounts.merge(hash, 1, Integer::sum);
    return hash;
  }

  /** Only the first occurrence of a subplan runs, so only its inputs count. */
  private void countUses(LogicalPlan plan) {
    if (shapeCounts.getOrDefault(shapeHashes.get(plan), 0) > 1 && isCandidate.test(plan)) {

      Subplan subplan =
          subplansByCanonicalForm.computeIfAbsent(createCanonicalForm(plan), _ -> new Subplan());
      subplansByNode.put(plan, subplan);
      if (++subplan.useCount > 1) {
        return;
      }
    }
    plan.getInputs().forEach(this::countUses);
  }

  private LogicalPlan replaceUses(LogicalPlan plan) {
    Subplan subplan = subplansByNode.get(plan);
    if (subplan == null || subplan.useCount == 1) {
      return PlanRewriter.mapInputs(plan, this::replaceUses);
    }
    LogicalPlan.SpoolScan first = subplan.firstScan;
    if (first == null) {
      LogicalPlan source = sourceOptimizer.apply(PlanRewriter.mapInputs(plan, this::replaceUses));
      first =
          new LogicalPlan.SpoolScan(
              allocator.allocateSpoolId(), source, plan.getOutputs(), plan.getOutputs());
      subplan.firstScan = first;
    }
    return new LogicalPlan.SpoolScan(
        first.spoolId(), first.source(), first.sourceColumns(), plan.getOutputs());
  }

  /** Returns whether equal occurrences of {@code plan} may be evaluated once, and gain by it. */
  static boolean isShareable(LogicalPlan plan) {
    return endsInBlockingNode(plan)
        && readsTable(plan)
        && !Plans.isVolatile(plan)
        && !Plans.dependsOnIteration(plan);
  }

  private static boolean endsInBlockingNode(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Aggregate _, LogicalPlan.Window _, LogicalPlan.Limit _ -> true;
      case LogicalPlan.Filter filter -> endsInBlockingNode(filter.input());
      default -> false;
    };
  }

  private static boolean readsTable(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Scan
        || plan.getInputs().stream().anyMatch(SubplanSharing::readsTable);
  }

  /** Numbers the columns in the order of their appearance. */
  private static LogicalPlan createCanonicalForm(LogicalPlan plan) {
    Map<ColumnReference, ColumnReference> renamed = new HashMap<>();
    return PlanRewriter.renameColumns(
        plan,
        column -> {
          PlanningBudget.chargeMemory(PlanningBudget.NODE_BYTES / 4);
          return renamed.computeIfAbsent(
              column, _ -> new ColumnReference(renamed.size(), column.type()));
        });
  }
}
