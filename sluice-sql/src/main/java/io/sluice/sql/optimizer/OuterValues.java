package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Decorrelation evaluates a subquery once for all outer rows with equal values. This keeps apart
 * those whose results can differ.
 */
final class OuterValues {
  private OuterValues() {}

  /** Returns the columns of {@code left} that {@code right} reads. */
  static List<ColumnReference> getOuterColumns(LogicalPlan left, LogicalPlan right) {
    Set<ColumnReference> columns = Plans.collectReadColumns(right);
    columns.removeAll(Plans.collectDefinedColumns(right));
    if (!columns.isEmpty()) {
      columns.retainAll(Plans.getOutputSet(left));
    }
    return List.copyOf(columns);
  }

  /**
   * Replaces the outer columns that a filter fixes, such as the tenant, in the subquery's
   * equalities. It stays correlated, because it could otherwise fail without any outer row.
   */
  static DependentJoin replaceFixedColumns(DependentJoin join) {
    if (getOuterColumns(join.left(), join.right()).size() < 2) {
      return join;
    }
    Map<Expression, Expression> values = new HashMap<>();
    for (Expression test : Predicates.collectKnownTests(join.left())) {
      if (test instanceof Expression.Call call
          && call.name().equals(FunctionNames.EQUAL)
          && !(call.getArgument(1) instanceof Expression.Call)
          && call.getArgument(0).type().equals(call.getArgument(1).type())
          && call.getArgument(0).type().hasBitwiseEquality()) {
        values.put(call.getArgument(0), call.getArgument(1));
      }
    }
    UnaryOperator<Expression> replacer =
        node ->
            node instanceof Expression.Call call && call.name().equals(FunctionNames.EQUAL)
                ? new Expression.Call(
                    call.name(),
                    call.arguments().stream().map(each -> values.getOrDefault(each, each)).toList(),
                    call.type())
                : node;
    LogicalPlan right =
        PlanRewriter.mapAllExpressions(
            join.right(), each -> Expressions.rewriteBottomUp(each, replacer));
    return getOuterColumns(join.left(), right).isEmpty()
        ? join
        : join.withInputs(join.left(), right);
  }

  /** Returns whether the subquery has a correlated conjunct that is no equality. */
  static boolean comparesPairs(DependentJoin join) {
    Set<ColumnReference> outerColumns = Plans.getOutputSet(join.left());
    return Plans.listExpressions(join.right()).stream()
        .filter(expression -> expression.type().equals(DataType.BOOLEAN))
        .flatMap(predicate -> Expressions.splitConjuncts(predicate).stream())
        .anyMatch(conjunct ->
            !Expressions.isCall(conjunct, FunctionNames.EQUAL)
                && Plans.readsAny(conjunct, outerColumns)
                && !Plans.readsOnly(conjunct, outerColumns));
  }

  /** Returns whether the subquery reads outer columns, but in no equality. */
  static boolean isCorrelatedWithoutKey(DependentJoin join) {
    List<ColumnReference> outerColumns = getOuterColumns(join.left(), join.right());
    return !outerColumns.isEmpty()
        && Plans.listExpressions(join.right()).stream()
            .flatMap(expression -> Expressions.splitConjuncts(expression).stream())
            .noneMatch(conjunct ->
                Expressions.isCall(conjunct, FunctionNames.EQUAL)
                    && Plans.readsAny(conjunct, outerColumns));
  }

  /**
   * Makes the volatile calls of a correlated subquery read a unique value of the outer row, so that
   * each row draws its own.
   */
  static LogicalPlan correlateVolatileCalls(LogicalPlan plan, ColumnAllocator allocator) {
    return PlanRewriter.mapInputs(
        plan instanceof DependentJoin join ? addRowId(join, allocator) : plan,
        input -> correlateVolatileCalls(input, allocator));
  }

  private static DependentJoin addRowId(DependentJoin join, ColumnAllocator allocator) {
    if (!Plans.isVolatile(join.right()) || getOuterColumns(join.left(), join.right()).isEmpty()) {
      return join;
    }
    ColumnReference rowId = allocator.allocateColumn(DataType.UUID);
    return join.withInputs(
        Plans.addColumn(
            join.left(), rowId, Expressions.createCall("gen_random_uuid", DataType.UUID)),
        addRowDependency(join.right(), rowId, join.kind() != LogicalPlan.SubqueryKind.SCALAR));
  }

  /**
   * A WITH query or a subquery in an expression runs once unless it is correlated itself. So does
   * an input of a subquery that PostgreSQL turns into a join.
   *
   * @param isJoinInput whether {@code plan} is part of such a subquery
   */
  private static LogicalPlan addRowDependency(
      LogicalPlan plan, ColumnReference rowId, boolean isJoinInput) {
    if ((isJoinInput || plan instanceof LogicalPlan.WithReference) && !Plans.isCorrelated(plan)) {
      return plan;
    }
    boolean hasJoinInputs =
        isJoinInput
            && (plan instanceof Project
                || plan instanceof LogicalPlan.Filter
                || plan instanceof LogicalPlan.Join);
    Expression hasRowId = Expressions.createPredicate(FunctionNames.IS_NOT_NULL, rowId);
    return PlanRewriter.mapExpressions(
        plan instanceof DependentJoin join && !Plans.isCorrelated(join.right())
            ? join.withInputs(addRowDependency(join.left(), rowId, isJoinInput), join.right())
            : PlanRewriter.mapInputs(plan, input -> addRowDependency(input, rowId, hasJoinInputs)),
        expression ->
            Expressions.rewriteBottomUp(
                expression,
                node ->
                    node instanceof Call call
                            && Expressions.isVolatile(call)
                            && call.arguments().stream().noneMatch(Expressions::isVolatile)
                        ? Expressions.createCall(
                            FunctionNames.CASE,
                            call.type(),
                            hasRowId,
                            call,
                            Expressions.createNull(call.type()))
                        : node));
  }

  /**
   * Makes the subquery read outer values through their bits where equal ones can differ, such as
   * {@code '1 mon'} and {@code '30 days'}. A domain would otherwise merge them.
   */
  static DependentJoin correlateByBits(DependentJoin join, ColumnAllocator allocator) {
    List<Assignment<Expression>> encodings = new ArrayList<>();
    Map<ColumnReference, Expression> decodings = new HashMap<>();
    for (ColumnReference column : getOuterColumns(join.left(), join.right())) {
      if (!column.type().hasBitwiseEquality()) {
        ColumnReference bits = allocator.allocateColumn(DataType.BYTEA);
        encodings.add(
            new Assignment<>(
                bits, Expressions.createCall(FunctionNames.ENCODE_BITS, DataType.BYTEA, column)));
        decodings.put(
            column,
            Expressions.createCall(
                FunctionNames.DECODE_BITS,
                column.type(),
                bits,
                Expressions.createNull(column.type())));
      }
    }
    return encodings.isEmpty()
        ? join
        : join.withInputs(
            new Project(join.left(), encodings),
            PlanRewriter.mapAllExpressions(
                join.right(), expression -> Plans.substituteColumns(expression, decodings)));
  }
}
