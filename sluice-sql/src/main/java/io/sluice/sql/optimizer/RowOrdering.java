package io.sluice.sql.optimizer;

import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Recursion;
import io.sluice.sql.logical.LogicalPlan.Scan;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.ValuesList;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the implicit order of VALUES, set-returning functions and sorted subqueries into sort keys
 * of the nodes that observe it: collections, windows, limits and the result. No later rewrite or
 * exchange then needs to preserve an order.
 */
final class RowOrdering {
  private final ColumnAllocator allocator;
  private final IdentityHashMap<LogicalPlan, InputOrder> fixedOrders = new IdentityHashMap<>();
  private final Map<Integer, Integer> referenceCounts = new HashMap<>();

  private RowOrdering(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static LogicalPlan makeOrdersExplicit(
      LogicalPlan plan, List<ColumnReference> outputs, ColumnAllocator allocator) {
    RowOrdering ordering = new RowOrdering(allocator);
    Plans.visitNodes(
        plan,
        node -> {
          if (node instanceof WithReference reference) {
            ordering.referenceCounts.merge(reference.queryId(), 1, Integer::sum);
          }
        });
    LogicalPlan root = ordering.rewritePlan(plan, true);
    // The root has no copy, so this limit cannot become a spool.
    return root instanceof Limit ? root : ordering.sortIfOrdered(root, outputs);
  }

  /** Returns whether the stages of {@code plan} return its rows in order without a further sort. */
  static boolean isProducedInOrder(LogicalPlan plan) {
    return switch (plan) {
      case Sort _, ValuesList _ -> true;
      // A volatile WITH query or a limit over a table may become a spool, which has no order.
      case WithReference reference ->
          !reference.isVolatile() && isProducedInOrder(reference.input());
      case Filter _, Project _, TableFunction _, Union _ ->
          plan.getInputs().stream().allMatch(RowOrdering::isProducedInOrder);

      case Limit limit ->
          Plans.countNodes(limit, Scan.class) == 0 && isProducedInOrder(limit.input());
      default -> false;
    };
  }

  private boolean isOnlyReference(WithReference reference) {
    return referenceCounts.getOrDefault(reference.queryId(), 0) == 1;
  }

  /** Returns whether a consumer of all rows of {@code node} also needs all rows of its inputs. */
  private boolean readsAllInputRows(LogicalPlan node) {
    return switch (node) {
      case Project _, Filter _, Sort _, Aggregate _, Window _, Union _ -> true;
      case Limit limit -> limit.limit() == null;
      case WithReference reference -> isOnlyReference(reference);
      default -> false;
    };
  }

  private LogicalPlan rewritePlan(LogicalPlan plan, boolean isFullyRead) {
    boolean isInputFullyRead = isFullyRead && readsAllInputRows(plan);
    LogicalPlan node =
        plan instanceof Limit outer
            ? RecursionStreaming.limitRecursion(outer, this::isOnlyReference)
            : plan;
    return switch (PlanRewriter.mapInputs(node, input -> rewritePlan(input, isInputFullyRead))) {
      case Window window -> orderWindow(window);
      case Aggregate aggregate -> orderCollections(aggregate);
      case Limit limit ->
          Plans.replaceInput(limit, orderLimitInput(limit.input(), isInputFullyRead));
      case Recursion recursion ->
          new Recursion(
              sortAnchor(recursion.anchor()),
              recursion.anchorColumns(),
              recursion.step(),
              recursion.stepColumns(),
              recursion.outputs());
      case WithReference reference
          when referenceCounts.getOrDefault(reference.queryId(), 0) > 1
              && Plans.isNondeterministic(reference) ->
          orderReference(reference);
      case LogicalPlan other -> other;
    };
  }

  /**
   * The references to a nondeterministic WITH query share an evaluation only while they are equal,
   * so each gets the ordinals that any consumer could need.
   */
  private LogicalPlan orderReference(WithReference reference) {
    InputOrder order = deriveOrder(reference.input(), List.of());
    WithReference numbered =
        new WithReference(
            order.plan(),
            reference.queryId(),
            reference.isVolatile(),
            Plans.concatenateLists(
                reference.columns(), order.keys().stream().map(SortKey::column).toList()));
    fixedOrders.put(numbered, order.withPlan(numbered));
    return numbered;
  }

  private LogicalPlan sortIfOrdered(LogicalPlan plan, List<ColumnReference> tieBreakers) {
    if (RecursionStreaming.isStreamedInOrder(plan) || RecursionStreaming.isEndless(plan)) {
      return plan;
    }
    InputOrder order = deriveOrder(plan, List.of());
    return order.isGuaranteed() && !order.keys().isEmpty()
        ? new Sort(order.plan(), order.keys(), tieBreakers)
        : plan;
  }

  /**
   * A recursion may be endless, so a limit or the result may read it without a sort. OFFSET 0 keeps
   * the order in which its rows arrive.
   */
  private LogicalPlan sortAnchor(LogicalPlan anchor) {
    if (anchor instanceof Aggregate distinct && distinct.calls().isEmpty()) {
      return Plans.replaceInput(distinct, sortAnchor(distinct.input()));
    }
    if (Plans.isCorrelated(anchor)) {
      return anchor;
    }
    LogicalPlan sorted = sortIfOrdered(anchor, List.of());
    return isProducedInOrder(sorted) && Plans.countNodes(sorted, Sort.class) > 0
        ? new Limit(sorted, Expressions.createBigint(0), null)
        : anchor;
  }

  /** A correlated limit becomes a window, which always sorts. */
  private LogicalPlan orderLimitInput(LogicalPlan input, boolean isFullyRead) {
    if (input instanceof Sort || !Plans.isCorrelated(input)) {
      return !isFullyRead && RecursionStreaming.mayBeEndless(input)
          ? input
          : sortIfOrdered(input, List.of());
    }
    InputOrder order = deriveOrder(input, List.of());
    return new Sort(order.plan(), order.keys(), List.of());
  }

  private LogicalPlan orderWindow(Window window) {
    // An ASOF JOIN observes only the order of its right input, and passes on that of its left one.
    boolean isAsOfJoin = AsOfMerge.isMergeWindow(window);
    InputOrder input =
        isAsOfJoin
            ? new OrderDerivation(allocator, fixedOrders::get, null)
                .deriveBranchOrder((Union) window.input(), 1)
            : deriveOrder(
                window.input(), window.orderKeys().isEmpty() ? window.partitionKeys() : null);
    Window ordered =
        new Window(
            input.plan(),
            window.partitionKeys(),
            window.orderKeys(),
            Plans.concatenateLists(window.tieBreakers(), input.keys()),
            window.calls());
    if (!isAsOfJoin && !input.keys().isEmpty()) {
      List<SortKey> keys =
          Plans.concatenateLists(
              Plans.appendAscending(List.of(), window.partitionKeys()), window.orderKeys());
      keys.addAll(input.keys());
      PlanningBudget.chargeMemory((long) PlanningBudget.REFERENCE_BYTES * keys.size());
      fixedOrders.put(
          ordered,
          new InputOrder(
              ordered,
              Plans.appendAscending(keys, List.of()),
              input.isUnique(),
              input.isGuaranteed()));
    }
    return ordered;
  }

  /**
   * Gives the collections of a group one order: that of the input, and then that of all their
   * arguments. A call needs only the arguments of the calls before it, because rows that tie on
   * those and on its own are the same to it.
   */
  private LogicalPlan orderCollections(Aggregate aggregate) {
    List<AggregateCall> collections =
        aggregate.calls().stream()
            .map(Assignment::value)
            .filter(call -> observesOrder(call) || isAnyValue(call))
            .toList();
    if (collections.isEmpty()) {
      return aggregate;
    }
    boolean hasUnorderedCall =
        collections.stream()
            .anyMatch(call -> call.orderKeys().isEmpty() && !AggregateCatalog.isDecomposable(call));
    InputOrder input = deriveOrder(aggregate.input(), hasUnorderedCall ? aggregate.keys() : null);
    Set<ColumnReference> earlierArguments = new LinkedHashSet<>();
    List<Assignment<AggregateCall>> calls = new ArrayList<>();
    for (Assignment<AggregateCall> assignment : aggregate.calls()) {
      AggregateCall call = assignment.value();
      if (isAnyValue(call) && !input.keys().isEmpty()) {
        call =
            new AggregateCall(
                AggregateCatalog.FIRST_NON_NULL,
                call.arguments(),
                false,
                call.filter(),
                List.of(),
                call.type());
      }
      if (observesOrder(call)) {
        call =
            call.withOrderKeys(
                Plans.appendAscending(
                    Plans.concatenateLists(call.orderKeys(), input.keys()), earlierArguments));
        if (!input.isUnique()) {
          call.arguments()
              .forEach(argument -> Expressions.collectColumns(argument, earlierArguments));
        }
      }
      calls.add(new Assignment<>(assignment.column(), call));
    }
    return new Aggregate(input.plan(), aggregate.keys(), calls);
  }

  private static boolean isAnyValue(AggregateCall call) {
    return call.name().equals("any_value") && !call.distinct();
  }

  private static boolean observesOrder(AggregateCall call) {
    return AggregateCatalog.isOrderSensitive(call.name())
        && !AggregateCatalog.isOrderedSet(call.name())
        && !call.distinct();
  }

  private InputOrder deriveOrder(LogicalPlan plan, @Nullable List<ColumnReference> groupKeys) {
    return new OrderDerivation(allocator, fixedOrders::get, groupKeys).deriveOrder(plan);
  }
}
