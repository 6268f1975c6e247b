package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.PartialCalls;
import io.sluice.sql.optimizer.PlanRewriter;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subquery from making a {@linkplain PartialCalls partial call} for outer rows that do not
 * evaluate it. Each such call becomes conditional on a flag of the outer row, so the subquery is
 * correlated with that flag, and runs at most once more for each of its other outer values.
 */
final class SubqueryGuard {
  private final BindContext context;
  private final Supplier<Expression> flagFactory;
  private @Nullable Expression flag;

  /** {@code flagFactory} returns a column of the outer query, or a row-independent expression. */
  SubqueryGuard(BindContext context, Supplier<Expression> flagFactory) {
    this.context = context;
    this.flagFactory = flagFactory;
  }

  /** Returns the flag, or TRUE if no call needs one. */
  Expression getFlag() {
    return flag == null ? Expressions.TRUE : flag;
  }

  LogicalPlan guardPlan(LogicalPlan plan) {
    return guardPlan(plan, !Plans.isCorrelated(plan));
  }

  /**
   * @param guardsKeys whether the flag is the only outer value. Guarding a join key pairs its
   *     relation with all outer values
   */
  private LogicalPlan guardPlan(LogicalPlan plan, boolean guardsKeys) {
    // The references to a nondeterministic WITH query must stay alike.
    if ((plan instanceof LogicalPlan.WithReference && Plans.isNondeterministic(plan))
        || plan instanceof LogicalPlan.Recursion) {
      return plan;
    }
    // A volatile plan that reads the flag would be drawn again for each outer row.
    if (Plans.isVolatile(plan) && !Plans.isCorrelated(plan)) {
      return plan;
    }
    LogicalPlan node =
        plan instanceof LogicalPlan.DependentJoin join
            ? join.withInputs(
                guardPlan(join.left(), guardsKeys),
                guardPlan(join.right(), guardsKeys && !Plans.isCorrelated(join.right())))
            : PlanRewriter.mapInputs(plan, input -> guardPlan(input, guardsKeys));
    return switch (node) {
      case LogicalPlan.Project _, LogicalPlan.Filter _, LogicalPlan.Join _ -> {
        LogicalPlan guarded =
            PlanRewriter.mapExpressions(node, each -> guardExpression(each, guardsKeys));
        yield guardsKeys ? guardKeys(guarded) : guarded;
      }
      case LogicalPlan.TableFunction function ->
          new LogicalPlan.TableFunction(
              function.input(),
              function.calls().stream()
                  .map(call -> new Assignment<>(call.column(), guardArguments(call.value())))
                  .toList(),
              function.ordinality());
      default -> node;
    };
  }

  /** A partial set-returning function has no rows if its first argument is NULL. */
  private Call guardArguments(Call call) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(argument -> guardExpression(argument, false));
    if (PartialCalls.isPartial(call)) {
      arguments.set(0, addFlag(call.getArgument(0)));
    }
    return new Call(call.name(), arguments, call.type());
  }

  private Expression guardExpression(Expression expression, boolean guardsKeys) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    if (mayBeJoinKey(call)) {
      // The index of a range join tolerates the errors of rows that an earlier conjunct rejects.
      return guardsKeys
              || call.name().equals(FunctionNames.EQUAL)
              || !PartialCalls.failsOnOrdinaryValues(call)
          ? call
          : Expressions.createPredicate(FunctionNames.AND, createFlag(), call);
    }
    if (!PartialCalls.isPartial(call)) {
      return new Call(
          call.name(),
          call.arguments().stream().map(argument -> guardExpression(argument, guardsKeys)).toList(),
          call.type());
    }
    return addFlag(call);
  }

  /** Makes each partial key of {@code node} read a copy of the flag in its own relation. */
  private LogicalPlan guardKeys(LogicalPlan node) {
    List<LogicalPlan> inputs = new ArrayList<>(node.getInputs());
    LogicalPlan guarded =
        PlanRewriter.mapExpressions(
            node,
            expression ->
                Expressions.rewriteBottomUp(
                    expression,
                    part ->
                        part instanceof Call call && mayBeJoinKey(call)
                            ? new Call(
                                call.name(),
                                call.arguments().stream()
                                    .map(key -> guardKey(key, inputs))
                                    .toList(),
                                call.type())
                            : part));
    Iterator<LogicalPlan> replacements = inputs.iterator();
    return PlanRewriter.mapInputs(guarded, _ -> replacements.next());
  }

  /** Adds the copy of the flag to that of {@code inputs} which has the columns of {@code key}. */
  private Expression guardKey(Expression key, List<LogicalPlan> inputs) {
    if (!PartialCalls.failsOnOrdinaryValues(key)) {
      return key;
    }
    for (int index = 0; index < inputs.size(); index++) {
      LogicalPlan input = inputs.get(index);
      if (Plans.readsOnly(key, Plans.getOutputSet(input))) {
        LogicalPlan relation = Plans.findJoinInput(input, Expressions.collectColumns(key));
        Expression.ColumnReference copy = context.allocateColumn(DataType.BOOLEAN);
        LogicalPlan flagged =
            new LogicalPlan.Project(relation, List.of(new Assignment<>(copy, createFlag())));
        inputs.set(index, PlanRewriter.replaceNode(input, relation, flagged));
        return createConditional(copy, key);
      }
    }
    return addFlag(key);
  }

  private Expression addFlag(Expression value) {
    return createConditional(createFlag(), value);
  }

  private Expression createFlag() {
    if (flag == null) {
      flag = flagFactory.get();
    }
    return flag;
  }

  private static Expression createConditional(Expression condition, Expression value) {
    return Expressions.createCall(
        FunctionNames.CASE, value.type(), condition, value, Expressions.createNull(value.type()));
  }

  /** An outer column in an operand of a key or a range would turn its join into a nested loop. */
  private static boolean mayBeJoinKey(Call call) {
    return (call.name().equals(FunctionNames.EQUAL)
            || ArgumentAdapter.INEQUALITIES.contains(call.name()))
        && call.arguments().stream().noneMatch(Expressions::isRowIndependent);
  }
}
