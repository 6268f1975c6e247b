package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.isCall;
import static io.sluice.plan.Expressions.isVolatile;
import static io.sluice.plan.Expressions.replaceColumns;
import static io.sluice.plan.Expressions.splitConjuncts;
import static io.sluice.sql.optimizer.PredicatePushdown.pushConjuncts;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Predicate push-down at one join: it narrows the join type, distributes the conjuncts between the
 * inputs and the condition, and copies column tests across equalities.
 */
final class JoinPushdown {
  /** In a chain of joins, every test would otherwise reach every table. */
  private static final int MAX_COPIED_TEST_COUNT = 8;

  private final Join join;
  private final JoinType type;
  private final Set<ColumnReference> leftColumns;
  private final Set<ColumnReference> rightColumns;
  private final Set<Expression> leftConjuncts = new LinkedHashSet<>();
  private final Set<Expression> rightConjuncts = new LinkedHashSet<>();
  private final List<Expression> condition = new ArrayList<>();
  private final Set<Expression> remaining = new LinkedHashSet<>();

  /** Whether each input has received all earlier conjuncts of the current clause. */
  private boolean isLeftComplete = true;

  private boolean isRightComplete = true;

  private JoinPushdown(Join join, Collection<Expression> conjuncts) {
    this.join = join;
    this.leftColumns = Plans.getOutputSet(join.left());
    this.rightColumns = Plans.getOutputSet(join.right());
    this.type = narrowOuterJoin(join, combineConjuncts(conjuncts));
  }

  static LogicalPlan pushIntoJoin(Join join, Collection<Expression> conjuncts) {
    ColumnReference mark = join.mark();
    if (mark != null) {
      List<Expression> tests = List.copyOf(conjuncts);
      if (tests.contains(mark)) {
        return replaceMarkJoin(join, JoinType.SEMI, mark, tests, tests.indexOf(mark));
      }
      int index = tests.indexOf(createPredicate(FunctionNames.NOT, mark));
      if (index >= 0) {
        return replaceMarkJoin(join, JoinType.ANTI, mark, tests, index);
      }
    }
    return new JoinPushdown(join, conjuncts).rebuildJoin(conjuncts);
  }

  /** Replaces the conjunct at {@code index}, which tests the mark, with a join of {@code type}. */
  private static LogicalPlan replaceMarkJoin(
      Join join, JoinType type, ColumnReference mark, List<Expression> conjuncts, int index) {
    Join filtering = new Join(type, join.left(), join.right(), join.condition());
    List<Expression> pushed = new ArrayList<>(conjuncts.subList(0, index));
    List<Expression> kept = new ArrayList<>(List.of(conjuncts.get(index)));
    PartialCalls.divideConjuncts(
        conjuncts.subList(index + 1, conjuncts.size()), _ -> true, pushed, kept);
    Expression value = type == JoinType.SEMI ? Expressions.TRUE : Expressions.FALSE;
    return Plans.addFilter(
        pushConjuncts(Plans.addColumn(filtering, mark, value), pushed),
        kept.subList(1, kept.size()));
  }

  /** Drops the NULL-extended sides whose rows {@code predicate} would remove anyway. */
  private static JoinType narrowOuterJoin(Join join, Expression predicate) {
    JoinType original = join.type();
    if (original != JoinType.LEFT && original != JoinType.RIGHT && original != JoinType.FULL) {
      return original;
    }
    boolean keepsLeft =
        original.keepsUnmatchedLeftRows()
            && !Predicates.rejectsNulls(predicate, Plans.getOutputSet(join.right()));
    boolean keepsRight =
        original.keepsUnmatchedRightRows()
            && !Predicates.rejectsNulls(predicate, Plans.getOutputSet(join.left()));
    if (keepsLeft) {
      return keepsRight ? JoinType.FULL : JoinType.LEFT;
    }
    return keepsRight ? JoinType.RIGHT : JoinType.INNER;
  }

  private LogicalPlan narrowInput(LogicalPlan input) {
    return narrowJoins(input, combineConjuncts(condition));
  }

  /** Narrows the outer joins in an input whose rows matter only if they meet {@code predicate}. */
  static LogicalPlan narrowJoins(LogicalPlan input, Expression predicate) {
    if (input instanceof LogicalPlan.DependentJoin lower) {
      return lower.withInputs(narrowJoins(lower.left(), predicate), lower.right());
    }
    if (input instanceof Join lower && lower.mark() == null) {
      Join narrowed =
          new Join(
              narrowOuterJoin(lower, predicate), lower.left(), lower.right(), lower.condition());
      List<LogicalPlan> sides = Plans.getSidesWithoutNullExtension(narrowed);
      return PlanRewriter.mapInputs(
          narrowed,
          side ->
              sides.stream().anyMatch(each -> each == side) ? narrowJoins(side, predicate) : side);
    }
    return input instanceof LogicalPlan.Project || input instanceof LogicalPlan.Filter
        ? PlanRewriter.mapInputs(input, child -> narrowJoins(child, predicate))
        : input;
  }

