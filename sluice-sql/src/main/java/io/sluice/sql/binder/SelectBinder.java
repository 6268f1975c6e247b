package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;
import static io.sluice.sql.binder.BindErrors.createUnsupported;
import static io.sluice.sql.binder.BindErrors.runAtPosition;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.QueryBody.Select;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.SortItem;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT with its ORDER BY and row limit. Nodes are added in the order of evaluation:
 * WHERE, grouping, HAVING, windows, QUALIFY, set-returning functions, DISTINCT, ORDER BY, LIMIT. As
 * in PostgreSQL, set-returning functions follow an ORDER BY and a DISTINCT ON that do not read
 * them.
 */
final class SelectBinder {
  private final QueryBlock block;
  private final QueryNode query;
  private final SelectList selectList;
  private final BindContext context;
  private final PlanBuilder builder;

  private SelectBinder(QueryBlock block, QueryNode query, List<SelectItem> items) {
    this.block = block;
    this.query = query;
    this.selectList = new SelectList(block, items);
    this.context = block.environment().context();
    this.builder = block.builder();
  }

  static Relation bindSelect(
      Environment environment, Select select, QueryNode query, boolean isOperand) {
    FromItem input = new FromBinder(environment, environment).bindTables(select.from());
    return new SelectBinder(
            QueryBlock.createBlock(environment, input, select.windows()), query, select.items())
        .bindClauses(select, isOperand);
  }

  /** Applies the ORDER BY and row limit of {@code query} to its bound {@code body}. */
  static Relation applyClauses(Environment environment, Relation body, QueryNode query) {
    FromItem input =
        new FromItem(body.plan(), Scope.createForTable(null, body.names(), body.columns()));
    Select select = Select.createSelectAll(List.of(), query.position());
    return new SelectBinder(
            QueryBlock.createBlock(environment, input, Map.of()), query, select.items())
        .bindClauses(select, false);
  }

  private Relation bindClauses(Select select, boolean isOperand) {
    if (select.where() != null) {
      builder.addFilter(block.createBinder(Clause.WHERE).bindCondition(select.where(), "WHERE"));
    }
    bindGroupingSets(select);
    List<Expression> items = selectList.bindItems();
    block.grouping().rejectRepeatedFixedKeys(items);
    Map<Integer, Expression> untypedValues = findUntypedValues(select, items);
    List<Expression> outputs = new ArrayList<>(items);
    if (isOperand && !(select.distinct() && !query.orderBy().isEmpty())) {
      // The set operation replaces these columns, and a placeholder keeps the first type that it
      // gets.
      untypedValues
          .keySet()
          .forEach(index -> outputs.set(index, Expressions.createNull(DataType.TEXT)));
    }
    outputs.replaceAll(context.getTypes()::resolveUntyped);
    Expression having =
        select.having() == null
            ? null
            : block.createBinder(Clause.HAVING).bindCondition(select.having(), "HAVING");
    Expression qualify =
        select.qualify() == null
            ? null
            : block.itemAliases().bindQualify(block, selectList, select.qualify());
    List<BoundSortItem> order = bindOrder();
    List<Expression> distinctOn =
        select.distinctOn().stream()
            .flatMap(key -> selectList.bindSortKeys(key, "DISTINCT ON").stream())
            .toList();
    if (distinctOn.isEmpty() && !select.distinctOn().isEmpty()) {
      throw BindErrors.createUnsupported("DISTINCT ON a row without fields", select.position());
    }

    List<Expression> orderExpressions = order.stream().map(BoundSortItem::expression).toList();
    selectList.rejectRepeatedKeys(
        orderExpressions, select.distinct() ? outputs : distinctOn, select.position());
    boolean grouped = block.grouping().isGrouped() || having != null;
    if (block.grouping().hasCalls()
        && block.environment().findRecursion() instanceof RecursionBinder recursion) {
      recursion.rejectAggregation(select.from());
    }
    if (grouped) {
      block.grouping().addNodes();
    }
    if (having != null) {
      builder.addFilter(having);
    }
    boolean combinesRows = grouped || block.windowCalls().hasCalls();
    block.windowCalls().addNodes(orderExpressions);
    if (qualify != null) {
      builder.addFilter(qualify);
    }
    SetReturningCalls functions = block.setReturningCalls();
    boolean sortsBeforeFunctions =
        !order.isEmpty()
            && !select.distinct()
            && outputs.stream().anyMatch(functions::readsPendingCall)
            && Stream.concat(order.stream().map(BoundSortItem::expression), distinctOn.stream())
                .noneMatch(functions::readsPendingCall);
    if (!sortsBeforeFunctions) {
      functions.addNodes();
    }
    List<Expression> sortedOutputs =
        outputs.stream().filter(output -> !functions.readsPendingCall(output)).toList();
    List<ColumnReference> sortedColumns = builder.projectExpressions(sortedOutputs);
    List<SortKey> sortKeys = projectOrder(order, sortedOutputs, sortedColumns, select.distinct());
    addDistinct(
        select,
        distinctOn.stream().map(key -> findOutput(key, sortedOutputs, sortedColumns)).toList(),
        sortedColumns,
        sortKeys);

    List<ColumnReference> columns = sortedColumns;
    if (sortsBeforeFunctions) {
      builder.addNode(input -> new LogicalPlan.Sort(input, sortKeys, sortedColumns));
      functions.addNodes();
      columns =
          outputs.stream()
              .map(output ->
                  sortedOutputs.contains(output)
                      ? sortedColumns.get(sortedOutputs.indexOf(output))
                      : builder.projectExpression(output))
              .toList();
    }
    addSortAndLimit(sortKeys, columns, sortsBeforeFunctions);
    columns = selectList.applyCastPrecisions(columns);
    LogicalPlan plan = builder.buildPlan();
    if (combinesRows && sortKeys.isEmpty() && Plans.isVolatile(plan) && Plans.isCorrelated(plan)) {
      // PostgreSQL runs this whole SELECT for each outer row. OFFSET 0 distinguishes its own
      // aggregate or window from that of an uncorrelated derived table, which runs once.
      plan = new LogicalPlan.Limit(plan, Expressions.createBigint(0), null);
    }
    return new Relation(plan, columns, selectList.getNames(), untypedValues);
  }

