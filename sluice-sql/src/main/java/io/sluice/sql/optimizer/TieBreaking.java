package io.sluice.sql.optimizer;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the tie-breakers of every window and sort: the columns of its input that the query uses
 * above it. This precedes all rewrites that copy a subplan, so every copy keeps the same rows
 * whichever columns its consumer reads. For the same reason, a column of a WITH query counts as
 * used if any reference uses it. A subquery whose result is not used becomes NULL.
 */
final class TieBreaking {
  /** A sort key in the logical plan and in each form of the final one. */
  private static final int TIE_BREAKER_BYTES = 3 * PlanningBudget.NODE_BYTES;

  private final Map<Integer, BitSet> usedIndexesByQueryId = new HashMap<>();

  /** The columns that the nodes visited so far read. Consumers are visited before their inputs. */
  private final Set<ColumnReference> usedColumns = new HashSet<>();

  private TieBreaking() {}

  static LogicalPlan chooseTieBreakers(LogicalPlan root, List<ColumnReference> outputs) {
    TieBreaking pass = new TieBreaking();
    LogicalPlan rewritten = pass.rewriteRoot(root, outputs);
    // Only a second traversal knows what the later references to a WITH query use.
    return pass.usedIndexesByQueryId.isEmpty() ? rewritten : pass.rewriteRoot(root, outputs);
  }

  private LogicalPlan rewriteRoot(LogicalPlan root, List<ColumnReference> outputs) {
    usedColumns.clear();
    usedColumns.addAll(outputs);
    // The sorts that restore the order of a shared evaluation are above its references.
    Plans.visitNodes(
        root,
        node -> {
          if (node instanceof WithReference reference && reference.isVolatile()) {
            shareUsedColumns(reference);
          }
        });
    return rewritePlan(root);
  }

  private LogicalPlan rewritePlan(LogicalPlan plan) {
    if (plan instanceof WithReference reference) {
      shareUsedColumns(reference);
      LogicalPlan input = rewritePlan(reference.input());
      return reference.isVolatile() ? Plans.replaceInput(reference, input) : input;
    }
    if (plan instanceof Limit(Sort sort, _, _)) {
      // A subquery keeps the rows that it would return as a statement.
      usedColumns.addAll(sort.tieBreakers());
    }
    if (plan instanceof Sort sort) {
      List<ColumnReference> tieBreakers =
          Stream.concat(
                  sort.tieBreakers().stream().filter(usedColumns::contains),
                  listUsedColumns(sort.input()).stream())
              .distinct()
              .toList();
      sort.keys().forEach(key -> usedColumns.add(key.column()));
      return new Sort(rewritePlan(sort.input()), sort.keys(), tieBreakers);
    }
    if (plan instanceof DependentJoin join
        && !join.isLateral()
        && Collections.disjoint(usedColumns, join.getResults())) {
      // Unused expressions above may still name the results.
      return new LogicalPlan.Project(
          rewritePlan(join.left()),
          join.getResults().stream()
              .map(column ->
                  new Assignment<>(column, (Expression) Expressions.createNull(column.type())))
              .toList());
    }
    ColumnUsage.addReadColumns(plan, usedColumns);
    return switch (plan) {
      case Window window -> {
        List<SortKey> tieBreakers =
            Plans.appendAscending(window.tieBreakers(), listUsedColumns(window.input()));
        yield new Window(
            rewritePlan(window.input()),
            window.partitionKeys(),
            window.orderKeys(),
            tieBreakers,
            window.calls());
      }
      case DependentJoin join -> {
        LogicalPlan subquery = rewritePlan(join.right());
        yield join.withInputs(rewritePlan(join.left()), subquery);
      }
      default -> PlanRewriter.mapInputs(plan, this::rewritePlan);
    };
  }

  private void shareUsedColumns(WithReference reference) {
    BitSet usedIndexes =
        usedIndexesByQueryId.computeIfAbsent(reference.queryId(), _ -> new BitSet());
    for (int index = 0; index < reference.columns().size(); index++) {
      if (usedColumns.contains(reference.columns().get(index))) {
        usedIndexes.set(index);
      }
    }
    usedIndexes.stream().forEach(index -> usedColumns.add(reference.columns().get(index)));
  }

  private List<ColumnReference> listUsedColumns(LogicalPlan plan) {
    List<ColumnReference> columns =
        plan.getOutputs().stream()
            .filter(usedColumns::contains)
            .sorted(Comparator.comparingInt(ColumnReference::index))
            .toList();
    PlanningBudget.chargeMemory((long) TIE_BREAKER_BYTES * columns.size());
    return columns;
  }
}
