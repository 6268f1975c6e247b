package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.QueryNode.NamedQuery;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.catalog.VisibleCatalog;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.parser.Identifiers;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The state that all parts of one statement share. It also bounds the plan, which can be
 * exponentially larger than the text because WITH queries and some operands are copied.
 */
final class BindContext {
  private static final int MAX_RELATION_COUNT = 2_500;
  private static final int MAX_EXPRESSION_COUNT = 1_000_000;

  private final VisibleCatalog catalog;
  private final ParameterTable parameters;
  private final TypeResolver types;
  private final NestedValues nestedValues;

  private final ViewBinder views = new ViewBinder(this);
  private final ColumnAllocator allocator = new ColumnAllocator();
  private final IdentityHashMap<NamedQuery, Integer> withQueryIds = new IdentityHashMap<>();
  private final Set<String> storedNames = new HashSet<>();
  private final Map<ColumnReference, Expression> mergedColumns = new HashMap<>();
  private final Set<NamedQuery> activeWithQueries =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private int volatileCallCount;
  private int relationCount;
  private int expressionCount;

  BindContext(VisibleCatalog catalog, ParameterTable parameters) {
    this.catalog = catalog;
    this.parameters = parameters;
    this.types = new TypeResolver(parameters, this::copyExpression);
    this.nestedValues = new NestedValues(types);
  }

  VisibleCatalog getCatalog() {
    return catalog;
  }

  ViewBinder getViews() {
    return views;
  }

  ParameterTable getParameters() {
    return parameters;
  }

  TypeResolver getTypes() {
    return types;
  }

  NestedValues getNestedValues() {
    return nestedValues;
  }

  ColumnAllocator getAllocator() {
    return allocator;
  }

  ColumnReference allocateColumn(DataType type) {
    countExpression();
    return allocator.allocateColumn(type);
  }

  /** Allocates a column for the values of {@code source}. */
  ColumnReference allocateColumn(Expression source) {
    ColumnReference column = allocateColumn(source.type());
    nestedValues.copyType(source, column);
    types.copyDeclaredType(source, column);

    return column;
  }

  /** Notes the column names of a stored table that the statement reads. */
  void declareStoredNames(List<String> names) {
    storedNames.addAll(names);
  }

  /** Returns whether SQL text, and no file, has chosen the capitals, as in {@code AS "Day"}. */
  boolean isQuotedAlias(String spelling) {
    return !storedNames.contains(spelling) && !Identifiers.foldCase(spelling).equals(spelling);
  }

  /** Notes that {@code column} of a join with USING has {@code value}. */
  void declareMergedColumn(ColumnReference column, Expression value) {
    mergedColumns.put(column, value);
  }

  /**
   * Returns the value of {@code expression} if it is such a column, and otherwise the expression.
   */
  Expression expandMergedColumn(Expression expression) {
    return expression instanceof ColumnReference column
        ? mergedColumns.getOrDefault(column, column)
        : expression;
  }

  int getVolatileCallCount() {
    return volatileCallCount;
  }

  void countVolatileCall() {
    volatileCallCount++;
  }

  /** Runs {@code binder} for one reference to {@code definition}, whose copies must all agree. */
  Relation bindWithReference(NamedQuery definition, Supplier<Relation> binder) {
    int earlierCount = volatileCallCount;
    if (!activeWithQueries.add(definition)) {
      throw QueryException.createUnsupported("mutual recursion between WITH queries")
          .withPosition(definition.position());
    }
    Relation relation = binder.get();
    activeWithQueries.remove(definition);

    int queryId = withQueryIds.computeIfAbsent(definition, _ -> withQueryIds.size());
    return new Relation(
        new LogicalPlan.WithReference(
            relation.plan(), queryId, volatileCallCount > earlierCount, relation.columns()),
        relation.columns(),
        relation.names());
  }

  void countRelation() {
    checkCount(++relationCount, MAX_RELATION_COUNT, "table references");
  }

  void countExpression() {
    PlanningBudget.chargeMemory(PlanningBudget.NODE_BYTES);
    checkCount(++expressionCount, MAX_EXPRESSION_COUNT, "expressions");
  }

  /** Counts one more use of {@code expression}, and returns it. */
  Expression copyExpression(Expression expression) {
    countExpression();
    if (expression instanceof Call call) {
      call.arguments().forEach(this::copyExpression);
    }
    return expression;
  }

  private static void checkCount(int count, int limit, String subject) {
    if (count > limit) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement expands to more than the limit of %d %s".formatted(limit, subject));
    }
  }
}