  private static Expression findOutput(
      Expression key, List<Expression> outputs, List<ColumnReference> columns) {
    int index = outputs.indexOf(key);
    return index < 0 ? key : columns.get(index);
  }

  private void addDistinct(
      Select select,
      List<Expression> distinctOn,
      List<ColumnReference> columns,
      List<SortKey> sortKeys) {
    if (select.distinct() && columns.isEmpty()) {
      throw createError(
          SqlState.SYNTAX_ERROR, select.position(), "SELECT DISTINCT needs a select list");
    }
    if (select.distinct()) {
      builder.addNode(input ->
          new LogicalPlan.Aggregate(input, columns.stream().distinct().toList(), List.of()));
    } else if (!distinctOn.isEmpty()) {
      addDistinctOn(
          builder.projectExpressions(distinctOn),
          sortKeys,
          select.distinctOn().getFirst().position());
    }
  }

  private static Map<Integer, Expression> findUntypedValues(Select select, List<Expression> items) {
    Map<Integer, Expression> untypedValues = new HashMap<>();
    for (int index = 0; index < items.size(); index++) {
      if (TypeResolver.isUntyped(items.get(index)) && select.groupingSets().size() <= 1) {
        untypedValues.put(index, items.get(index));
      }
    }
    return untypedValues;
  }

  private void bindGroupingSets(Select select) {
    IdentityHashMap<ExpressionNode, Expression> keys = new IdentityHashMap<>();
    List<ExpressionNode> keyNodes = new ArrayList<>();
    for (List<ExpressionNode> nodes : select.groupingSets()) {
      for (ExpressionNode node : nodes) {
        if (!keys.containsKey(node)) {
          Expression key = runAtPosition(node.position(), () -> selectList.bindGroupingKey(node));
          keys.put(
              node,
              select.groupingSets().size() > 1
                  ? block
                      .grouping()
                      .getKeyMatcher()
                      .addKey(
                          node, selectList.resolveAlias(node), selectList.resolveItem(node), key)
                  : key);
          keyNodes.add(node);
          block.grouping().recordKeySyntax(selectList.resolveItem(node), key);
        }
      }
    }
    block.setReturningCalls().addNodes();
    if (select.groupingSets().size() > 1) {
      separateKeys(keyNodes, keys);
    }
    List<Set<Expression>> sets = new ArrayList<>();
    for (List<ExpressionNode> nodes : select.groupingSets()) {
      sets.add(new LinkedHashSet<>(nodes.stream().map(keys::get).toList()));
    }
    block.grouping().defineSets(select.distinctSets() ? sets.stream().distinct().toList() : sets);
  }

