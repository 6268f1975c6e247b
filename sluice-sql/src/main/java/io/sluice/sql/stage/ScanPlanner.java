package io.sluice.sql.stage;

import static io.sluice.plan.Expressions.collectColumns;
import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.splitConjuncts;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.PlanNode;
import io.sluice.plan.ScanPredicate;
import io.sluice.sql.budget.ConstantCost;
import io.sluice.sql.logical.LogicalPlan.Scan;
import io.sluice.sql.optimizer.ColumnTest;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Plans scans, and separates the conjuncts that storage can enforce from the others. */
final class ScanPlanner {
  /** Each execution sorts an array once for each predicate, so a plan has only this many. */
  private static final int MAX_ARRAY_PREDICATE_COUNT = 16;

  private final Partitioning partitioning;
  private final ToIntFunction<Scan> shardKeyIndexes;
  private int scanCount;
  private int arrayPredicateCount;

  /**
   * {@code shardKeyIndexes} returns the position of a scan's shard key among its columns, or -1.
   */
  ScanPlanner(Partitioning partitioning, ToIntFunction<Scan> shardKeyIndexes) {
    this.partitioning = partitioning;
    this.shardKeyIndexes = shardKeyIndexes;
  }

  Fragment planScan(Scan scan, Expression predicate, Set<ColumnReference> required) {
    List<ColumnReference> outputs = scan.outputs().stream().filter(required::contains).toList();
    Set<ColumnReference> read = new LinkedHashSet<>(outputs);
    collectColumns(predicate, read);
    List<ColumnReference> layout = List.copyOf(read);

    Plans.chargeExpressions(List.of(predicate));
    List<ScanPredicate> predicates = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : splitConjuncts(predicate)) {
      ColumnTest test = ColumnTest.matchConjunct(conjunct);
      if (test != null && isEnforceable(test)) {
        predicates.add(createPredicate(test, layout));
      } else {
        residual.add(Fragment.resolveExpression(conjunct, layout));
        if (ColumnTest.matchArrayMembership(conjunct) instanceof ColumnTest membership
            && isEnforceable(membership)
            && arrayPredicateCount++ < MAX_ARRAY_PREDICATE_COUNT) {
          predicates.add(createPredicate(membership, layout));
        }
      }
    }
    PlanNode node =
        new PlanNode.Scan(
            scanCount++,
            scan.tableName(),
            layout.stream()
                .map(column -> scan.columns().get(scan.outputs().indexOf(column)))
                .toList(),
            outputs.size(),
            predicates,
            residual.isEmpty() ? null : combineConjuncts(residual),
            List.of());
    int keyIndex = shardKeyIndexes.applyAsInt(scan);
    return new Fragment(
        node,
        outputs,
        keyIndex < 0
            ? partitioning
            : Partitioning.createSharded(List.of(scan.outputs().get(keyIndex))));
  }

  private static ScanPredicate createPredicate(ColumnTest test, List<ColumnReference> layout) {
    return new ScanPredicate(
        layout.indexOf(test.column()),
        test.comparison(),
        test.operands().stream().distinct().toList());
  }

  /**
   * Storage orders values by their representation, which excludes intervals, arrays and jsonb.
   * Costly operands are left to the workers.
   */
  private static boolean isEnforceable(ColumnTest test) {
    DataType type = test.column().type();
    return type.kind() != TypeKind.INTERVAL
        && !type.hasStructuralOrder()
        && test.operands().stream().allMatch(ConstantCost::isBounded);
  }
}
