package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.isVolatile;
import static io.sluice.plan.Expressions.replaceColumns;
import static io.sluice.plan.Expressions.splitConjuncts;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Expand;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves each conjunct as close to the scans as it can go. Conjuncts keep their order of evaluation,
 * inner ones first, so that one that guards another against an error still does.
 */
final class PredicatePushdown {
  /** Bounds the growth of a predicate that passes through nested projections. */
  private static final int MAX_INLINED_CALL_COUNT = 200;

  /** Bounds the copies of one conjunct, such as a long IN list, in all branches of a union. */
  private static final int MAX_UNION_COPY_NODE_COUNT = 50_000;

  private PredicatePushdown() {}

  static LogicalPlan pushPredicates(LogicalPlan plan) {
    return pushConjuncts(plan, List.of());
  }

  /**
   * Returns {@code plan} restricted to the rows that satisfy the non-volatile {@code conjuncts}.
   */
  static LogicalPlan pushConjuncts(LogicalPlan plan, Collection<Expression> conjuncts) {
    PlanningBudget.checkDeadline();
    return switch (plan) {
      case Filter filter -> pushThroughFilter(filter, conjuncts);
      case Project project -> pushThroughProject(project, conjuncts);
      case Join join -> JoinPushdown.pushIntoJoin(join, conjuncts);
      case Union union -> pushIntoUnion(union, conjuncts);
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          pushOnColumns(aggregate, conjuncts, getBitwiseColumns(aggregate.keys()));
      case Window window when AsOfMerge.isMergeWindow(window) ->
          AsOfMerge.pushConjuncts(window, conjuncts);
      case Window window when !window.assignsRowPositions() ->
          pushOnColumns(window, conjuncts, getBitwiseColumns(window.partitionKeys()));
      case TableFunction function
          when lowerFunction(function, conjuncts) instanceof LogicalPlan lowered ->
          pushConjuncts(lowered, conjuncts);
      case Window _, Sort _, Expand _, TableFunction _ ->
          pushOnColumns(
              (LogicalPlan.Unary) plan, conjuncts, Plans.getOutputSet(plan.getInputs().getFirst()));
      default -> {
        Plans.chargeExpressions(conjuncts);
        yield Plans.addFilter(
            PlanRewriter.mapInputs(plan, PredicatePushdown::pushPredicates),
            new LinkedHashSet<>(conjuncts));
      }
    };
  }

  /**
   * Pushes further {@code conjuncts} into a result of {@link #pushConjuncts}. The partial conjuncts
   * in it stay where they are, because their guards may since have become parts of joins.
   */
  static LogicalPlan pushAgain(LogicalPlan plan, Collection<Expression> conjuncts) {
    return conjuncts.isEmpty() ? plan : pushConjuncts(fixPartialConjuncts(plan), conjuncts);
  }

