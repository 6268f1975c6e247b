package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Expand;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Recursion;
import io.sluice.sql.logical.LogicalPlan.RecursionScan;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.ValuesList;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the {@link InputOrder} of one consumer, and adds the ordinals that express it. */
final class OrderDerivation {
  private final ColumnAllocator allocator;
  private final Function<LogicalPlan, @Nullable InputOrder> fixedOrders;
  private final @Nullable List<ColumnReference> groupKeys;

  /** Whether the plan is the anchor or the step of a recursion. */
  private boolean isInRecursion;

  /**
   * @param fixedOrders the order of the result of each window whose input has one, and of each
   *     reference to a WITH query that must not change
   * @param groupKeys the consumer compares only rows that agree on these columns. Null if the order
   *     only breaks its ties, so that the rows that stem from different input rows of a function
   *     may interleave
   */
  OrderDerivation(
      ColumnAllocator allocator,
      Function<LogicalPlan, @Nullable InputOrder> fixedOrders,
      @Nullable List<ColumnReference> groupKeys) {
    this.allocator = allocator;
    this.fixedOrders = fixedOrders;
    this.groupKeys = groupKeys;
  }

  InputOrder deriveOrder(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan _ when fixedOrders.apply(plan) instanceof InputOrder order -> order;
      case ValuesList values when values.rows().size() > 1 -> numberValues(values);
      case Sort sort -> new InputOrder(sort, sort.keys(), false, !sort.keys().isEmpty());
      case Limit limit
          when limit.limit() != null && RecursionStreaming.expandsRecursion(limit.input()) -> {
        InputOrder input = deriveOrder(limit.input());
        // Not guaranteed, so that no limit or result reads the whole recursion to sort its rows.
        yield new InputOrder(
            Plans.replaceInput(limit, input.plan()), input.keys(), input.isUnique(), false);
      }
      case Filter _, Project _, Expand _, Limit _, WithReference _ -> {
        InputOrder input = deriveOrder(plan.getInputs().getFirst());
        yield input.withPlan(Plans.replaceInput((LogicalPlan.Unary) plan, input.plan()));
      }

      case TableFunction function -> numberFunction(function);
      case DependentJoin join -> deriveSubqueryOrder(join);
      case Join join -> deriveJoinOrder(join);
      case Window window when AsOfMerge.isMergeWindow(window) -> deriveAsOfOrder(window);
      case Union union -> numberBranches(union);
      case Recursion recursion -> numberIterations(recursion);
      case Aggregate distinct when isInRecursion && distinct.calls().isEmpty() ->
          keepFirstPosition(distinct);
      default -> InputOrder.createUnordered(plan);
    };
  }

  private InputOrder numberValues(ValuesList values) {
    ColumnReference ordinal = allocateOrdinal();
    List<List<Expression>> rows = new ArrayList<>();
    values
        .rows()
        .forEach(row -> rows.add(appendElement(row, Expressions.createBigint(rows.size()))));
    return InputOrder.createNumbered(
        new ValuesList(rows, appendElement(values.outputs(), ordinal)), ordinal);
  }

  private InputOrder numberFunction(TableFunction function) {
    InputOrder input = makeUnique(deriveOrder(function.input()));
    ColumnReference ordinal =
        Objects.requireNonNullElseGet(function.ordinality(), this::allocateOrdinal);
    LogicalPlan numbered = new TableFunction(input.plan(), function.calls(), ordinal);
    return input.nestOrder(InputOrder.createNumbered(numbered, ordinal), numbered);
  }

  private InputOrder deriveSubqueryOrder(DependentJoin join) {
    InputOrder left = deriveOrder(join.left());
    InputOrder right =
        switch (join.kind()) {
          case INNER_LATERAL, LEFT_LATERAL -> deriveOrder(join.right());
          case SCALAR, EXISTS, ANY -> new InputOrder(join.right(), List.of(), true, true);
        };
    if (!right.keys().isEmpty()) {
      left = makeUnique(left);
    }
    return left.nestOrder(right, join.withInputs(left.plan(), right.plan()));
  }

  /** Returns the order of a nested loop whose outer input is the preserved one. */
  private InputOrder deriveJoinOrder(Join join) {
    InputOrder left = deriveOrder(join.left());
    InputOrder right = deriveOrder(join.right());
    Join joined = new Join(join.type(), left.plan(), right.plan(), join.condition());
    InputOrder nested =
        join.type() == JoinType.RIGHT
            ? right.nestOrder(left, joined)
            : left.nestOrder(right, joined);
    return new InputOrder(
        joined,
        nested.keys(),
        nested.isUnique() && join.type() != JoinType.FULL,
        nested.isGuaranteed() && (left.keys().isEmpty() || right.keys().isEmpty()));
  }

  /**
   * Returns the order of a nested loop for the window of an ASOF JOIN, whose own order is internal.
   * Its tie-breakers are the order of the right input.
   */
  private InputOrder deriveAsOfOrder(Window window) {
    InputOrder left = deriveBranchOrder((Union) window.input(), 0);
    List<SortKey> keys = new ArrayList<>(left.keys());
    List<Assignment<WindowCall>> calls = new ArrayList<>(window.calls());
    for (SortKey key : left.isUnique() ? List.<SortKey>of() : window.tieBreakers()) {
      ColumnReference column = allocator.allocateColumn(key.column().type());
      calls.add(AsOfMerge.carryColumn(key.column(), window.orderKeys().getLast().column(), column));
      keys.add(new SortKey(column, key.descending(), key.nullsFirst()));
    }
    return new InputOrder(
        new Window(
            left.plan(), window.partitionKeys(), window.orderKeys(), window.tieBreakers(), calls),
        keys,
        left.isUnique(),
        left.isGuaranteed());
  }

  /** Returns the order of the rows of one input of {@code union}; the others get NULL keys. */
  InputOrder deriveBranchOrder(Union union, int branchIndex) {
    InputOrder branch = deriveOrder(union.inputs().get(branchIndex));
    List<LogicalPlan> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (int index = 0; index < union.inputs().size(); index++) {
      List<Assignment<Expression>> values = new ArrayList<>();
      for (SortKey key : branch.keys()) {
        DataType type = key.column().type();
        values.add(
            new Assignment<>(
                allocator.allocateColumn(type),
                index == branchIndex ? key.column() : Expressions.createNull(type)));
      }
      inputs.add(
          Plans.addProject(
              index == branchIndex ? branch.plan() : union.inputs().get(index), values));
      inputColumns.add(
          Plans.concatenateLists(
              union.inputColumns().get(index), values.stream().map(Assignment::column).toList()));
    }
    List<SortKey> keys =
        branch.keys().stream()
            .map(key ->
                new SortKey(
                    allocator.allocateColumn(key.column().type()),
                    key.descending(),
                    key.nullsFirst()))
            .toList();
    List<ColumnReference> outputs =
        Plans.concatenateLists(union.outputs(), keys.stream().map(SortKey::column).toList());
    return new InputOrder(
        new Union(inputs, inputColumns, outputs), keys, branch.isUnique(), branch.isGuaranteed());
  }

  /** Orders by branch, and then by each branch's keys, which are NULL in the other branches. */
  private InputOrder numberBranches(Union union) {
    List<InputOrder> branches = union.inputs().stream().map(this::deriveOrder).toList();
    if (branches.stream().allMatch(branch -> branch.keys().isEmpty() && !branch.isUnique())) {
      return InputOrder.createUnordered(union);
    }
    List<KeySlot> slots =
        branches.stream()
            .flatMap(branch -> assignSlots(branch).keySet().stream())
            .distinct()
            .sorted(Comparator.comparingInt(KeySlot::keyIndex))
            .toList();
    List<SortKey> keys = new ArrayList<>(List.of(SortKey.createAscending(allocateOrdinal())));
    slots.forEach(slot ->
        keys.add(
            new SortKey(
                allocator.allocateColumn(slot.type()), slot.descending(), slot.nullsFirst())));

    List<LogicalPlan> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (InputOrder branch : branches) {
      PlanningBudget.chargeMemory((long) PlanningBudget.NODE_BYTES * slots.size());
      Map<KeySlot, Expression> values = assignSlots(branch);
      List<Assignment<Expression>> assignments = new ArrayList<>();
      assignments.add(new Assignment<>(allocateOrdinal(), Expressions.createBigint(inputs.size())));
      slots.forEach(slot ->
          assignments.add(
              new Assignment<>(
                  allocator.allocateColumn(slot.type()),
                  values.getOrDefault(slot, Expressions.createNull(slot.type())))));
      inputColumns.add(
          Plans.concatenateLists(
              union.inputColumns().get(inputs.size()),
              assignments.stream().map(Assignment::column).toList()));
      inputs.add(new Project(branch.plan(), assignments));
    }
    return new InputOrder(
        new Union(
            inputs,
            inputColumns,
            Plans.concatenateLists(union.outputs(), keys.stream().map(SortKey::column).toList())),
        keys,
        branches.stream().allMatch(InputOrder::isUnique),
        branches.stream().allMatch(branch -> branch.isGuaranteed() || branch.keys().isEmpty()));
  }

  /** A sort key of a union, which all branches with such a key share. */
  private record KeySlot(int keyIndex, DataType type, boolean descending, boolean nullsFirst) {}

  private static Map<KeySlot, Expression> assignSlots(InputOrder branch) {
    Map<KeySlot, Expression> columns = new LinkedHashMap<>();
    for (SortKey key : branch.keys()) {
      columns.put(
          new KeySlot(columns.size(), key.column().type(), key.descending(), key.nullsFirst()),
          key.column());
    }
    return columns;
  }

  /**
   * Orders by iteration, and then by a position within it. The step reads the previous iteration in
   * that order.
   */
  private InputOrder numberIterations(Recursion recursion) {
    IdentityHashMap<LogicalPlan, InputOrder> scanOrders = new IdentityHashMap<>();
    List<ColumnReference> scannedOrdinals = new ArrayList<>();
    OrderDerivation inner =
        new OrderDerivation(
            allocator,
            plan -> scanOrders.containsKey(plan) ? scanOrders.get(plan) : fixedOrders.apply(plan),
            groupKeys == null ? null : List.of());
    inner.isInRecursion = true;
    InputOrder anchor = inner.deriveOrder(recursion.anchor());
    InputOrder stepOrder =
        inner.deriveOrder(addScanOrdinals(recursion.step(), scannedOrdinals, scanOrders));
    ColumnReference firstPosition = allocateOrdinal();
    ColumnReference nextPosition = allocateOrdinal();
    LogicalPlan step = addPosition(stepOrder, nextPosition);
    scannedOrdinals.retainAll(step.getOutputs());
    ColumnReference previous =
        scannedOrdinals.isEmpty() ? allocateOrdinal() : scannedOrdinals.getFirst();
    if (scannedOrdinals.isEmpty()) {
      step =
          new Join(
              JoinType.INNER, step, readPreviousOrdinal(recursion, previous), Expressions.TRUE);
    }
    ColumnReference first = allocateOrdinal();
    ColumnReference next = allocateOrdinal();
    List<ColumnReference> ordinals = List.of(allocateOrdinal(), allocateOrdinal());
    Recursion numbered =
        new Recursion(
            Plans.addColumn(addPosition(anchor, firstPosition), first, Expressions.createBigint(0)),
            Plans.concatenateLists(recursion.anchorColumns(), List.of(firstPosition, first)),
            Plans.addColumn(
                step,
                next,
                Expressions.createCall(
                    "+",
                    DataType.BIGINT,
                    Expressions.createCall(
                        FunctionNames.COALESCE,
                        DataType.BIGINT,
                        previous,
                        Expressions.createBigint(0)),
                    Expressions.createBigint(1))),
            Plans.concatenateLists(recursion.stepColumns(), List.of(nextPosition, next)),
            Plans.concatenateLists(recursion.outputs(), ordinals));
    return new InputOrder(
        numbered, Plans.appendAscending(List.of(), ordinals.reversed()), false, true);
  }

  /**
   * Adds a position and an iteration number to each scan of a step. For the scans of the previous
   * iteration, it lists the latter in {@code ordinals}, and their orders in {@code scanOrders}.
   */
  private LogicalPlan addScanOrdinals(
      LogicalPlan plan,
      List<ColumnReference> ordinals,
      IdentityHashMap<LogicalPlan, InputOrder> scanOrders) {
    if (plan instanceof RecursionScan scan) {
      ColumnReference position = allocateOrdinal();
      ColumnReference ordinal = allocateOrdinal();
      RecursionScan numbered =
          new RecursionScan(
              scan.readsAllRows(),
              Plans.concatenateLists(scan.outputs(), List.of(position, ordinal)));
      if (!scan.readsAllRows()) {
        ordinals.add(ordinal);
        scanOrders.put(
            numbered,
            new InputOrder(numbered, List.of(SortKey.createAscending(position)), false, true));
      }
      return numbered;
    }
    return plan instanceof Recursion || !Plans.dependsOnIteration(plan)
        ? plan
        : PlanRewriter.mapInputs(plan, input -> addScanOrdinals(input, ordinals, scanOrders));
  }

  /** Expresses {@code order} as the one ascending column {@code position}, with the same ties. */
  private static LogicalPlan addPosition(InputOrder order, ColumnReference position) {
    if (order.keys().isEmpty()) {
      return Plans.addColumn(order.plan(), position, Expressions.createBigint(0));
    }
    ColumnReference key = order.keys().getFirst().column();
    return key.type().equals(DataType.BIGINT)
            && order.keys().equals(List.of(SortKey.createAscending(key)))
        ? Plans.addColumn(order.plan(), position, key)
        : Window.createRanking(order.plan(), List.of(), order.keys(), "rank", position);
  }

  /** A recursive UNION returns each row where it first occurs. */
  private InputOrder keepFirstPosition(Aggregate distinct) {
    InputOrder input = deriveOrder(distinct.input());
    if (input.keys().isEmpty()) {
      return InputOrder.createUnordered(distinct);
    }
    ColumnReference position = allocateOrdinal();
    ColumnReference first = allocateOrdinal();
    return new InputOrder(
        new Aggregate(
            addPosition(input, position),
            distinct.keys(),
            List.of(
                new Assignment<>(
                    first, AggregateCall.createPlain("min", DataType.BIGINT, position)))),
        List.of(SortKey.createAscending(first)),
        input.isUnique(),
        input.isGuaranteed());
  }

  private LogicalPlan readPreviousOrdinal(Recursion recursion, ColumnReference result) {
    ColumnReference ordinal = allocateOrdinal();
    List<ColumnReference> columns =
        recursion.outputs().stream()
            .map(column -> allocator.allocateColumn(column.type()))
            .toList();
    return new Aggregate(
        new RecursionScan(
            false, Plans.concatenateLists(columns, List.of(allocateOrdinal(), ordinal))),
        List.of(),
        List.of(
            new Assignment<>(result, AggregateCall.createPlain("max", DataType.BIGINT, ordinal))));
  }

  /** Numbers rows that may tie, so that the rows that stem from each of them stay adjacent. */
  private InputOrder makeUnique(InputOrder order) {
    if (order.isUnique() || groupKeys == null) {
      return order;
    }
    ColumnReference position = allocateOrdinal();
    List<ColumnReference> partitionKeys =
        groupKeys.stream().filter(Plans.getOutputSet(order.plan())::contains).toList();
    return new InputOrder(
        Window.createRanking(
            order.plan(), partitionKeys, order.keys(), Window.ROW_POSITION, position),
        List.of(SortKey.createAscending(position)),
        true,
        order.isGuaranteed());
  }

  private ColumnReference allocateOrdinal() {
    return allocator.allocateColumn(DataType.BIGINT);
  }

  private static <T> List<T> appendElement(List<T> elements, T last) {
    return Plans.concatenateLists(elements, List.of(last));
  }
}
