package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.createBigint;
import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * The intervals between adjacent bounds of some periods. All values in one <i>cell</i> lie in the
 * same periods, and in at least one.
 *
 * <p>Periods with equal keys form a group. Each group has one bit in one <i>word</i> of 64 bits,
 * and each word has its own disjoint cells. So a value matches at most one cell for each word.
 *
 * @param condition whether the tested value lies in the cell
 * @param mask the bits of the groups that have a period with the cell
 * @param cellNumber unique among the cells of a word
 */
record PeriodCells(
    LogicalPlan plan,
    Expression condition,
    ColumnReference wordIndex,
    ColumnReference mask,
    ColumnReference cellNumber) {
  private static final WindowCall.Frame ROWS_SO_FAR =
      new WindowCall.Frame(
          WindowCall.FrameUnit.ROWS,
          WindowCall.Frame.DEFAULT.start(),
          WindowCall.Frame.DEFAULT.end());

  /** Periods with the word and the bit of their group, which are the same in every evaluation. */
  record GroupBits(LogicalPlan plan, ColumnReference wordIndex, ColumnReference bit) {
    static GroupBits assignBits(
        LogicalPlan periods, List<ColumnReference> keys, ColumnAllocator allocator) {
      ColumnReference rank = allocator.allocateColumn(DataType.BIGINT);
      ColumnReference wordIndex = allocator.allocateColumn(DataType.BIGINT);
      ColumnReference bit = allocator.allocateColumn(DataType.BIGINT);
      Expression bitIndex = createCall("%", DataType.BIGINT, rank, createBigint(Long.SIZE));
      LogicalPlan plan =
          Plans.addProject(
              Window.createRanking(
                  periods, List.of(), Plans.appendAscending(List.of(), keys), "dense_rank", rank),
              List.of(
                  new Assignment<>(
                      wordIndex, createCall("/", DataType.BIGINT, rank, createBigint(Long.SIZE))),
                  new Assignment<>(
                      bit,
                      createCall(
                          "<<",
                          DataType.BIGINT,
                          createBigint(1),
                          Expressions.convertType(bitIndex, DataType.INTEGER)))));
      return new GroupBits(plan, wordIndex, bit);
    }
  }

  /** The point just before {@code value}, or just after it. */
  private record Boundary(ColumnReference value, ColumnReference isAfter) {
    Boundary(DataType type, ColumnAllocator allocator) {
      this(allocator.allocateColumn(type), allocator.allocateColumn(DataType.BOOLEAN));
    }

    List<SortKey> getOrder() {
      return List.of(SortKey.createAscending(value), SortKey.createAscending(isAfter));
    }
  }

  /**
   * Returns the cells of a copy of {@code periods}. Each period is the intersection of {@code
   * bounds}, which include a lower and an upper one, test the same value, and have its type.
   */
  static PeriodCells createCells(
      LogicalPlan periods,
      List<ColumnReference> keys,
      List<Inequality> bounds,
      ColumnAllocator allocator) {
    PlanCopy copy = PlanCopy.createCopy(periods, allocator);
    GroupBits groups =
        GroupBits.assignBits(copy.plan(), keys.stream().map(copy::getColumn).toList(), allocator);
    List<Inequality> lowerBounds = new ArrayList<>();
    List<Inequality> upperBounds = new ArrayList<>();
    for (Inequality bound : bounds) {
      (bound.isUpperBound() ? upperBounds : lowerBounds)
          .add(bound.withOperands(bound.value(), copy.translateExpression(bound.bound())));
    }
    List<Expression> nonEmptyTests = new ArrayList<>();
    for (Inequality lower : lowerBounds) {
      for (Inequality upper : upperBounds) {
        nonEmptyTests.add(
            new Inequality(lower.bound(), upper.bound(), true, lower.isStrict() || upper.isStrict())
                .createTest());
      }
    }
    DataType type = bounds.getFirst().value().type();
    Boundary start = new Boundary(type, allocator);
    ColumnReference increment = allocator.allocateColumn(DataType.INTEGER);
    LogicalPlan boundaries =
        new LogicalPlan.Expand(
            Plans.addFilter(groups.plan(), nonEmptyTests),
            List.of(createBoundaryRow(lowerBounds), createBoundaryRow(upperBounds)),
            List.of(start.value(), start.isAfter(), increment));
    ColumnReference toggledBits = allocator.allocateColumn(DataType.BIGINT);
    ColumnReference mask = allocator.allocateColumn(DataType.BIGINT);
    ColumnReference cellNumber = allocator.allocateColumn(DataType.BIGINT);
    Boundary end = new Boundary(type, allocator);
    LogicalPlan cells =
        new Window(
            aggregateToggles(boundaries, groups, start, increment, toggledBits, allocator),
            List.of(groups.wordIndex()),
            start.getOrder(),
            List.of(),
            List.of(
                assignCall(mask, "bit_xor", toggledBits),
                assignCall(cellNumber, "row_number"),
                assignCall(end.value(), "lead", start.value()),
                assignCall(end.isAfter(), "lead", start.isAfter())));
    return new PeriodCells(
        new Filter(cells, createPredicate(FunctionNames.NOT_EQUAL, mask, createBigint(0))),
        createCondition(bounds, start, end),
        groups.wordIndex(),
        mask,
        cellNumber);
  }

  /**
   * Returns the tightest of {@code bounds} on one side, and its change of the count of open
   * periods.
   */
  private static List<Expression> createBoundaryRow(List<Inequality> bounds) {
    boolean isEnd = bounds.getFirst().isUpperBound();
    List<Expression> values = bounds.stream().map(Inequality::bound).toList();
    Expression tightest = new Call(isEnd ? "least" : "greatest", values, values.getFirst().type());
    Expression isStrict =
        Expressions.combineDisjuncts(
            bounds.stream()
                .filter(Inequality::isStrict)
                .<Expression>map(
                    strict -> createPredicate(FunctionNames.EQUAL, strict.bound(), tightest))
                .toList());
    return List.of(
        tightest,
        isEnd ? createPredicate(FunctionNames.NOT, isStrict) : isStrict,
        new Expression.Constant(Value.fromLong(isEnd ? -1 : 1), DataType.INTEGER));
  }

  /**
   * Returns the distinct boundaries of each word. {@code toggledBits} has the groups whose count of
   * open periods leaves or reaches zero there.
   */
  private static LogicalPlan aggregateToggles(
      LogicalPlan boundaries,
      GroupBits groups,
      Boundary boundary,
      ColumnReference increment,
      ColumnReference toggledBits,
      ColumnAllocator allocator) {
    ColumnReference openCount = allocator.allocateColumn(DataType.BIGINT);
    LogicalPlan counted =
        new Window(
            boundaries,
            List.of(groups.wordIndex(), groups.bit()),
            boundary.getOrder(),
            List.of(),
            List.of(assignCall(openCount, "sum", increment)));
    ColumnReference isToggle = allocator.allocateColumn(DataType.BOOLEAN);
    return new Aggregate(
        Plans.addColumn(
            counted,
            isToggle,
            createPredicate(
                FunctionNames.IN,
                openCount,
                createBigint(0),
                Expressions.convertType(increment, DataType.BIGINT))),
        List.of(groups.wordIndex(), boundary.value(), boundary.isAfter()),
        List.of(
            new Assignment<>(
                toggledBits,
                new AggregateCall(
                    "bit_xor",
                    List.of(groups.bit()),
                    false,
                    isToggle,
                    List.of(),
                    DataType.BIGINT))));
  }

  private static Expression createCondition(List<Inequality> bounds, Boundary start, Boundary end) {
    Expression value = bounds.getFirst().value();
    List<Boolean> isAfterFlags =
        bounds.stream().map(bound -> bound.isStrict() != bound.isUpperBound()).distinct().toList();
    if (isAfterFlags.size() == 1) {
      // All boundaries of half-open periods are on the same side of their values.
      boolean isAfter = isAfterFlags.getFirst();
      return createPredicate(
          FunctionNames.AND,
          new Inequality(value, start.value(), false, isAfter).createTest(),
          new Inequality(value, end.value(), true, !isAfter).createTest());
    }
    return createPredicate(
        FunctionNames.AND,
        createPredicate(FunctionNames.GREATER_OR_EQUAL, value, start.value()),
        createPredicate(FunctionNames.LESS_OR_EQUAL, value, end.value()),
        createPredicate(
            FunctionNames.OR,
            createPredicate(FunctionNames.GREATER, value, start.value()),
            createPredicate(FunctionNames.NOT, start.isAfter())),
        createPredicate(
            FunctionNames.OR,
            createPredicate(FunctionNames.LESS, value, end.value()),
            end.isAfter()));
  }

  static Assignment<WindowCall> assignCall(
      ColumnReference result, String name, Expression... arguments) {
    return new Assignment<>(
        result, new WindowCall(name, List.of(arguments), null, ROWS_SO_FAR, result.type()));
  }
}