  /**
   * Separates equal keys that denote different items. As in PostgreSQL, {@code grouping()} reads
   * the first of them in GROUP BY, and other expressions the first in the select list.
   */
  private void separateKeys(
      List<ExpressionNode> nodes, IdentityHashMap<ExpressionNode, Expression> keys) {
    Map<Expression, ExpressionNode> firstNodes = new HashMap<>();
    nodes.sort(Comparator.comparingInt(ExpressionNode::position));
    nodes.forEach(node -> firstNodes.putIfAbsent(Objects.requireNonNull(keys.get(node)), node));
    nodes.sort(
        Comparator.comparingInt(
            node -> selectList.findKeyItem(node, Objects.requireNonNull(keys.get(node)))));
    // However they are spelled, equal expressions all denote the first item that one of them does.
    Map<Expression, ExpressionNode> firstExpressions = new HashMap<>();
    for (ExpressionNode node : nodes) {
      Expression key = Objects.requireNonNull(keys.get(node));
      boolean isWrittenItem =
          !(node instanceof ExpressionNode.Literal || node instanceof ExpressionNode.ColumnName)
              && selectList.findKeyItem(node, key) >= 0;
      Expression separated =
          selectList.separateKey(
              isWrittenItem ? firstExpressions.computeIfAbsent(key, _ -> node) : node, key);
      // In PostgreSQL, only an alias or ordinal can denote a later one of several equal items.
      // The bindings do not show whether it finds these items equal.
      if (selectList.isRepeatedKey(separated) && selectList.resolveItem(node).equals(node)) {
        throw createUnsupported(
            "a key of grouping sets that equals another with different casts or qualifiers",
            node.position());
      }
      keys.put(node, separated);
    }
    firstNodes.forEach(
        (key, node) -> block.grouping().defineMaskKey(key, Objects.requireNonNull(keys.get(node))));
  }

  private List<BoundSortItem> bindOrder() {
    List<BoundSortItem> order = new ArrayList<>();
    for (SortItem item : query.orderBy()) {
      List<Expression> keys = selectList.bindSortKeys(item.expression(), "ORDER BY");
      order.add(new BoundSortItem(keys.getFirst(), item.descending(), item.nullsFirst()));
      // Within a row, NULL is the largest value.
      keys.stream()
          .skip(1)
          .forEach(key -> order.add(new BoundSortItem(key, item.descending(), item.descending())));
    }
    return order;
  }

  /** A sort key that equals an output reads that output's column, even if it is volatile. */
  private List<SortKey> projectOrder(
      List<BoundSortItem> order,
      List<Expression> outputs,
      List<ColumnReference> columns,
      boolean distinct) {
    List<BoundSortItem> keys = new ArrayList<>();
    for (BoundSortItem item : order) {
      int index = outputs.indexOf(item.expression());
      if (index < 0 && distinct) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            query
                .orderBy()
                .get(Math.min(keys.size(), query.orderBy().size() - 1))
                .expression()
                .position(),
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      keys.add(
          index < 0
              ? item
              : new BoundSortItem(columns.get(index), item.descending(), item.nullsFirst()));
    }
    return builder.projectSortKeys(keys);
  }

