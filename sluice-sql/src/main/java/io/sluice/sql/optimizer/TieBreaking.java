package io.sluice.sql.optimizer;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.ArrayList;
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

  private final ColumnAllocator allocator;

  private TieBreaking(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static LogicalPlan chooseTieBreakers(
      LogicalPlan root, List<ColumnReference> outputs, ColumnAllocator allocator) {
    TieBreaking pass = new TieBreaking(allocator);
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
    if (plan instanceof Limit limit && limit.input() instanceof Sort sort) {
      // A subquery keeps the rows that it would return as a statement.
      Sort tolerantSort = suppressUnreadErrors(sort);
      usedColumns.addAll(tolerantSort.tieBreakers());
      ColumnUsage.addReadColumns(limit, usedColumns);
      return Plans.replaceInput(limit, rewritePlan(tolerantSort));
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

  /**
   * Keeps the items that only break ties from failing. One that raises an error sorts as NULL, and
   * one that is the same in all rows is omitted.
   */
  private Sort suppressUnreadErrors(Sort sort) {
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    Plans.collectDefinitions(sort.input(), definitions);
    Set<ColumnReference> constantColumns = listUncorrelatedValues(sort.input());
    List<Assignment<Expression>> copies = new ArrayList<>();
    List<ColumnReference> tieBreakers = new ArrayList<>();
    for (ColumnReference column : sort.tieBreakers()) {
      Expression value = definitions.getOrDefault(column, column);
      if (usedColumns.contains(column)
          || sort.keys().stream().anyMatch(key -> key.column().equals(column))
          || Expressions.isVolatile(value)) {
        tieBreakers.add(column);
      } else if (!Plans.readsOnly(value, constantColumns)) {
        ColumnReference tieBreaker = column;
        if (PartialCalls.failsOnOrdinaryValues(value)) {
          tieBreaker = allocator.allocateColumn(column.type());
          copies.add(new Assignment<>(tieBreaker, Predicates.suppressErrors(value)));
        }
        tieBreakers.add(tieBreaker);
      }
    }
    return new Sort(Plans.addProject(sort.input(), copies), sort.keys(), tieBreakers);
  }

  /** Returns the results of the uncorrelated subqueries that all rows of {@code plan} have. */
  private static Set<ColumnReference> listUncorrelatedValues(LogicalPlan plan) {
    Set<ColumnReference> columns = new HashSet<>();
    for (LogicalPlan node = plan;
        node instanceof LogicalPlan.Project || node instanceof DependentJoin;
        node = node.getInputs().getFirst()) {
      if (node instanceof DependentJoin join
          && (join.kind() == LogicalPlan.SubqueryKind.SCALAR
              || join.kind() == LogicalPlan.SubqueryKind.EXISTS)
          && join.condition().equals(Expressions.TRUE)
          && !Plans.isCorrelated(join.right())) {
        columns.addAll(join.getResults());
      }
    }
    return columns;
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
