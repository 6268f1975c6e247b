package io.sluice.execution.aggregate;

import static io.sluice.plan.Expressions.createBigint;
import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createPredicate;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.execution.StepMeter;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.function.aggregate.AggregateSignature;
import io.sluice.function.aggregate.WindowCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.Ranking;
import io.sluice.plan.SortKey;
import io.sluice.plan.TableScope;
import io.sluice.plan.WindowCall;
import io.sluice.plan.WindowCall.BoundKind;
import io.sluice.plan.WindowCall.Frame;
import io.sluice.plan.WindowCall.FrameBound;
import io.sluice.plan.WindowCall.FrameUnit;
import io.sluice.runtime.error.QueryException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Gives every operator, aggregate and window function batches of codes whose strings would take 256
 * MB, as a column and as a constant.
 */
final class OperatorBoundsTest {
  private static final int LARGE_BYTES = 128 << 10;

  /** An operator may copy one input batch a few times before it reserves the copies. */
  private static final StepMeter.Limits LIMITS = new StepMeter.Limits(24 << 20, 8 << 20, 4, 80);

  private static final ColumnReference NUMBER = new ColumnReference(0, DataType.BIGINT);
  private static final ColumnReference TEXT = new ColumnReference(1, DataType.TEXT);
  private static final Expression CONSTANT =
      new Expression.Constant(Value.fromText("c".repeat(LARGE_BYTES)), DataType.TEXT);
  private static final PlanNode SOURCE =
      new PlanNode.ExchangeSource(0, List.of(NUMBER.type(), TEXT.type()));
  private static final PlanNode NUMBERS = new PlanNode.Project(SOURCE, List.of(NUMBER));
  private static final List<List<Expression>> ARGUMENT_LISTS =
      List.of(
          List.of(TEXT),
          List.of(CONSTANT),
          List.of(TEXT, TEXT),
          List.of(CONSTANT, CONSTANT),
          List.of(CONSTANT, NUMBER),
          List.of(TEXT, NUMBER),
          List.of(CONSTANT, createBigint(1000), CONSTANT));

  /** These hold no rows themselves, or need a cluster, whose tests bound their memory. */
  private static final List<Class<?>> UNTESTED_NODES =
      List.of(
          PlanNode.Scan.class,
          PlanNode.VirtualScan.class,
          PlanNode.ExchangeSource.class,
          PlanNode.SpoolRead.class,
          PlanNode.CandidateFilter.class,
          PlanNode.UniqueStates.class,
          PlanNode.RecursionRead.class);

  @Test
  void coversEveryKindOfPlanNode() {
    assertThat(
            Stream.concat(listPlans().map(PlanNode::getClass), UNTESTED_NODES.stream())
                .map(Class::getName))
        .containsAll(listRecordClasses(PlanNode.class).map(Class::getName).toList());
  }

  @Test
  void operatorsStayWithinTheirReservations() {
    List<Batch> input = Collections.nCopies(2, createBatch());
    assertThat(
            listPlans().toList().parallelStream()
                .flatMap(plan ->
                    StepMeter.findViolation(plan, input, LIMITS).stream()
                        .map(violation ->
                            violation + ": " + plan.toString().replaceAll("c{9,}", "c")))
                .collect(Collectors.joining("\n")))
        .isEmpty();
  }

  private static Stream<Class<?>> listRecordClasses(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(OperatorBoundsTest::listRecordClasses)
        : Stream.of(type);
  }

  private static Batch createBatch() {
    BytesVector entries = new BytesVector();
    for (int code = 0; code < 64; code++) {
      entries.appendText("x".repeat(LARGE_BYTES) + code);
    }
    DictionaryVector texts = new DictionaryVector();
    Arrays.setAll(
        texts.resetRows(new Dictionary(entries, true), Batch.MAX_ROW_COUNT), row -> row % 64);
    Int64Vector numbers = new Int64Vector(LongStream.rangeClosed(1, Batch.MAX_ROW_COUNT).toArray());
    return new Batch(Batch.MAX_ROW_COUNT, new ColumnVector[] {numbers, texts});
  }

