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
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
  private Set<Expression.ColumnReference> outerColumns = Set.of();

  /** {@code flagFactory} returns a column of the outer query, or a row-independent expression. */
  SubqueryGuard(BindContext context, Supplier<Expression> flagFactory) {
    this.context = context;
    this.flagFactory = flagFactory;
  }

  /** Returns the flag, or TRUE if no call needs one. */
  Expression getFlag() {
    return flag == null ? Expressions.TRUE : flag;
  }

  LogicalPlan guardPlan(LogicalPlan plan, Collection<Expression.ColumnReference> capturedColumns) {
    outerColumns = Set.copyOf(capturedColumns);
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
        List<LogicalPlan> inputs = new ArrayList<>(node.getInputs());
        List<LogicalPlan> keyInputs = guardsKeys ? inputs : null;
        LogicalPlan guarded =
            PlanRewriter.mapExpressions(
                node,
                each ->
                    node instanceof LogicalPlan.Project
                        ? guardExpression(each, node, keyInputs)
                        : guardPredicate(each, node, keyInputs));
        Iterator<LogicalPlan> replacements = inputs.iterator();
        yield PlanRewriter.mapInputs(guarded, _ -> replacements.next());
      }
      case LogicalPlan.Aggregate _, LogicalPlan.Window _ -> guardAggregate(node);
      case LogicalPlan.TableFunction function ->
          new LogicalPlan.TableFunction(
              function.input(),
              function.calls().stream()
                  .map(call -> new Assignment<>(call.column(), guardArguments(call.value(), node)))
                  .toList(),
              function.ordinality());
      default -> node;
    };
  }

  /** An aggregation or a window that can fail gets no rows without the flag. */
  LogicalPlan guardAggregate(LogicalPlan aggregate) {
    return PartialCalls.hasPartialCall(aggregate)
            && (Plans.isCorrelated(aggregate) || !Plans.isVolatile(aggregate))
        ? PlanRewriter.mapInputs(aggregate, input -> new LogicalPlan.Filter(input, createFlag()))
        : aggregate;
  }

  /** A partial set-returning function has no rows if its first argument is NULL. */
  private Call guardArguments(Call call, LogicalPlan node) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(argument -> guardExpression(argument, node, null));
    if (PartialCalls.isPartial(call)) {
      arguments.set(0, addFlag(call.getArgument(0)));
    }
    return new Call(call.name(), arguments, call.type());
  }

  /**
   * Guards an expression of {@code node}. The flag in an operand of a key or a range would turn its
   * join into a nested loop, so such an operand reads a copy in its own relation.
   *
   * @param inputs the inputs of {@code node}, which receive those copies; null if they may not
   */
  private Expression guardExpression(
      Expression expression, LogicalPlan node, @Nullable List<LogicalPlan> inputs) {
    if (!(expression instanceof Call call) || call.name().equals(FunctionNames.PREFILTER)) {
      return expression;
    }
    if (PartialCalls.isPartial(call)) {
      return addFlag(call);
    }
    boolean isEquality = call.name().equals(FunctionNames.EQUAL);
    if ((isEquality || ArgumentAdapter.INEQUALITIES.contains(call.name()))
        && call.arguments().stream().noneMatch(Expressions::isRowIndependent)) {
      boolean mayBeIndexed = PartialCalls.failsOnOrdinaryValues(call) && joinsRelations(call, node);
      if (mayBeIndexed && inputs != null) {
        return mapArguments(call, key -> guardKey(key, inputs));
      }
      if (isEquality) {
        // With the flag, a key of only outer values still is one.
        return mapArguments(
            call,
            key -> Plans.readsOnly(key, outerColumns) ? guardExpression(key, node, null) : key);
      }
      if (mayBeIndexed) {
        // The index of a range join tolerates the errors of rows that an earlier conjunct rejects.
        return Expressions.createPredicate(FunctionNames.AND, createFlag(), call);
      }
    }
    return mapArguments(call, argument -> guardExpression(argument, node, inputs));
  }

  /**
   * A conjunct that reads the flag no longer filters its table before the joins whose keys it
   * guards, so a prefilter of its original precedes it.
   */
  private Expression guardPredicate(
      Expression predicate, LogicalPlan node, @Nullable List<LogicalPlan> inputs) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      Expression flagged = guardExpression(conjunct, node, inputs);
      if (!flagged.equals(conjunct)
          && !Expressions.isVolatile(conjunct)
          && !joinsRelations(conjunct, node)) {
        conjuncts.add(PartialCalls.sealPrefilter(PartialCalls.createPrefilter(conjunct)));
      }
      conjuncts.add(flagged);
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  /** Returns whether {@code comparison} reads an outer column, or both inputs of some join. */
  private static boolean joinsRelations(Expression comparison, LogicalPlan node) {
    return !Plans.readsOnly(comparison, Plans.getOutputSet(node)) || spansJoin(comparison, node);
  }

  private static boolean spansJoin(Expression comparison, LogicalPlan plan) {
    return (plan instanceof LogicalPlan.Join join
            && Plans.readsAny(comparison, Plans.getOutputSet(join.left()))
            && Plans.readsAny(comparison, Plans.getOutputSet(join.right())))
        || plan.getInputs().stream().anyMatch(input -> spansJoin(comparison, input));
  }

  private static Call mapArguments(Call call, UnaryOperator<Expression> mapper) {
    return new Call(call.name(), call.arguments().stream().map(mapper).toList(), call.type());
  }

  /** Adds the copy of the flag to that of {@code inputs} which has the columns of {@code key}. */
  private Expression guardKey(Expression key, List<LogicalPlan> inputs) {
    if (!PartialCalls.failsOnOrdinaryValues(key)) {
      return key;
    }
    for (int index = 0; index < inputs.size(); index++) {
      LogicalPlan input = inputs.get(index);
      if (Plans.readsOnly(key, Plans.getOutputSet(input))) {
        LogicalPlan relation = Plans.findJoinInput(input, Expressions.collectColumns(key), false);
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
}
