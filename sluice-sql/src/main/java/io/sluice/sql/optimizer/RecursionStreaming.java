package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Recursion;
import io.sluice.sql.logical.LogicalPlan.RecursionScan;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps the plan from reading all rows of a recursion that may end only by a LIMIT. */
public final class RecursionStreaming {
  private RecursionStreaming() {}

  /**
   * Returns whether {@code plan} reads, without a limit, a recursion whose step keeps every row.
   */
  public static boolean isEndless(LogicalPlan plan) {
    return readsRecursion(plan, recursion -> keepsAllRows(recursion.step()));
  }

  /** Returns whether {@code plan} reads, without a limit, any recursion. */
  static boolean mayBeEndless(LogicalPlan plan) {
    return readsRecursion(plan, _ -> true);
  }

  /**
   * Returns whether {@code plan} streams from a function or lateral join over a recursion. Deriving
   * its order may add a window that reads the whole recursion.
   */
  static boolean expandsRecursion(LogicalPlan plan) {
    return streamsFrom(
        plan,
        node ->
            (node instanceof TableFunction
                    || (node instanceof DependentJoin join && isLateral(join)))
                && mayBeEndless(node.getInputs().getFirst()));
  }

  private static boolean readsRecursion(LogicalPlan plan, Predicate<Recursion> test) {
    return streamsFrom(plan, node -> node instanceof Recursion recursion && test.test(recursion));
  }

  /**
   * Returns whether the rows of {@code plan} stream from a node that passes {@code test}. One that
   * a subquery or a blocking node reads decides neither their order nor their number.
   */
  private static boolean streamsFrom(LogicalPlan plan, Predicate<LogicalPlan> test) {
    return switch (plan) {
      case LogicalPlan _ when test.test(plan) -> true;
      case Recursion _ -> false;
      case Limit limit when limit.limit() != null -> false;
      case LogicalPlan.Sort _, LogicalPlan.Aggregate _, Window _ -> false;
      case DependentJoin join when !isLateral(join) -> streamsFrom(join.left(), test);
      default -> plan.getInputs().stream().anyMatch(input -> streamsFrom(input, test));
    };
  }

  private static boolean isLateral(DependentJoin join) {
    return switch (join.kind()) {
      case SCALAR, EXISTS, ANY -> false;
      case INNER_LATERAL, LEFT_LATERAL -> true;
    };
  }

  private static boolean keepsAllRows(LogicalPlan step) {
    return step instanceof Project project
        ? keepsAllRows(project.input())
        : step instanceof RecursionScan;
  }

  /** Returns whether the rows of {@code plan} arrive in their order, also those of recursions. */
  static boolean isStreamedInOrder(LogicalPlan plan) {
    return switch (plan) {
      case Recursion _ -> true;
      case WithReference reference when !reference.isVolatile() ->
          isStreamedInOrder(reference.input());
      case Filter _, Project _, TableFunction _, Union _ ->
          plan.getInputs().stream().allMatch(RecursionStreaming::isStreamedInOrder);
      default -> RowOrdering.isProducedInOrder(plan);
    };
  }

  /**
   * Copies {@code limit} below the subqueries and row numbers that only add columns to the rows of
   * a recursion. They may then read and sort their whole input. It enters a WITH query only if that
   * has one reference, because several must have the same columns.
   */
  static Limit limitRecursion(Limit limit, Predicate<WithReference> isOnlyReference) {
    if (limit.limit() == null || isStreamedInOrder(limit.input()) || Plans.isCorrelated(limit)) {
      return limit;
    }
    Expression rowCount =
        Expressions.createCall(
            "+",
            DataType.BIGINT,
            DomainPushdown.checkRowCount("offset", limit.offset()),
            DomainPushdown.checkRowCount("limit", limit.limit()));
    return addLimit(limit.input(), rowCount, isOnlyReference) instanceof LogicalPlan limited
        ? new Limit(limited, limit.offset(), limit.limit())
        : limit;
  }

  /** Returns null unless the first rows of {@code plan} stem from those of a streamed recursion. */
  private static @Nullable LogicalPlan addLimit(
      LogicalPlan plan, Expression rowCount, Predicate<WithReference> isOnlyReference) {
    if (isStreamedInOrder(plan)) {
      return mayBeEndless(plan) && !expandsRecursion(plan) ? new Limit(plan, null, rowCount) : null;
    }
    if (plan instanceof Union union && readsRecursion(union, _ -> true)) {
      return PlanRewriter.mapInputs(
          union,
          branch ->
              Objects.requireNonNullElse(addLimit(branch, rowCount, isOnlyReference), branch));
    }
    if (!onlyAddsColumns(plan, isOnlyReference)
        || !(addLimit(plan.getInputs().getFirst(), rowCount, isOnlyReference)
            instanceof LogicalPlan input)) {
      return null;
    }
    return plan instanceof DependentJoin join
        ? join.withInputs(input, join.right())
        : Plans.replaceInput((LogicalPlan.Unary) plan, input);
  }

  /** Returns whether the first rows of {@code node} need only as many rows of its first input. */
  private static boolean onlyAddsColumns(
      LogicalPlan node, Predicate<WithReference> isOnlyReference) {
    return switch (node) {
      case Project _ -> true;
      case WithReference reference -> !reference.isVolatile() && isOnlyReference.test(reference);
      case DependentJoin join ->
          !isLateral(join)
              || (join.condition().equals(Expressions.TRUE)
                  && Plans.hasExactlyOneRow(join.right()));
      case Window window ->
          window.partitionKeys().isEmpty()
              && window.orderKeys().isEmpty()
              && window.calls().stream().allMatch(call -> call.value().name().equals("row_number"));
      default -> false;
    };
  }
}