  private static Stream<PlanNode> listPlans() {
    Ranking ranking = new Ranking(Ranking.Kind.TOTAL, List.of(0), false, null, createBigint(1000));
    PlanNode search = new PlanNode.CandidateSearch(SOURCE, 0, 2, ranking);
    PlanNode fingerprints = new PlanNode.KeyFingerprints(SOURCE, 0, 2);
    Expression wide = createCall("||", DataType.TEXT, TEXT, NUMBER);
    SortKey key = SortKey.createAscending(TEXT);
    List<DataType> types = SOURCE.getOutputTypes();
    List<PlanNode> plans =
        new ArrayList<>(
            List.of(
                new PlanNode.Filter(SOURCE, createPredicate(">", wide, CONSTANT), List.of(0, 1)),
                new PlanNode.Project(SOURCE, List.of(wide, CONSTANT)),
                new PlanNode.Project(SOURCE, List.of(createCall("md5", DataType.TEXT, TEXT))),
                new PlanNode.Project(SOURCE, List.of(createCall("length", DataType.INTEGER, TEXT))),
                new PlanNode.Expand(SOURCE, List.of(List.of(wide), List.of(CONSTANT))),
                new PlanNode.ValuesList(
                    List.of(DataType.TEXT), Collections.nCopies(2000, List.of(CONSTANT))),
                new PlanNode.TableFunction(
                    SOURCE,
                    List.of(createCall("string_to_table", DataType.TEXT, wide, CONSTANT)),
                    true),
                new PlanNode.Sort(SOURCE, List.of(key), null, null),
                new PlanNode.Sort(SOURCE, List.of(key), null, createBigint(1000)),
                new PlanNode.Sort(SOURCE, List.of(SortKey.createAscending(NUMBER)), null, null),
                new PlanNode.RankFilter(
                    SOURCE, List.of(1), SortKey.createAscending(NUMBER), createBigint(9)),
                new PlanNode.Limit(SOURCE, createBigint(1), createBigint(3000)),
                new PlanNode.SpoolWrite(SOURCE, 0, 1, types),
                search,
                new PlanNode.CandidateSelection(search, ranking),
                new PlanNode.RepeatedKeys(fingerprints),
                fingerprints,
                new PlanNode.Recursion(List.of(SOURCE), new PlanNode.RecursionRead(0, types)),
                new PlanNode.Union(List.of(SOURCE, SOURCE))));
    for (JoinType type : JoinType.values()) {
      List<Integer> outputs =
          Stream.of(1, 3)
              .filter(index -> index == 1 ? type.outputsLeftColumns() : type.outputsRightColumns())
              .toList();
      for (int column = 0; column < 2; column++) {
        List<JoinKey> keys = List.of(new JoinKey(column, column, false));
        plans.add(
            new PlanNode.Join(
                type, SOURCE, SOURCE, keys, null, outputs, TableScope.INSTANCE, List.of()));
      }
    }
    plans.add(
        new PlanNode.Aggregate(SOURCE, AggregateStep.SINGLE, List.of(0, 1), List.of(), types));
    for (AggregateFunction function : AggregateFunction.values()) {
      String name = function.name().toLowerCase(Locale.ROOT);
      addCalls(arguments -> listAggregations(name, arguments), plans);
    }
    for (String name : WindowCatalog.NAMES) {
      addCalls(
          arguments ->
              listWindows(
                  name,
                  arguments,
                  WindowCatalog.resolveCall(name, Expressions.getTypes(arguments), List::getFirst)
                      .resultType()),
          plans);
    }
    return plans.stream();
  }

  /** Adds the plans for each argument list that the function accepts. */
  private static void addCalls(
      Function<List<Expression>, Stream<PlanNode>> planner, List<PlanNode> plans) {
    for (List<Expression> arguments : ARGUMENT_LISTS) {
      try {
        planner.apply(arguments).forEach(plans::add);
      } catch (QueryException exception) {
        assertThat(exception.getSqlState().getCode()).startsWith("42");
      }
    }
  }

  private static Stream<PlanNode> listAggregations(String name, List<Expression> values) {
    boolean isOrderedSet = AggregateCatalog.isOrderedSet(name);
    List<Expression> arguments = isOrderedSet ? List.of() : values;
    List<DataType> types = Expressions.getTypes(arguments);
    AggregateSignature signature =
        AggregateCatalog.resolveSignature(
            name, types, isOrderedSet ? List.of(TEXT.type()) : List.of());
    if (!signature.argumentTypes().equals(types)) {
      return Stream.empty();
    }
    DataType type = signature.resultType();
    List<SortKey> order = isOrderedSet ? List.of(SortKey.createAscending(TEXT)) : List.of();
    Stream<PlanNode> aggregations =
        Stream.of(false, !isOrderedSet)
            .map(distinct ->
                List.of(new AggregateCall(name, arguments, distinct, null, order, type)))
            .map(calls ->
                new PlanNode.Aggregate(
                    isOrderedSet ? SOURCE : chooseInput(arguments),
                    AggregateStep.SINGLE,
                    List.of(0),
                    calls,
                    List.of(NUMBER.type(), type)));
    return isOrderedSet
        ? aggregations
        : Stream.concat(aggregations, listWindows(name, arguments, type));
  }

  private static Stream<PlanNode> listWindows(
      String name, List<Expression> arguments, DataType type) {
    FrameBound start = new FrameBound(BoundKind.PRECEDING, createBigint(20));
    FrameBound end = new FrameBound(BoundKind.FOLLOWING, createBigint(20));
    return Stream.of(
            Frame.DEFAULT,
            new Frame(FrameUnit.ROWS, start, end),
            new Frame(FrameUnit.ROWS, start, end, WindowCall.Exclusion.CURRENT_ROW))
        .map(frame -> List.of(new WindowCall(name, arguments, null, frame, type)))
        .map(calls -> new PlanNode.Window(chooseInput(arguments), List.of(), List.of(), calls));
  }

  /** Without the wide column, batches reach the operator undivided. */
  private static PlanNode chooseInput(List<Expression> arguments) {
    return arguments.contains(TEXT) ? SOURCE : NUMBERS;
  }
}