  private LogicalPlan rebuildJoin(Collection<Expression> conjuncts) {
    PredicatePushdown.simplifyConjuncts(join.condition()).forEach(this::assignConditionConjunct);
    // As in PostgreSQL, ON guards no conjunct above the join, unless it compares with a single row.
    if (!Plans.hasExactlyOneRow(join.left()) && !Plans.hasExactlyOneRow(join.right())) {
      isLeftComplete = true;
      isRightComplete = true;
    }
    conjuncts.forEach(type == JoinType.INNER ? this::assignConditionConjunct : this::assignFilter);

    LogicalPlan left =
        pushConjuncts(
            type.keepsUnmatchedLeftRows() ? join.left() : narrowInput(join.left()), leftConjuncts);
    Set<Expression> leftTests = Predicates.collectKnownTests(left);
    if (!type.keepsUnmatchedRightRows()) {
      rightConjuncts.addAll(copyTests(leftTests, Set.of(), leftColumns, rightColumns));
    }
    LogicalPlan right =
        pushConjuncts(
            type.keepsUnmatchedRightRows() ? join.right() : narrowInput(join.right()),
            rightConjuncts);
    Set<Expression> rightTests = Predicates.collectKnownTests(right);
    if (!type.keepsUnmatchedLeftRows()) {
      Set<Expression> copied = copyTests(rightTests, leftTests, rightColumns, leftColumns);
      copied.removeAll(leftTests);
      left = PredicatePushdown.pushAgain(left, copied);
      leftTests.addAll(copied);
    }
    condition.removeIf(conjunct -> isImplied(conjunct, leftTests, rightTests));
    return Plans.addFilter(
        new Join(
            type,
            left,
            right,
            combineConjuncts(ExpressionSimplifier.removeRepetitions(condition)),
            join.mark()),
        remaining);
  }

  /** A conjunct of the condition may filter an input whose unmatched rows the join drops. */
  private void assignConditionConjunct(Expression conjunct) {
    if (!tryPush(conjunct, !type.keepsUnmatchedLeftRows(), !type.keepsUnmatchedRightRows())) {
      // A prefilter of both inputs could serve neither as a key nor as a range.
      condition.add(PartialCalls.unwrapPrefilter(conjunct));
    }
  }

  /** A conjunct above the join may filter an input that the join does not extend with NULLs. */
  private void assignFilter(Expression conjunct) {
    boolean intoLeft = type.outputsLeftColumns() && !type.keepsUnmatchedRightRows();
    boolean intoRight = type.outputsRightColumns() && !type.keepsUnmatchedLeftRows();
    if (!tryPush(conjunct, intoLeft, intoRight)) {
      remaining.add(conjunct);
    }
  }

  /**
   * Pushes {@code conjunct} and returns true, or pushes only what it implies for each input. A
   * partial conjunct enters an input only behind all conjuncts that precede it, and otherwise its
   * prefilter does.
   */
  private boolean tryPush(Expression conjunct, boolean intoLeft, boolean intoRight) {
    boolean isStable = !isVolatile(conjunct);
    boolean entersLeft = isStable && intoLeft && Plans.readsOnly(conjunct, leftColumns);
    boolean entersRight =
        isStable && !entersLeft && intoRight && Plans.readsOnly(conjunct, rightColumns);
    boolean isGuarded =
        !(entersLeft ? isLeftComplete : isRightComplete)
            && PartialCalls.failsOnOrdinaryValues(conjunct);
    isLeftComplete &= entersLeft;
    isRightComplete &= entersRight;
    if (entersLeft || entersRight) {
      (entersLeft ? leftConjuncts : rightConjuncts)
          .add(isGuarded ? PartialCalls.createPrefilter(conjunct) : conjunct);
      return !isGuarded;
    }
    if (!isStable) {
      return false;
    }
    if (intoLeft) {
      leftConjuncts.addAll(splitConjuncts(Predicates.projectDisjunction(conjunct, leftColumns)));
    }
    if (intoRight) {
      rightConjuncts.addAll(splitConjuncts(Predicates.projectDisjunction(conjunct, rightColumns)));
    }
    return false;
  }

  /** Restates {@code tests} on the columns of the other input that the condition equates. */
  private Set<Expression> copyTests(
      Set<Expression> tests,
      Set<Expression> targetTests,
      Set<ColumnReference> sources,
      Set<ColumnReference> targets) {
    Set<Expression> copies = new LinkedHashSet<>();
    for (Expression conjunct : condition) {
      if (Equality.matchSides(conjunct, sources, targets)
          instanceof Equality(ColumnReference source, ColumnReference target, _)) {
        tests.stream()
            .filter(test -> source.equals(ColumnTest.getColumn(test)))
            .filter(test -> source.type().equals(target.type()) || !isCall(test, FunctionNames.IN))
            .limit(
                Math.max(
                    0,
                    MAX_COPIED_TEST_COUNT
                        - targetTests.stream()
                            .filter(test -> target.equals(ColumnTest.getColumn(test)))
                            .count()))
            .forEach(test -> copies.add(replaceColumns(test, _ -> target)));
      }
    }
    return copies;
  }

  /** Returns whether both sides of an equality are known to equal the same fixed value. */
  private boolean isImplied(
      Expression conjunct, Set<Expression> leftTests, Set<Expression> rightTests) {
    return Equality.matchSides(conjunct, leftColumns, rightColumns)
            instanceof Equality(ColumnReference left, ColumnReference right, _)
        && leftTests.stream()
            .anyMatch(test ->
                isCall(test, FunctionNames.EQUAL)
                    && left.equals(ColumnTest.getColumn(test))
                    && rightTests.contains(replaceColumns(test, _ -> right)));
  }
}