  private void addDistinctOn(List<ColumnReference> keys, List<SortKey> sortKeys, int position) {
    List<ColumnReference> distinctKeys = keys.stream().distinct().toList();
    boolean orderMatches =
        sortKeys.stream().limit(distinctKeys.size()).allMatch(key -> keys.contains(key.column()));
    if (!orderMatches && !query.orderBy().isEmpty()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          position,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    List<SortKey> remainingKeys =
        sortKeys.stream().filter(key -> !keys.contains(key.column())).toList();
    ColumnReference rowNumber = addRanking("row_number", distinctKeys, remainingKeys);
    builder.addFilter(
        Expressions.createPredicate(FunctionNames.EQUAL, rowNumber, Expressions.createBigint(1)));
  }

  private void addSortAndLimit(
      List<SortKey> sortKeys, List<ColumnReference> columns, boolean isSorted) {
    Expression offset = bindRowCount(query.offset(), "OFFSET");
    Expression limit = bindRowCount(query.limit(), "LIMIT");
    if (query.withTies() && query.orderBy().isEmpty()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          query.position(),
          "WITH TIES cannot be specified without ORDER BY clause");
    }
    boolean computesOffset = offset != null && !Expressions.isRowIndependent(offset);
    boolean computesLimit =
        limit != null
            && (computesOffset || query.withTies() || !Expressions.isRowIndependent(limit));
    boolean filtersRanks = computesOffset || computesLimit;
    if (filtersRanks) {
      addRankFilter(
          sortKeys,
          isSorted || sortKeys.isEmpty() ? List.of() : Plans.appendAscending(sortKeys, columns),
          offset,
          limit);
    }
    if (!sortKeys.isEmpty() && !isSorted) {
      builder.addNode(input -> new LogicalPlan.Sort(input, sortKeys, columns));
    }
    if (!filtersRanks && (offset != null || limit != null)) {
      builder.addNode(input -> new LogicalPlan.Limit(input, offset, limit));
    }
  }

  /** Applies OFFSET and LIMIT by numbering the rows, for WITH TIES and for computed counts. */
  private void addRankFilter(
      List<SortKey> sortKeys,
      List<SortKey> totalKeys,
      @Nullable Expression offset,
      @Nullable Expression limit) {
    builder.setRewriter(UnaryOperator.identity());
    List<Expression> tests = new ArrayList<>();
    Expression skippedCount = offset == null ? null : checkRowCount("offset", offset);
    if (limit != null) {
      Expression lastRank = checkRowCount("limit", limit);
      if (query.withTies()) {
        // Without a fetched row, the peers of the last skipped one have nothing to tie with.
        tests.add(
            Expressions.createPredicate(
                FunctionNames.GREATER, lastRank, Expressions.createBigint(0)));
      }
      tests.add(
          Expressions.createPredicate(
              FunctionNames.LESS_OR_EQUAL,
              query.withTies()
                  ? addRanking("rank", List.of(), sortKeys)
                  : addRanking("row_number", List.of(), totalKeys),
              skippedCount == null
                  ? lastRank
                  : context.getTypes().resolveCall("+", skippedCount, lastRank)));
    }
    if (skippedCount != null) {
      tests.add(
          Expressions.createPredicate(
              FunctionNames.GREATER, addRanking("row_number", List.of(), totalKeys), skippedCount));
    }
    builder.addFilter(Expressions.combineConjuncts(tests));
  }

  private Expression checkRowCount(String clause, Expression count) {
    return context.getTypes().resolveCall("check." + clause, count);
  }

  private ColumnReference addRanking(
      String name, List<ColumnReference> partitionKeys, List<SortKey> orderKeys) {
    ColumnReference column = context.allocateColumn(DataType.BIGINT);
    builder.addNode(
        input -> LogicalPlan.Window.createRanking(input, partitionKeys, orderKeys, name, column));
    return column;
  }

  private @Nullable Expression bindRowCount(@Nullable ExpressionNode node, String construct) {
    if (node == null) {
      return null;
    }
    Expression count = block.createBinder(Clause.LIMIT).bindExpression(node);
    Set<ColumnReference> inputs = builder.collectInputColumns(count);
    if (block.scope().fields().stream().anyMatch(field -> inputs.contains(field.column()))) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          node.position(),
          "argument of %s must not contain variables",
          construct);
    }
    if (Expressions.isVolatile(count)) {
      throw createUnsupported("a volatile function in " + construct, node.position());
    }
    return count.type().isNumeric()
        ? context.getTypes().convertType(count, DataType.BIGINT)
        : runAtPosition(
            node.position(),
            () -> context.getTypes().requireType(count, DataType.BIGINT, construct));
  }
}