  private static LogicalPlan fixPartialConjuncts(LogicalPlan plan) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, PredicatePushdown::fixPartialConjuncts);
    return node instanceof Filter(LogicalPlan input, Expression predicate)
            && !(input instanceof LogicalPlan.Leaf)
            && PartialCalls.failsOnOrdinaryValues(predicate)
        ? new Filter(new Filter(input, Expressions.TRUE), predicate)
        : node;
  }

  static List<Expression> simplifyConjuncts(Expression predicate) {
    return splitConjuncts(ExpressionSimplifier.simplifyExpression(predicate));
  }

  private static LogicalPlan pushThroughFilter(Filter filter, Collection<Expression> conjuncts) {
    List<Expression> pushed = new ArrayList<>();
    // The binder ends a MATERIALIZED query with a filter on TRUE, which no partial conjunct passes.
    List<Expression> kept =
        new ArrayList<>(
            filter.predicate().equals(Expressions.TRUE) ? List.of(Expressions.TRUE) : List.of());
    PartialCalls.divideConjuncts(
        Predicates.removeUnreachedConjuncts(
            Plans.concatenateLists(simplifyConjuncts(filter.predicate()), conjuncts)),
        conjunct -> !isVolatile(conjunct),
        pushed,
        kept);
    if (kept.remove(Expressions.TRUE)) {
      pushed.replaceAll(PartialCalls::sealPrefilter);
    }
    return Plans.addFilter(pushConjuncts(filter.input(), pushed), kept);
  }

  private static LogicalPlan pushThroughProject(Project project, Collection<Expression> conjuncts) {
    Map<ColumnReference, Expression> definitions = Plans.getDefinitions(project);
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Expression inlined = Plans.substituteColumns(conjunct, definitions);
      if (isVolatile(inlined)
          || (!inlined.equals(conjunct) && countCalls(inlined) > MAX_INLINED_CALL_COUNT)) {
        kept.add(conjunct);
      } else if (!kept.isEmpty() && PartialCalls.failsOnOrdinaryValues(inlined)) {
        kept.add(conjunct);
        pushed.add(PartialCalls.createPrefilter(inlined));
      } else {
        pushed.addAll(simplifyConjuncts(inlined));
      }
    }
    return Plans.addFilter(
        new Project(pushConjuncts(project.input(), pushed), project.assignments()), kept);
  }

  /**
   * Moves {@code function} below the inner joins of the one relation that it reads, if one of
   * {@code conjuncts} then replaces a cross product with a key. Returns null otherwise.
   */
  private static @Nullable LogicalPlan lowerFunction(
      TableFunction function, Collection<Expression> conjuncts) {
    LogicalPlan input = function.input();
    List<LogicalPlan> relations = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>(conjuncts);
    Plans.flattenJoins(input, JoinGraph.MAX_RELATION_COUNT, relations, conditions);
    Set<ColumnReference> arguments = new HashSet<>();
    PlanRewriter.visitExpressions(function, call -> Expressions.collectColumns(call, arguments));
    LogicalPlan source =
        relations.stream()
            .filter(relation -> relation.getOutputs().containsAll(arguments))
            .findFirst()
            .orElse(input);
    if (source == input || arguments.isEmpty() || Plans.isVolatile(function)) {
      return null;
    }
    LogicalPlan lowered = Plans.replaceInput(function, source);
    Set<ColumnReference> sourceColumns = Plans.getOutputSet(source);
    Set<ColumnReference> results = Plans.getOutputSet(lowered);
    results.removeAll(sourceColumns);
    // A condition on the source that is no filter of it yet may guard a partial function.
    if (PartialCalls.hasPartialCall(function)
        && conditions.stream()
            .anyMatch(condition ->
                Plans.readsAny(condition, sourceColumns)
                    && !Plans.readsAny(condition, results)
                    && !(conjuncts.contains(condition)
                        && Plans.readsOnly(condition, sourceColumns)))) {
      return null;
    }
    for (LogicalPlan partner : relations) {
      Set<ColumnReference> partnerColumns = Plans.getOutputSet(partner);
      if (partner != source
          && conjuncts.stream()
              .anyMatch(each -> Equality.matchSides(each, results, partnerColumns) != null)
          && !Equality.hasKeysOfBoth(input, conditions, source, partner)) {
        return PlanRewriter.replaceNode(input, source, lowered);
      }
    }
    return null;
  }

  private static LogicalPlan pushIntoUnion(Union union, Collection<Expression> conjuncts) {
    List<Expression> pushed = new ArrayList<>();
    Set<Expression> kept = new LinkedHashSet<>();
    divideConjuncts(
        conjuncts,
        conjunct ->
            (long) Expressions.countNodes(conjunct) * union.inputs().size()
                <= MAX_UNION_COPY_NODE_COUNT,
        pushed,
        kept);
    List<LogicalPlan> inputs = new ArrayList<>();
    for (int index = 0; index < union.inputs().size(); index++) {
      List<ColumnReference> sources = union.inputColumns().get(index);
      List<Expression> translated =
          pushed.stream()
              .map(each ->
                  replaceColumns(each, column -> sources.get(union.outputs().indexOf(column))))
              .toList();
      inputs.add(pushConjuncts(union.inputs().get(index), translated));
    }
    return Plans.addFilter(new Union(inputs, union.inputColumns(), union.outputs()), kept);
  }

  /** Pushes below {@code plan} the conjuncts that read only {@code columns}. */
  private static LogicalPlan pushOnColumns(
      LogicalPlan.Unary plan, Collection<Expression> conjuncts, Set<ColumnReference> columns) {
    List<Expression> pushed = new ArrayList<>();
    Set<Expression> kept = new LinkedHashSet<>();
    divideConjuncts(conjuncts, conjunct -> Plans.readsOnly(conjunct, columns), pushed, kept);
    return Plans.addFilter(Plans.replaceInput(plan, pushConjuncts(plan.input(), pushed)), kept);
  }

  /** A conjunct that can fail does not pass one that stays, which may be its guard. */
  private static void divideConjuncts(
      Collection<Expression> conjuncts,
      Predicate<Expression> isPushable,
      List<Expression> pushed,
      Set<Expression> kept) {
    for (Expression conjunct : conjuncts) {
      boolean isGuarded = !kept.isEmpty() && !Predicates.cannotFail(conjunct);
      (isPushable.test(conjunct) && !isGuarded ? pushed : kept).add(conjunct);
    }
  }

  /** Returns the keys on which no predicate can tell two rows of one group apart. */
  static Set<ColumnReference> getBitwiseColumns(List<ColumnReference> keys) {
    return keys.stream().filter(key -> key.type().hasBitwiseEquality()).collect(Collectors.toSet());
  }

  private static int countCalls(Expression expression) {
    return expression instanceof Call call
        ? 1 + call.arguments().stream().mapToInt(PredicatePushdown::countCalls).sum()
        : 0;
  }
}
