package io.sluice.execution.window;

import static io.sluice.plan.Expressions.createBigint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.RandomRows;
import io.sluice.execution.SimulatedStage;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.plan.WindowCall.BoundKind;
import io.sluice.plan.WindowCall.Frame;
import io.sluice.plan.WindowCall.FrameBound;
import io.sluice.plan.WindowCall.FrameUnit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WindowOperatorTest {
  private static final ColumnReference ORDER = new ColumnReference(1, DataType.INTEGER);
  private static final ColumnReference NUMBER = new ColumnReference(2, DataType.INTEGER);
  private static final ColumnReference TEXT = new ColumnReference(3, DataType.TEXT);
  private static final ColumnReference FLAG = new ColumnReference(4, DataType.BOOLEAN);

  /** The order key, 3 before and 5 after it in the window's direction. */
  private static final ColumnReference EARLIER = new ColumnReference(5, DataType.BIGINT);

  private static final ColumnReference LATER = new ColumnReference(6, DataType.BIGINT);
  private static final List<DataType> TYPES =
      List.of(
          DataType.TEXT,
          ORDER.type(),
          NUMBER.type(),
          TEXT.type(),
          FLAG.type(),
          EARLIER.type(),
          LATER.type());
  private static final FrameBound PARTITION_START =
      new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null);
  private static final FrameBound PARTITION_END =
      new FrameBound(BoundKind.UNBOUNDED_FOLLOWING, null);
  private static final FrameBound CURRENT_ROW = new FrameBound(BoundKind.CURRENT_ROW, null);

  @Test
  void matchesReferenceOnRandomFrames() {
    for (int seed = 0; seed < 400; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int partitionCount = 1 + random.nextInt(seed % 2 == 0 ? 3 : 30);
      List<WindowCall> calls = listCalls(createFrame(random), random);
      checkResults(
          calls, partitionCount, 1 + random.nextInt(150 / partitionCount), 1L << 30, random);
    }
  }

  @Test
  void spillsPartitionThatExceedsMemory() {
    Frame remainder = new Frame(FrameUnit.ROWS, CURRENT_ROW, PARTITION_END);
    List<WindowCall> calls =
        List.of(
            createCall("cume_dist", remainder, DataType.DOUBLE),
            createCall("lag", remainder, DataType.TEXT, TEXT, createBigint(50_000), TEXT),
            createCall("last_value", remainder, DataType.TEXT, TEXT),
            createCall(
                "sum",
                new Frame(
                    FrameUnit.RANGE, new FrameBound(BoundKind.PRECEDING, EARLIER), CURRENT_ROW),
                DataType.BIGINT,
                NUMBER));
    assertThat(checkResults(calls, 1, 100_000, 6 << 20, new SplittableRandom(1)).getSpilledBytes())
        .isPositive();
  }

  @Test
  void slidesOverSpilledBlocks() {
    int rowCount = 200_000;
    List<DataType> types = List.of(DataType.INTEGER);
    List<List<Value>> rows =
        IntStream.range(0, rowCount).mapToObj(row -> List.of(Value.fromLong(row))).toList();
    WindowCall call =
        createCall(
            "sum",
            new Frame(FrameUnit.ROWS, CURRENT_ROW, PARTITION_END),
            DataType.BIGINT,
            new ColumnReference(0, DataType.INTEGER));
    SimulatedStage stage =
        new SimulatedStage(1, 4 << 20)
            .setInput(0, RandomRows.createBatches(types, rows, new SplittableRandom(1)));
    List<List<Value>> result =
        stage.runPlan(
            new PlanNode.Window(
                new PlanNode.ExchangeSource(0, types), List.of(), List.of(), List.of(call)),
            1);
    assertThat(result.stream().mapToLong(row -> row.get(1).toLong()).toArray())
        .isEqualTo(
            IntStream.range(0, rowCount)
                .mapToLong(row -> (row + rowCount - 1L) * (rowCount - row) / 2)
                .toArray());
    assertThat(stage.getSpilledBytes()).isPositive();
  }

  @Test
  void streamsBoundedFramesWithoutSpilling() {
    Frame frame =
        new Frame(
            FrameUnit.ROWS, new FrameBound(BoundKind.PRECEDING, createBigint(3)), CURRENT_ROW);
    List<WindowCall> calls =
        List.of(
            createCall("rank", frame, DataType.BIGINT),
            createCall("min", frame, DataType.INTEGER, NUMBER));
    assertThat(checkResults(calls, 1, 100_000, 4 << 20, new SplittableRandom(1)).getSpilledBytes())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsSpilledSourcesOfRandomOffsetsInOrder(boolean isLag) {
    int partitionSize = 150_000;
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT, DataType.BIGINT);
    SplittableRandom random = new SplittableRandom(1);
    List<List<Value>> rows = new ArrayList<>();
    List<Value> expected = new ArrayList<>();
    for (int row = 0; row < 2 * partitionSize; row++) {
      int sourceRow =
          random.nextInt(isLag ? -9 : 0, partitionSize + 9) + row / partitionSize * partitionSize;
      boolean hasOffset = random.nextInt(50) > 0;
      boolean hasSource = Math.floorDiv(sourceRow, partitionSize) == row / partitionSize;
      rows.add(
          List.of(
              Value.fromLong(row / partitionSize),
              createText(row),
              hasOffset
                  ? Value.fromLong(
                      isLag ? row - sourceRow : sourceRow - row / partitionSize * partitionSize + 1)
                  : Values.NULL));
      expected.add(
          hasOffset && (isLag || hasSource)
              ? createText(hasSource ? sourceRow : row)
              : Values.NULL);
    }
    ColumnReference text = new ColumnReference(1, DataType.TEXT);
    ColumnReference offset = new ColumnReference(2, DataType.BIGINT);
    WindowCall call =
        isLag
            ? createCall("lag", Frame.DEFAULT, DataType.TEXT, text, offset, text)
            : createCall("nth_value", Frame.DEFAULT, DataType.TEXT, text, offset);
    SimulatedStage stage =
        new SimulatedStage(1, 8 << 20)
            .setInput(0, RandomRows.createBatches(types, rows, random))
            .cancelAfter(Duration.ofSeconds(30).toNanos());
    List<List<Value>> result =
        stage.runPlan(
            new PlanNode.Window(
                new PlanNode.ExchangeSource(0, types), List.of(0), List.of(), List.of(call)),
            1);
    assertThat(rows.size() - result.size())
        .as("rows that remain after the simulated timeout")
        .isZero();
    assertThat(
            IntStream.range(0, rows.size())
                .filter(row -> !result.get(row).getLast().equals(expected.get(row)))
                .findFirst())
        .isEmpty();
    assertThat(stage.getSpilledBytes()).isPositive();
  }

  private static Value createText(int row) {
    return row % 7 == 0 ? Values.NULL : Value.fromText("text " + row);
  }

  @Test
  void rejectsInvalidOffsets() {
    assertFails(
        createCall("ntile", Frame.DEFAULT, DataType.INTEGER, createBigint(0)), "bucket_count=0");
    assertFails(
        createCall("nth_value", Frame.DEFAULT, DataType.TEXT, TEXT, createBigint(0)), "n=0");
    Frame rows =
        new Frame(
            FrameUnit.ROWS, new FrameBound(BoundKind.PRECEDING, createBigint(-1)), CURRENT_ROW);
    assertFails(createCall("count", rows, DataType.BIGINT, TEXT), "offset=-1");
  }

  private static void assertFails(WindowCall call, String message) {
    assertThatThrownBy(() -> checkResults(List.of(call), 1, 10, 1L << 30, new SplittableRandom(1)))
        .hasMessageContaining(message);
  }

  private static SimulatedStage checkResults(
      List<WindowCall> calls,
      int partitionCount,
      int partitionSize,
      long memoryBytes,
      SplittableRandom random) {
    int direction = random.nextBoolean() ? 1 : -1;
    List<List<List<Value>>> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> createPartition(index, partitionSize, direction, random))
            .toList();
    List<SortKey> order = List.of(new SortKey(ORDER, direction < 0, direction < 0));
    SimulatedStage stage =
        new SimulatedStage(random.nextLong(), memoryBytes)
            .setInput(
                0,
                RandomRows.createBatches(
                    TYPES, partitions.stream().flatMap(List::stream).toList(), random));
    List<List<Value>> actual =
        stage.runPlan(
            new PlanNode.Window(new PlanNode.ExchangeSource(0, TYPES), List.of(0), order, calls),
            1);
    assertThat(actual).hasSize(partitionCount * partitionSize);
    for (int index = 0; index < partitionCount; index++) {
      ReferenceWindow reference =
          new ReferenceWindow(partitions.get(index), ORDER.index(), direction);
      for (int row = 0; row < partitionSize; row++) {
        List<Value> expected = new ArrayList<>(partitions.get(index).get(row));
        for (WindowCall call : calls) {
          expected.add(reference.computeResult(call, row));
        }
        assertThat(actual.get(index * partitionSize + row))
            .as("row=%d, frame=%s", row, calls.getLast().frame())
            .isEqualTo(expected);
      }
    }
    return stage;
  }

  private static List<List<Value>> createPartition(
      int index, int size, int direction, SplittableRandom random) {
    List<List<Value>> rows = new ArrayList<>();
    for (int row = 0; row < size; row++) {
      boolean hasKey = random.nextInt(size + 5) >= 3;
      long key = random.nextInt(size);
      rows.add(
          List.of(
              index == 0 ? Values.NULL : Value.fromText("partition " + index),
              hasKey ? Value.fromLong(key) : Values.NULL,
              random.nextInt(5) == 0 ? Values.NULL : Value.fromLong(random.nextInt(-9, 10)),
              random.nextInt(5) == 0 ? Values.NULL : Value.fromText("text " + random.nextInt(1000)),
              Value.fromBoolean(random.nextBoolean()),
              hasKey ? Value.fromLong(key - 3L * direction) : Values.NULL,
              hasKey ? Value.fromLong(key + 5L * direction) : Values.NULL));
    }
    rows.sort(
        Comparator.comparingLong(
            row -> direction * ReferenceWindow.getOrderValue(row.get(ORDER.index()))));
    return rows;
  }

  private static Frame createFrame(SplittableRandom random) {
    FrameUnit unit = FrameUnit.values()[random.nextInt(3)];
    return new Frame(
        unit, createBound(unit, PARTITION_START, random), createBound(unit, PARTITION_END, random));
  }

  private static FrameBound createBound(
      FrameUnit unit, FrameBound unbounded, SplittableRandom random) {
    Expression count = createBigint(random.nextInt(random.nextBoolean() ? 3 : 60));
    return switch (random.nextInt(4)) {
      case 0 -> unbounded;
      case 1 -> CURRENT_ROW;
      case 2 -> new FrameBound(BoundKind.PRECEDING, unit == FrameUnit.RANGE ? EARLIER : count);
      default -> new FrameBound(BoundKind.FOLLOWING, unit == FrameUnit.RANGE ? LATER : count);
    };
  }

  /** Returns a random subset, because each call also keeps rows in the buffer for the others. */
  private static List<WindowCall> listCalls(Frame frame, SplittableRandom random) {
    Expression separator = new Expression.Constant(Value.fromText(","), DataType.TEXT);
    List<WindowCall> calls =
        List.of(
            createCall("row_number", frame, DataType.BIGINT),
            createCall("rank", frame, DataType.BIGINT),
            createCall("dense_rank", frame, DataType.BIGINT),
            createCall("percent_rank", frame, DataType.DOUBLE),
            createCall("cume_dist", frame, DataType.DOUBLE),
            createCall("ntile", frame, DataType.INTEGER, createBigint(1 + random.nextInt(12))),
            createCall(
                "lag", frame, DataType.TEXT, TEXT, createBigint(random.nextInt(-3, 30)), separator),
            createCall("lead", frame, DataType.TEXT, TEXT, NUMBER, TEXT),
            createCall("first_value", frame, DataType.INTEGER, NUMBER),
            createCall("last_value", frame, DataType.TEXT, TEXT),
            createCall("nth_value", frame, DataType.TEXT, TEXT, createBigint(3)),
            createCall("count", frame, DataType.BIGINT, TEXT),
            createCall("min", frame, DataType.INTEGER, NUMBER),
            createCall("max", frame, DataType.INTEGER, NUMBER),
            createCall("max", frame, DataType.TEXT, TEXT),
            createCall("string_agg", frame, DataType.TEXT, TEXT, separator),
            new WindowCall("sum", List.of(NUMBER), FLAG, frame, DataType.BIGINT));
    return random.ints(1 + random.nextInt(5), 0, calls.size()).mapToObj(calls::get).toList();
  }

  private static WindowCall createCall(
      String name, Frame frame, DataType type, Expression... arguments) {
    return new WindowCall(name, List.of(arguments), null, frame, type);
  }
}
