package io.sluice.sql.optimizer;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes a grouping key that is a function of other keys once for each group, as in {@code GROUP
 * BY url, lower(url)}. Such a key divides no group.
 */
final class DependentKeys {
  private DependentKeys() {}

  static LogicalPlan postponeKeys(LogicalPlan plan, ColumnAllocator allocator) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, input -> postponeKeys(input, allocator));
    if (!(node instanceof Aggregate aggregate) || aggregate.keys().size() < 2) {
      return node;
    }
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    Plans.collectDefinitions(aggregate.input(), definitions);
    // A function can tell apart equal values whose bits differ, such as 1.0 and 1.00.
    Map<Expression, ColumnReference> keysByValue = new HashMap<>();
    List<ColumnReference> keptKeys = new ArrayList<>(aggregate.keys());
    List<Assignment<Expression>> postponed = new ArrayList<>();
    Map<ColumnReference, ColumnReference> unusedColumns = new HashMap<>();
    for (ColumnReference key : sortBySize(aggregate.keys(), definitions)) {
      Expression value = definitions.getOrDefault(key, key);
      if (Expressions.isVolatile(value)) {
        continue;
      }
      Expression overKeys = replaceValues(value, keysByValue);
      if (!Expressions.isRowIndependent(value) && Plans.readsOnly(overKeys, keysByValue.values())) {
        keptKeys.removeIf(key::equals);
        postponed.add(new Assignment<>(key, overKeys));
        unusedColumns.put(key, allocator.allocateColumn(key.type()));
      } else if (key.type().hasBitwiseEquality()) {
        keysByValue.put(value, key);
      }
    }
    return postponed.isEmpty()
        ? node
        : new Project(
            PlanRewriter.renameColumns(
                new Aggregate(aggregate.input(), keptKeys, aggregate.calls()),
                column -> unusedColumns.getOrDefault(column, column)),
            postponed);
  }

  /** A key follows all keys that are parts of it. */
  private static List<ColumnReference> sortBySize(
      List<ColumnReference> keys, Map<ColumnReference, Expression> definitions) {
    return keys.stream()
        .distinct()
        .sorted(
            Comparator.comparingInt(
                key -> Expressions.countNodes(definitions.getOrDefault(key, key))))
        .toList();
  }

  private static Expression replaceValues(
      Expression value, Map<Expression, ColumnReference> keysByValue) {
    if (keysByValue.get(value) instanceof ColumnReference key) {
      return key;
    }
    return value instanceof Call call
        ? new Call(
            call.name(),
            call.arguments().stream().map(each -> replaceValues(each, keysByValue)).toList(),
            call.type())
        : value;
  }
}
