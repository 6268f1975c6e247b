package io.sluice.sql.binder;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.QuantifiedArray;
import io.sluice.sql.ast.ExpressionNode.QuantifiedSubquery;
import io.sluice.sql.ast.ExpressionNode.Subquery;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.Plans;
import io.sluice.sql.optimizer.Predicates;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds a subquery in an expression to the deferred columns of a dependent join. */
final class SubqueryBinder {
  /** Keeps the guards of a long chain of OR linear in its length. */
  private static final int MAX_LOGICAL_TEST_COUNT = 8;

  private final ExpressionBinder binder;
  private final QueryBlock block;
  private final BindContext context;
  private final OuterScope outerScope;
  private final SubqueryGuard guard;

  SubqueryBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.block = binder.getBlock();
    this.context = binder.getContext();
    this.guard = new SubqueryGuard(context, this::createFlag);
    this.outerScope = new OuterScope(block.scope(), block.environment().outerScope(), binder);
  }

  Expression bindSubquery(Subquery subquery) {
    Relation relation = bindQuery(subquery.query());
    if (subquery.kind() == ExpressionNode.SubqueryKind.EXISTS) {
      return deferMark(LogicalPlan.SubqueryKind.EXISTS, relation.plan(), binder.buildGuard(0));
    }
    if (relation.columns().size() != 1) {
      throw new QueryException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return subquery.kind() == ExpressionNode.SubqueryKind.SCALAR
        ? bindScalar(relation)
        : collectArray(relation);
  }

  /** Returns the name of the first column of {@code query}, and adds no join for it. */
  String bindColumnName(QueryNode query) {
    return bindQuery(query).names().stream().findFirst().orElse("?column?");
  }

  /** Binds a subquery of at most one row, and returns its columns. */
  List<ColumnReference> bindRow(QueryNode query) {
    Relation relation = bindQuery(query);
    return deferScalar(relation.plan(), relation.columns());
  }

  Expression bindQuantified(QuantifiedSubquery quantified) {
    List<Expression> left = bindOperands(quantified.left());
    return compareWithRows(
        left, quantified.symbol(), quantified.all(), bindQuery(quantified.query()));
  }

  /**
   * Binds {@code left symbol ANY (ARRAY(query))} as a join, which avoids a copy of the array for
   * each row. If {@code query} returns arrays, a scalar is compared with their elements instead.
   */
  Expression bindQuantifiedArray(QuantifiedArray quantified, QueryNode query) {
    List<Expression> left = bindOperands(quantified.left());
    Relation relation = bindQuery(query);
    boolean comparesElements =
        left.size() == 1
            && relation.columns().size() == 1
            && left.getFirst().type().kind() != TypeKind.ARRAY
            && relation.columns().getFirst().type().kind() == TypeKind.ARRAY;
    return comparesElements
        ? new PredicateBinder(binder)
            .compareWithElements(quantified, left.getFirst(), collectArray(relation))
        : compareWithRows(left, quantified.symbol(), quantified.all(), relation);
  }

  private List<Expression> bindOperands(ExpressionNode node) {
    return new PredicateBinder(binder).bindFields(node).stream().map(this::guardOperand).toList();
  }

  private Expression compareWithRows(
      List<Expression> left, String symbol, boolean all, Relation relation) {
    if (left.size() != relation.columns().size()) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "subquery has too "
              + (left.size() < relation.columns().size() ? "many" : "few")
              + " columns");
    }
    boolean notIn = all && symbol.equals(FunctionNames.NOT_EQUAL);
    Expression condition =
        new PredicateBinder(binder)
            .compareRows(notIn ? FunctionNames.EQUAL : symbol, left, relation.columns());
    if (all && !notIn) {
      condition = PredicateBinder.negatePredicate(condition);
    }
    Expression mark = deferMark(LogicalPlan.SubqueryKind.ANY, relation.plan(), condition);
    return all ? PredicateBinder.negatePredicate(mark) : mark;
  }

  /** The join evaluates {@code operand} for all rows, also for those that take another branch. */
  private Expression guardOperand(Expression operand) {
    return binder.hasGuard() && Predicates.needsGuard(operand)
        ? Expressions.createCall(
            FunctionNames.CASE,
            operand.type(),
            binder.buildGuard(MAX_LOGICAL_TEST_COUNT),
            operand,
            Expressions.createNull(operand.type()))
        : operand;
  }

  private Relation bindQuery(QueryNode query) {
    Relation relation =
        new QueryBinder(block.environment().withOuterScope(outerScope)).bindQuery(query);
    return binder.hasGuard()
        ? new Relation(
            guard.guardPlan(relation.plan(), outerScope.getCapturedColumns()),
            relation.columns(),
            relation.names())
        : relation;
  }

  private Expression createFlag() {
    Expression predicate = binder.buildGuard(MAX_LOGICAL_TEST_COUNT);
    return Expressions.isRowIndependent(predicate) ? predicate : binder.deferExpression(predicate);
  }

  /**
   * Moves final projections that can fail to the outer query, where only the rows that need them
   * evaluate them.
   */
  private Expression bindScalar(Relation relation) {
    Expression value = relation.columns().getFirst();
    LogicalPlan plan = relation.plan();

    while (plan instanceof LogicalPlan.Project project) {
      value = context.copyExpression(Plans.substituteColumns(value, Plans.getDefinitions(project)));
      plan = project.input();
    }
    boolean computesUnusedRows =
        !binder.buildGuard(0).equals(Expressions.TRUE)
            || (!outerScope.getCapturedColumns().isEmpty()
                && !(plan instanceof LogicalPlan.Aggregate aggregate
                    && aggregate.keys().isEmpty()));
    if (!computesUnusedRows || !Predicates.needsGuard(value) || Expressions.isVolatile(value)) {
      return deferScalar(relation.plan(), relation.columns()).getFirst();
    }
    PlanBuilder subquery = new PlanBuilder(context, plan);
    ColumnReference hasRow = subquery.projectExpression(Expressions.TRUE);
    List<ColumnReference> columns = new ArrayList<>(Expressions.collectColumns(value));
    columns.retainAll(plan.getOutputs());
    columns.add(hasRow);
    deferScalar(subquery.buildPlan(), columns);
    Expression result =
        Expressions.createCall(
            FunctionNames.CASE, value.type(), hasRow, value, Expressions.createNull(value.type()));
    context.getTypes().getPrecisions().combinePrecisions(relation.columns(), result);
    return result;
  }

  private Expression collectArray(Relation relation) {
    ColumnReference element = relation.columns().getFirst();
    ColumnReference array = context.allocateColumn(DataType.createArray(element.type()));
    context.getTypes().getDisplayForms().copyForm(element, array);
    context.getNestedValues().deriveType("array_agg", List.of(element), array);
    AggregateCall call = AggregateCall.createPlain("array_agg", array.type(), element);
    LogicalPlan.Aggregate collection =
        new LogicalPlan.Aggregate(
            relation.plan(), List.of(), List.of(new Assignment<>(array, call)));
    deferScalar(binder.hasGuard() ? guard.guardAggregate(collection) : collection, List.of(array));
    Expression empty =
        new Constant(ArrayCodec.encodeArray(element.type(), List.of()), array.type());
    return Expressions.createCall(FunctionNames.COALESCE, array.type(), array, empty);
  }

  private List<ColumnReference> deferScalar(LogicalPlan subquery, List<ColumnReference> columns) {
    Expression condition =
        binder.buildGuard(Plans.hasExactlyOneRow(subquery) ? 0 : MAX_LOGICAL_TEST_COUNT);
    PlanBuilder.DeferredColumn join =
        createJoin(LogicalPlan.SubqueryKind.SCALAR, subquery, condition, null);
    for (ColumnReference column : columns) {
      block
          .builder()
          .deferColumn(
              column,
              new PlanBuilder.DeferredColumn(
                  join.inputs(),
                  builder -> {
                    if (!builder.hasColumn(column)) {
                      join.definer().accept(builder);
                    }
                  }));
    }
    return columns;
  }

  private ColumnReference deferMark(
      LogicalPlan.SubqueryKind kind, LogicalPlan subquery, Expression condition) {
    ColumnReference mark = context.allocateColumn(DataType.BOOLEAN);
    block.builder().deferColumn(mark, createJoin(kind, subquery, condition, mark));
    return mark;
  }

  private PlanBuilder.DeferredColumn createJoin(
      LogicalPlan.SubqueryKind kind,
      LogicalPlan subquery,
      Expression condition,
      @Nullable ColumnReference mark) {
    List<Expression> inputs = new ArrayList<>(outerScope.getCapturedColumns());
    inputs.add(condition);
    inputs.add(guard.getFlag());
    return new PlanBuilder.DeferredColumn(
        inputs,
        builder -> {
          // Preparing a captured column checks that grouping has kept it.
          outerScope.getCapturedColumns().forEach(builder::prepareExpression);
          builder.prepareExpression(guard.getFlag());
          Expression prepared = builder.prepareExpression(condition);
          builder.addNode(
              input -> new LogicalPlan.DependentJoin(kind, input, subquery, prepared, mark));
        });
  }
}
