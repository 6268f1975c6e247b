package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;

import io.sluice.columnar.DataType;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.SyntaxEquality;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The GROUP BY clause and the aggregate calls of one query block. Several grouping sets become one
 * aggregation over an Expand node, with the index of the set as a further key.
 */
final class Grouping {
  private static final Set<String> COUNTING_FUNCTIONS =
      Set.of("count", "approx_count_distinct", "regr_count");
  private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

  /** An aggregate call whose operands are not yet columns. */
  record BoundCall(
      String name,
      List<Expression> arguments,
      boolean distinct,
      @Nullable Expression filter,
      List<BoundSortItem> order,
      DataType type) {
    Stream<Expression> streamOperands() {
      return Stream.of(
              arguments.stream(),
              order.stream().map(BoundSortItem::expression),
              Stream.ofNullable(filter))
          .flatMap(operands -> operands);
    }
  }

  private final BindContext context;
  private final PlanBuilder builder;
  private final Map<Expression, ColumnReference> keyColumns = new LinkedHashMap<>();
  private final List<Assignment<BoundCall>> boundCalls = new ArrayList<>();

  /** The calls that an equal one shares, which are those without a volatile operand. */
  private final Map<BoundCall, ColumnReference> callColumns = new HashMap<>();

  private final Map<ColumnReference, ColumnName> firstUses = new HashMap<>();
  private final Map<Expression, Expression> maskKeys = new HashMap<>();
  private final List<Map.Entry<ExpressionNode, Expression>> writtenKeys = new ArrayList<>();
  private final GroupingKeyMatcher keyMatcher;

  /** The keys that have one value for all rows. Only a whole item can match them. */
  private final Set<Expression> fixedKeys = new HashSet<>();

  private List<Set<Expression>> sets = List.of();
  private @Nullable ColumnReference setIndex;

  Grouping(BindContext context, PlanBuilder builder) {
    this.context = context;
    this.builder = builder;
    this.keyMatcher = new GroupingKeyMatcher(context);
  }

  GroupingKeyMatcher getKeyMatcher() {
    return keyMatcher;
  }

  /** Projects the keys. Must precede the binding of the clauses that follow grouping. */
  void defineSets(List<Set<Expression>> groupingSets) {
    sets = groupingSets;
    setIndex = sets.size() > 1 ? context.allocateColumn(DataType.INTEGER) : null;
    for (Set<Expression> set : sets) {
      for (Expression key : set) {
        if (!keyColumns.containsKey(key) && isFixed(key)) {
          fixedKeys.add(key);
        }
        keyColumns.computeIfAbsent(
            key,
            _ -> setIndex == null ? builder.projectExpression(key) : context.allocateColumn(key));
      }
    }
  }

  /** PostgreSQL reads such a key in only one of the items, and computes the others. */
  void rejectRepeatedFixedKeys(List<Expression> items) {
    if (setIndex != null
        && fixedKeys.stream()
            .anyMatch(key -> key instanceof Call && Collections.frequency(items, key) > 1)) {
      throw QueryException.createUnsupported(
          "several select items that equal one constant key of grouping sets");
    }
  }

  private boolean isFixed(Expression key) {
    return !(key instanceof ColumnReference)
        && !Expressions.isVolatile(key)
        && Expressions.collectColumns(key).stream()
            .noneMatch(column -> builder.hasColumn(column) || builder.isDeferred(column));
  }

  /** Notes that the statement writes {@code key} as {@code node}. */
  void recordKeySyntax(ExpressionNode node, Expression key) {
    writtenKeys.add(Map.entry(node, key));
  }

  /**
   * Returns the key that {@code node} repeats if its {@code binding} is no key, because each
   * binding of a subquery has its own column. Otherwise returns {@code binding}.
   */
  Expression findWrittenKey(ExpressionNode node, Expression binding) {
    return keyColumns.containsKey(keyMatcher.findKey(binding))
        ? binding
        : writtenKeys.stream()
            .filter(key -> SyntaxEquality.isEquivalent(key.getKey(), node))
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(binding);
  }

  /** Makes {@code argument} of GROUPING denote {@code key}. */
  void defineMaskKey(Expression argument, Expression key) {
    maskKeys.put(argument, key);
  }

  boolean hasCalls() {
    return !boundCalls.isEmpty();
  }

  boolean isGrouped() {
    return !sets.isEmpty() || !boundCalls.isEmpty();
  }

  ColumnReference addCall(BoundCall call) {
    return call.streamOperands().anyMatch(Expressions::isVolatile)
        ? appendCall(call)
        : callColumns.computeIfAbsent(call, this::appendCall);
  }

  private ColumnReference appendCall(BoundCall call) {
    boundCalls.add(new Assignment<>(context.allocateColumn(call.type()), call));
    return boundCalls.getLast().column();
  }

