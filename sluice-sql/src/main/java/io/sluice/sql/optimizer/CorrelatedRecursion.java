package io.sluice.sql.optimizer;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Evaluates a recursive query whose anchor is correlated for all outer values at once. Each row
 * carries the domain columns of the anchor row from which it descends.
 */
final class CorrelatedRecursion {
  private CorrelatedRecursion() {}

  /**
   * Returns whether {@code recursion} starts from a catalog, as drivers' type queries do. A domain
   * may be a superset of the outer values, and over users' data a further value could recurse
   * without end.
   */
  static boolean startsFromCatalog(LogicalPlan.Recursion recursion) {
    return readsCatalog(recursion.anchor());
  }

  /**
   * Returns {@code recursion}, whose step is not correlated, over the decorrelated {@code anchor}.
   */
  static DomainPushdown.Result pushDomain(
      LogicalPlan.Recursion recursion, DomainPushdown.Result anchor, ColumnAllocator allocator) {
    List<ColumnReference> carried = new ArrayList<>();
    Map<ColumnReference, ColumnReference> domain = new LinkedHashMap<>();
    for (ColumnReference column : anchor.domain().keySet()) {
      carried.add(allocator.allocateColumn(column.type()));
      domain.put(column, allocator.allocateColumn(column.type()));
    }
    return new DomainPushdown.Result(
        new LogicalPlan.Recursion(
            anchor.plan(),
            Plans.concatenateLists(
                recursion.anchorColumns(), List.copyOf(anchor.domain().values())),
            carryColumns(recursion.step(), carried),
            Plans.concatenateLists(recursion.stepColumns(), carried),
            Plans.concatenateLists(recursion.outputs(), List.copyOf(domain.values()))),
        domain,
        anchor.hasNulls());
  }

  static QueryException createUnsupportedError() {
    return QueryException.createUnsupported("a correlated recursive WITH query");
  }

  private static boolean readsCatalog(LogicalPlan plan) {
    return plan instanceof LogicalPlan.VirtualScan
        || plan.getInputs().stream().anyMatch(CorrelatedRecursion::readsCatalog);
  }

  private static LogicalPlan carryColumns(LogicalPlan step, List<ColumnReference> carried) {
    if (!Plans.dependsOnIteration(step)) {
      return step;
    }
    return switch (step) {
      case LogicalPlan.RecursionScan scan when !scan.readsAllRows() ->
          new LogicalPlan.RecursionScan(false, Plans.concatenateLists(scan.outputs(), carried));
      case LogicalPlan.Project _, LogicalPlan.Filter _, LogicalPlan.Join _ ->
          PlanRewriter.mapInputs(step, input -> carryColumns(input, carried));
      default -> throw createUnsupportedError();
    };
  }
}
