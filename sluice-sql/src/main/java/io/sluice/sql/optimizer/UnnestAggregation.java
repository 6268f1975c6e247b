package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates rows by a string array before it is unnested, as in "events per tag". Each distinct
 * array is then unnested once. Even if none repeats, hashing it costs little beside its elements.
 * The same holds for the keys of a JSON text.
 */
final class UnnestAggregation {
  private static final DataType TEXT_ARRAY = DataType.createArray(DataType.TEXT);

  private UnnestAggregation() {}

  /**
   * Returns the rewritten {@code aggregate}, which can be split, or null if the rewrite does not
   * apply.
   */
  static @Nullable LogicalPlan trySplit(Aggregate aggregate, ColumnAllocator allocator) {
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    if (!(Plans.collectDefinitions(aggregate.input(), definitions) instanceof TableFunction function
        && function.calls().size() == 1
        && function.calls().getFirst().value() instanceof Expression.Call call
        && findListColumn(call) instanceof ColumnReference array)) {
      return null;
    }
    Set<ColumnReference> inputColumns = Plans.getOutputSet(function.input());
    Set<ColumnReference> lowerKeys = new LinkedHashSet<>();
    aggregate
        .keys()
        .forEach(key ->
            Expressions.collectColumns(Plans.substituteColumns(key, definitions), lowerKeys));
    lowerKeys.retainAll(inputColumns);
    if (!inputColumns.containsAll(AggregateSplit.listOperands(aggregate))
        || !lowerKeys.stream()
            .allMatch(key -> aggregate.keys().contains(key) && key.type().hasBitwiseEquality())) {
      return null;
    }
    lowerKeys.add(array);
    AggregateSplit split = new AggregateSplit(aggregate, allocator);
    LogicalPlan elements =
        Plans.replaceInput(
            function, split.addLowerAggregate(function.input(), List.copyOf(lowerKeys)));
    return split.addUpperAggregate(
        Plans.defineColumns(elements, new LinkedHashSet<>(aggregate.keys()), definitions));
  }

  private static @Nullable Expression findListColumn(Expression.Call call) {
    if (PathPushdown.readsOnlyKeys(call)) {
      return call.getArgument(0) instanceof Expression.Call cast
              && cast.name().equals(FunctionNames.CAST)
              && cast.getArgument(0).type().equals(DataType.TEXT)
          ? cast.getArgument(0)
          : null;
    }
    return call.name().equals("unnest") && call.getArgument(0).type().equals(TEXT_ARRAY)
        ? call.getArgument(0)
        : null;
  }
}
