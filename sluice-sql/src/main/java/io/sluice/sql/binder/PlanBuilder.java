package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.Predicates;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A plan that grows at its root while the clauses of one query block are applied. */
final class PlanBuilder {
  /** One row without columns. */
  static final LogicalPlan SINGLE_ROW = new LogicalPlan.ValuesList(List.of(List.of()), List.of());

  /**
   * The way to add a column whose definition waits until an expression needs it.
   *
   * @param inputs the expressions that the definition reads
   */
  record DeferredColumn(Collection<? extends Expression> inputs, Consumer<PlanBuilder> definer) {}

  private final BindContext context;
  private final Map<ColumnReference, DeferredColumn> deferredColumns;
  private final Map<Expression, ColumnReference> projections = new HashMap<>();
  private final Map<ColumnReference, Expression> pendingAssignments = new LinkedHashMap<>();
  private UnaryOperator<Expression> rewriter = UnaryOperator.identity();
  private LogicalPlan plan;
  private @Nullable Set<ColumnReference> planColumns;

  PlanBuilder(BindContext context, LogicalPlan plan) {
    this(context, plan, new HashMap<>());
  }

  private PlanBuilder(
      BindContext context, LogicalPlan plan, Map<ColumnReference, DeferredColumn> deferredColumns) {
    this.context = context;
    this.plan = plan;
    this.deferredColumns = deferredColumns;
  }

  /** Creates a builder on {@code otherPlan} that can define this builder's deferred columns. */
  PlanBuilder createSibling(LogicalPlan otherPlan) {
    return new PlanBuilder(context, otherPlan, deferredColumns);
  }

  LogicalPlan buildPlan() {
    if (!pendingAssignments.isEmpty()) {
      List<Assignment<Expression>> assignments = new ArrayList<>();
      pendingAssignments.forEach(
          (column, value) -> assignments.add(new Assignment<>(column, value)));
      pendingAssignments.clear();
      plan = new LogicalPlan.Project(plan, assignments);
      planColumns = null;
    }
    return plan;
  }

  /** Puts the node that {@code factory} creates from the current plan at the root. */
  void addNode(UnaryOperator<LogicalPlan> factory) {
    plan = factory.apply(buildPlan());
    planColumns = null;
  }

  void addFilter(Expression predicate) {
    Expression prepared = prepareExpression(predicate);
    addNode(input -> new LogicalPlan.Filter(input, prepared));
  }

  /** Sets the function that translates bound expressions to the columns of the current plan. */
  void setRewriter(UnaryOperator<Expression> rewriter) {
    this.rewriter = rewriter;
  }

  void deferColumn(ColumnReference column, DeferredColumn definition) {
    deferredColumns.put(column, definition);
  }

  /**
   * Returns the columns that {@code expression} reads, with deferred ones replaced by their inputs.
   */
  Set<ColumnReference> collectInputColumns(Expression expression) {
    Set<ColumnReference> columns = new HashSet<>();
    for (ColumnReference column : Expressions.collectColumns(expression)) {
      DeferredColumn deferred = deferredColumns.get(column);
      if (deferred == null) {
        columns.add(column);
      } else {
        deferred.inputs().forEach(input -> columns.addAll(collectInputColumns(input)));
      }
    }
    return columns;
  }

  boolean isDeferred(ColumnReference column) {
    return deferredColumns.containsKey(column);
  }

  /** Rewrites {@code expression} for the current plan, and defines the deferred columns in it. */
  Expression prepareExpression(Expression expression) {
    Expression rewritten = rewriter.apply(expression);
    for (ColumnReference column : Expressions.collectColumns(rewritten)) {
      DeferredColumn deferred = deferredColumns.remove(column);
      if (deferred != null) {
        deferred.definer().accept(this);
      }
    }
    return rewritten;
  }

  /** Returns a column of the plan that has the value of {@code expression}. */
  ColumnReference projectExpression(Expression expression) {
    Expression prepared = prepareExpression(expression);
    if (prepared instanceof ColumnReference column && hasColumn(column)) {
      return column;
    }
    ColumnReference existing = projections.get(prepared);
    if (existing != null && hasColumn(existing) && !Expressions.isVolatile(prepared)) {
      return existing;
    }
    ColumnReference column = context.allocateColumn(prepared);
    assignColumn(column, prepared);
    projections.put(prepared, column);
    return column;
  }

  List<ColumnReference> projectExpressions(List<? extends Expression> expressions) {
    List<ColumnReference> columns = new ArrayList<>();
    expressions.forEach(expression -> columns.add(projectExpression(expression)));
    return columns;
  }

  /** Returns the {@code columns} of {@code nodes}, with the precisions that their casts declare. */
  List<ColumnReference> applyCastPrecisions(
      List<ExpressionNode> nodes, List<ColumnReference> columns) {
    DeclaredPrecisions precisions = context.getTypes().getPrecisions();
    List<ColumnReference> results = new ArrayList<>(columns);
    for (int index = 0; index < columns.size(); index++) {
      ColumnReference column = columns.get(index);
      if (column.type().getScalarType().isDecimal()
          && precisions.hasNodePrecision(nodes.get(index), column)
              != precisions.hasPrecision(column)) {
        ColumnReference copy = context.allocateColumn(column);
        assignColumn(copy, column);
        precisions.setPrecision(copy, !precisions.hasPrecision(column));
        results.set(index, copy);
      }
    }
    return results;
  }

  /** Returns a column for an argument of an aggregate or window call, unless it is constant. */
  Expression projectArgument(Expression argument) {
    return Expressions.isRowIndependent(argument) ? argument : projectExpression(argument);
  }

  /**
   * Returns the operand of an aggregate in a form that raises no error for the rows that its FILTER
   * column rejects.
   */
  static Expression guardOperand(Expression operand, @Nullable ColumnReference filter) {
    return filter == null || !Predicates.needsGuard(operand)
        ? operand
        : Expressions.createCall(
            FunctionNames.CASE,
            operand.type(),
            filter,
            operand,
            Expressions.createNull(operand.type()));
  }

  /** Projects {@code keys}, omitting those that repeat an earlier key. */
  List<SortKey> projectSortKeys(List<BoundSortItem> keys) {
    Map<ColumnReference, SortKey> sortKeys = new LinkedHashMap<>();
    for (BoundSortItem key : keys) {
      ColumnReference column = projectExpression(key.expression());
      sortKeys.putIfAbsent(column, new SortKey(column, key.descending(), key.nullsFirst()));
    }
    return List.copyOf(sortKeys.values());
  }

  /** Defines {@code column} as an expression that is already prepared. */
  void assignColumn(ColumnReference column, Expression prepared) {
    if (Expressions.collectColumns(prepared).stream().anyMatch(pendingAssignments::containsKey)) {
      buildPlan();
    }
    pendingAssignments.put(column, prepared);
  }

  boolean hasColumn(ColumnReference column) {
    if (planColumns == null) {
      planColumns = new HashSet<>(plan.getOutputs());
    }
    return planColumns.contains(column) || pendingAssignments.containsKey(column);
  }
}