  /** Notes where a clause that follows grouping names {@code column}, for error messages. */
  void recordUse(ColumnReference column, ColumnName name) {
    firstUses.putIfAbsent(column, name);
  }

  /** Returns the column that has the value of the input {@code column} after grouping. */
  ColumnReference findKeyColumn(ColumnReference column) {
    return keyColumns.getOrDefault(column, column);
  }

  /** Binds GROUPING: a bit for each argument, which is set if the row's set omits that key. */
  Expression bindGroupingMask(List<Expression> operands) {
    List<Expression> keys = operands.stream().map(keyMatcher::findKey).toList();
    if (keys.isEmpty()
        || keys.size() > MAX_GROUPING_ARGUMENT_COUNT
        || !keyColumns.keySet().containsAll(keys)) {
      throw new QueryException(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be 1 to %d grouping expressions of the associated query level"
              .formatted(MAX_GROUPING_ARGUMENT_COUNT));
    }
    if (setIndex == null) {
      return TypeResolver.createInteger(0);
    }
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < sets.size(); index++) {
      int mask = 0;
      for (Expression key : keys) {
        mask = (mask << 1) | (sets.get(index).contains(maskKeys.getOrDefault(key, key)) ? 0 : 1);
      }
      if (index < sets.size() - 1) {
        arguments.add(
            Expressions.createPredicate(
                FunctionNames.EQUAL, setIndex, TypeResolver.createInteger(index)));
      }
      arguments.add(TypeResolver.createInteger(mask));
    }
    return context.copyExpression(new Call(FunctionNames.CASE, arguments, DataType.INTEGER));
  }

  /** Adds the aggregation, after which the builder accepts only grouped expressions. */
  void addNodes() {
    List<Assignment<AggregateCall>> calls = new ArrayList<>();
    boundCalls.forEach(
        call -> calls.add(new Assignment<>(call.column(), projectCall(call.value()))));
    keyColumns.keySet().forEach(builder::prepareExpression);
    Set<ColumnReference> droppedColumns = new HashSet<>(builder.buildPlan().getOutputs());
    List<ColumnReference> keys = keyColumns.values().stream().distinct().toList();
    keys.forEach(droppedColumns::remove);
    if (setIndex == null) {
      builder.addNode(input -> new LogicalPlan.Aggregate(input, keys, calls));
    } else {
      addExpandedAggregate(setIndex, calls);
    }
    SimplifiedKeys simplifiedKeys = new SimplifiedKeys(context, keyMatcher);
    if (setIndex != null) {
      keyColumns.forEach((key, column) -> {
        if (!fixedKeys.contains(key)) {
          simplifiedKeys.addKey(key, column);
        }
      });
    }
    builder.setRewriter(expression -> {
      Expression grouped = replaceKeys(expression, expression instanceof Call, droppedColumns);
      simplifiedKeys.rejectMatches(grouped);
      return grouped;
    });
  }

  private AggregateCall projectCall(BoundCall call) {
    ColumnReference filter =
        call.filter() == null ? null : builder.projectExpression(call.filter());
    // The fraction of a percentile must stay a constant.
    ColumnReference guard = AggregateCatalog.isOrderedSet(call.name()) ? null : filter;
    List<Expression> arguments =
        call.arguments().stream()
            .map(argument -> builder.projectArgument(PlanBuilder.guardOperand(argument, guard)))
            .toList();
    List<BoundSortItem> order = new ArrayList<>();
    for (BoundSortItem key : call.order()) {
      // A volatile key that equals an argument has that argument's value.
      int index =
          Expressions.isVolatile(key.expression())
              ? call.arguments().indexOf(key.expression())
              : -1;
      order.add(
          new BoundSortItem(
              index < 0 ? PlanBuilder.guardOperand(key.expression(), filter) : arguments.get(index),
              key.descending(),
              key.nullsFirst()));
    }
    return new AggregateCall(
        call.name(),
        arguments,
        call.distinct(),
        filter,
        builder.projectSortKeys(order),
        call.type());
  }

  private void addExpandedAggregate(
      ColumnReference resultIndex, List<Assignment<AggregateCall>> calls) {
    Map<Expression, ColumnReference> inputs = new HashMap<>();
    keyColumns.keySet().forEach(key -> inputs.put(key, builder.projectExpression(key)));
    List<List<Expression>> rows = new ArrayList<>();
    List<List<Expression>> emptySetIndexes = new ArrayList<>();
    for (Set<Expression> set : sets) {
      List<Expression> row = new ArrayList<>();
      for (Expression key : keyColumns.keySet()) {
        context.countExpression();
        row.add(set.contains(key) ? inputs.get(key) : Expressions.createNull(key.type()));
      }
      row.add(TypeResolver.createInteger(rows.size()));
      rows.add(row);
      if (set.isEmpty()) {
        emptySetIndexes.add(List.of(row.getLast()));
      }
    }
    ColumnReference index =
        emptySetIndexes.isEmpty() ? resultIndex : context.allocateColumn(DataType.INTEGER);
    List<ColumnReference> keys =
        Stream.concat(keyColumns.values().stream(), Stream.of(index)).toList();
    builder.addNode(input -> new LogicalPlan.Expand(input, rows, keys));
    if (emptySetIndexes.isEmpty()) {
      builder.addNode(input -> new LogicalPlan.Aggregate(input, keys, calls));
    } else {
      addAggregateWithEmptySets(keys, calls, emptySetIndexes, resultIndex);
    }
  }

  /** An empty set has a row even without input, which a full join with its index provides. */
  private void addAggregateWithEmptySets(
      List<ColumnReference> keys,
      List<Assignment<AggregateCall>> calls,
      List<List<Expression>> emptySetIndexes,
      ColumnReference resultIndex) {
    ColumnReference emptyIndex = context.allocateColumn(DataType.INTEGER);
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    results.put(
        resultIndex,
        Expressions.createCall(
            FunctionNames.COALESCE, DataType.INTEGER, keys.getLast(), emptyIndex));
    List<Assignment<AggregateCall>> nullableCalls = new ArrayList<>();
    for (Assignment<AggregateCall> call : calls) {
      ColumnReference column = call.column();
      if (COUNTING_FUNCTIONS.contains(call.value().name())) {
        column = context.allocateColumn(DataType.BIGINT);
        results.put(
            call.column(),
            Expressions.createCall(
                FunctionNames.COALESCE, DataType.BIGINT, column, Expressions.createBigint(0)));
      }
      nullableCalls.add(new Assignment<>(column, call.value()));
    }
    builder.addNode(input ->
        new LogicalPlan.Join(
            JoinType.FULL,
            new LogicalPlan.Aggregate(input, keys, nullableCalls),
            new LogicalPlan.ValuesList(emptySetIndexes, List.of(emptyIndex)),
            Expressions.createPredicate(FunctionNames.EQUAL, keys.getLast(), emptyIndex)));
    results.forEach(builder::assignColumn);
  }

  /** Returns whether {@code expression} reads the input only through keys. */
  private boolean isGroupedExpression(Expression expression, Set<ColumnReference> droppedColumns) {
    return keyColumns.containsKey(keyMatcher.findKey(expression))
        || (expression instanceof Call call
            ? call.arguments().stream().allMatch(each -> isGroupedExpression(each, droppedColumns))
            : !(expression instanceof ColumnReference column && droppedColumns.contains(column)));
  }

  /** Replaces the outermost subexpressions that are keys. */
  private Expression replaceKeys(
      Expression expression, boolean matchesFixedKeys, Set<ColumnReference> droppedColumns) {
    Expression key = keyMatcher.findKey(expression);
    ColumnReference keyColumn = keyColumns.get(key);
    if (keyColumn != null && (matchesFixedKeys || !fixedKeys.contains(key))) {
      if (expression instanceof Call call
          && keyMatcher.isImplicitUse(call)
          && call.arguments().stream()
              .allMatch(each -> isGroupedExpression(each, droppedColumns))) {
        throw QueryException.createUnsupported(
            "an implicit \"%s\" that equals one key of grouping sets and can also be computed from others"
                .formatted(call.name()));
      }
      return keyColumn;
    }
    if (expression instanceof Call call) {
      if (keyMatcher.concatenatesCastKey(call) && isGroupedExpression(call, droppedColumns)) {
        throw QueryException.createUnsupported(
            "an implicit cast of an operand of || that equals one key of grouping sets");
      }
      List<Expression> arguments = new ArrayList<>();
      for (Expression argument : call.arguments()) {
        boolean skipsCast =
            argument instanceof Call cast
                && keyMatcher.isAddedWidening(call, cast)
                && isGroupedExpression(cast.getArgument(0), droppedColumns);
        arguments.add(
            skipsCast
                ? Expressions.createCall(
                    FunctionNames.CAST,
                    argument.type(),
                    replaceKeys(((Call) argument).getArgument(0), false, droppedColumns))
                : replaceKeys(argument, false, droppedColumns));
      }
      return new Call(call.name(), arguments, call.type());
    }
    if (expression instanceof ColumnReference column && droppedColumns.contains(column)) {
      ColumnName use = firstUses.get(column);
      throw use == null
          ? new QueryException(
              SqlState.GROUPING_ERROR, "subquery uses an ungrouped column from the outer query")
          : createError(
              SqlState.GROUPING_ERROR,
              use.position(),
              "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
              String.join(".", use.parts()));
    }
    return expression;
  }
}
