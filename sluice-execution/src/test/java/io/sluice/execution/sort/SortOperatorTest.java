package io.sluice.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.RandomRows;
import io.sluice.execution.SimulatedStage;
import io.sluice.execution.operator.FastPath;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SortOperatorTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.TEXT,
          RandomRows.WIDE_DECIMAL,
          DataType.UUID,
          DataType.INTERVAL,
          DataType.NUMERIC,
          DataType.createArray(DataType.DOUBLE));
  private static final long AMPLE_MEMORY_BYTES = 1L << 30;

  @Test
  void sortsEveryTypeAndDirection() {
    for (int seed = 0; seed < 300; seed++) {
      checkRandomSort(seed, new SplittableRandom(seed).nextInt(400), null, AMPLE_MEMORY_BYTES);
    }
  }

  @Test
  void sortsLargeRangesByRadix() {
    for (int seed = 0; seed < 20; seed++) {
      checkRandomSort(seed, 20_000, null, AMPLE_MEMORY_BYTES);
    }
  }

  @Test
  void sortsConcatenatedAscendingRuns() {
    List<DataType> types = List.of(DataType.BIGINT);
    List<SortKey> keys = List.of(SortKey.createAscending(new ColumnReference(0, DataType.BIGINT)));
    long useCount = FastPath.ASCENDING_SCATTER.getUseCount();
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long maxStep = 1L << random.nextInt(1, 40);
      List<Batch> batches = new ArrayList<>();
      List<List<Value>> rows = new ArrayList<>();
      long value = 0;
      while (batches.size() < 15) {
        long[] values = new long[Batch.MAX_ROW_COUNT];
        Int64Vector column = new Int64Vector(values);
        for (int row = 0; row < values.length; row++) {
          value = random.nextInt(8000) == 0 ? -value / 2 : value + random.nextLong(maxStep);
          values[row] = value;
          rows.add(List.of(column.getValue(row)));
        }
        batches.add(new Batch(values.length, new ColumnVector[] {column}));
      }
      assertThat(
              new SimulatedStage(seed, AMPLE_MEMORY_BYTES)
                  .setInput(0, batches)
                  .runPlan(
                      new PlanNode.Sort(new PlanNode.ExchangeSource(0, types), keys, null, null),
                      1))
          .as("seed=%d", seed)
          .isEqualTo(rows.stream().sorted(createComparator(keys)).toList());
    }
    assertThat(FastPath.ASCENDING_SCATTER.getUseCount()).isGreaterThan(useCount);
  }

  @Test
  void keepsCodesBetweenBatchesOfNulls() {
    List<DataType> types = List.of(DataType.TEXT, DataType.TEXT, DataType.BIGINT);
    List<SortKey> keys =
        IntStream.range(0, 3)
            .mapToObj(
                index -> SortKey.createAscending(new ColumnReference(index, types.get(index))))
            .toList();
    long useCount = FastPath.PADDED_CODES.getUseCount();
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Dictionary> dictionaries =
          List.of(createDictionary("a", seed % 2 == 0), createDictionary("b", false));
      List<Batch> batches = new ArrayList<>();
      List<List<Value>> rows = new ArrayList<>();
      while (batches.size() < 6) {
        int rowCount = 1 + random.nextInt(40);
        ColumnVector[] columns = {
          drawPaddedColumn(dictionaries, rowCount, random),
          drawPaddedColumn(dictionaries, rowCount, random),
          new Int64Vector(random.longs(rowCount).toArray())
        };
        batches.add(new Batch(rowCount, columns));
        IntStream.range(0, rowCount)
            .forEach(
                row -> rows.add(Stream.of(columns).map(column -> column.getValue(row)).toList()));
      }
      assertThat(
              new SimulatedStage(seed, AMPLE_MEMORY_BYTES)
                  .setInput(0, batches)
                  .runPlan(
                      new PlanNode.Sort(new PlanNode.ExchangeSource(0, types), keys, null, null),
                      1))
          .as("seed=%d", seed)
          .isEqualTo(rows.stream().sorted(createComparator(keys)).toList());
    }
    assertThat(FastPath.PADDED_CODES.getUseCount()).isGreaterThan(useCount);
  }

  private static Dictionary createDictionary(String prefix, boolean hasNull) {
    BytesVector entries = new BytesVector();
    IntStream.of(2, 0, 1).forEach(suffix -> entries.appendText(prefix + suffix));
    if (hasNull) {
      entries.appendNull();
    }
    return new Dictionary(entries, true);
  }

  /** Returns only NULLs, codes of the first dictionary, or rarely other codes or flat values. */
  private static ColumnVector drawPaddedColumn(
      List<Dictionary> dictionaries, int rowCount, SplittableRandom random) {
    int choice = random.nextInt(12);
    FlatVector flat = new BytesVector();
    if (choice < 5) {
      flat.appendNulls(rowCount);
      return flat;
    }
    Dictionary dictionary = dictionaries.get(choice == 10 ? 1 : 0);
    DictionaryVector codes = new DictionaryVector();
    Arrays.setAll(
        codes.resetRows(dictionary, rowCount), _ -> random.nextInt(dictionary.getEntryCount()));
    return choice == 11 ? codes.flattenInto(flat) : codes;
  }

  @Test
  void keepsTopRows() {
    for (int seed = 0; seed < 90; seed++) {
      long limit = new long[] {0, 1, 7, 100, 4500, 100_000}[seed % 6];
      checkRandomSort(seed, limit == 4500 ? 12_000 : 3000, limit, AMPLE_MEMORY_BYTES);
    }
  }

  @Test
  void mergesSpilledRuns() {
    for (int seed = 0; seed < 4; seed++) {
      SimulatedStage stage = checkRandomSort(seed, 120_000, seed == 3 ? 70_000L : null, 5 << 20);
      assertThat(stage.getSpilledBytes()).isPositive();
    }
  }

  @Test
  void spillsTopRowsWhoseCompactionDoesNotFit() {
    SplittableRandom random = new SplittableRandom(1);
    List<DataType> types = List.of(DataType.TEXT);
    List<SortKey> keys = List.of(SortKey.createAscending(new ColumnReference(0, DataType.TEXT)));
    // The rows descend, so that the filter drops none.
    List<List<Value>> rows =
        IntStream.range(0, 100_000)
            .mapToObj(index -> List.of(Value.fromText((999_999 - index) + "x".repeat(200))))
            .toList();
    List<List<Value>> sortedRows = rows.stream().sorted(createComparator(keys)).toList();
    for (int limit = 25_000; limit <= 45_000; limit += 2500) {
      PlanNode plan =
          new PlanNode.Sort(
              new PlanNode.ExchangeSource(0, types), keys, null, Expressions.createBigint(limit));
      List<List<Value>> actual =
          new SimulatedStage(limit, AMPLE_MEMORY_BYTES, 24 << 20)
              .setInput(0, RandomRows.createBatches(types, rows, random))
              .runPlan(plan, 1);
      assertThat(actual.equals(sortedRows.subList(0, limit))).as("limit=%d", limit).isTrue();
    }
  }

  @Test
  void mergesManyRunsOfLongStringsInSeveralPasses() {
    SplittableRandom random = new SplittableRandom(1);
    List<List<Value>> rows =
        IntStream.range(0, 4000)
            .mapToObj(_ -> List.of(Value.fromText(random.nextInt(100_000) + "x".repeat(20_000))))
            .toList();
    List<DataType> types = List.of(DataType.TEXT);
    List<SortKey> keys = List.of(SortKey.createAscending(new ColumnReference(0, DataType.TEXT)));
    SimulatedStage stage =
        new SimulatedStage(1, 10 << 20)
            .setInput(
                0,
                IntStream.range(0, 400)
                    .boxed()
                    .flatMap(index ->
                        RandomRows.createBatches(
                            types, rows.subList(10 * index, 10 * index + 10), random)
                            .stream())
                    .toList());
    List<List<Value>> actual =
        stage.runPlan(
            new PlanNode.Sort(new PlanNode.ExchangeSource(0, types), keys, null, null), 1);
    assertThat(actual.equals(rows.stream().sorted(createComparator(keys)).toList())).isTrue();
    assertThat(stage.getSpilledBytes()).isGreaterThan(4000L * 21_000);
  }

  @Test
  void appliesOffsetAndLimit() {
    assertThat(runLimit(2500, 3000)).isEqualTo(createSequence(2500, 5500));
    assertThat(runLimit(9990, 100)).isEqualTo(createSequence(9990, 10_000));
    assertThat(runLimit(0, 0)).isEmpty();
    assertThatThrownBy(() -> runLimit(0, -1))
        .isInstanceOfSatisfying(
            QueryException.class,
            error ->
                assertThat(error.getSqlState())
                    .isEqualTo(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE));
  }

  private static List<List<Value>> runLimit(long offset, long limit) {
    List<DataType> types = List.of(DataType.BIGINT);
    PlanNode plan =
        new PlanNode.Limit(
            new PlanNode.ExchangeSource(0, types),
            Expressions.createBigint(offset),
            Expressions.createBigint(limit));
    return new SimulatedStage(0, AMPLE_MEMORY_BYTES)
        .setInput(
            0, RandomRows.createBatches(types, createSequence(0, 10_000), new SplittableRandom(0)))
        .runPlan(plan, 1);
  }

  private static List<List<Value>> createSequence(int start, int end) {
    return IntStream.range(start, end).mapToObj(value -> List.of(Value.fromLong(value))).toList();
  }

  private static SimulatedStage checkRandomSort(
      int seed, int rowCount, Long limit, long memoryBytes) {
    SplittableRandom random = new SplittableRandom(seed);
    List<DataType> types = new ArrayList<>();
    List<SortKey> keys = new ArrayList<>();
    List<List<Value>> rows = new ArrayList<>();
    IntStream.range(0, rowCount).forEach(_ -> rows.add(new ArrayList<>()));
    int columnCount = rowCount > 100_000 ? 3 : 1 + random.nextInt(3);
    for (int column = 0; column < columnCount; column++) {
      DataType type = TYPES.get(random.nextInt(TYPES.size()));
      types.add(type);
      keys.add(
          new SortKey(
              new ColumnReference(column, type), random.nextBoolean(), random.nextBoolean()));
      List<Value> values =
          RandomRows.createValues(type, random.nextBoolean() ? 5 : rowCount + 1, random);
      double nullShare = random.nextBoolean() ? 0 : 0.3;
      rows.forEach(row ->
          row.add(
              random.nextDouble() < nullShare
                  ? Values.NULL
                  : values.get(random.nextInt(values.size()))));
    }
    Expression limitExpression = limit == null ? null : Expressions.createBigint(limit);
    SimulatedStage stage =
        new SimulatedStage(seed, memoryBytes)
            .setInput(0, RandomRows.createBatches(types, rows, random));
    List<List<Value>> actual =
        stage.runPlan(
            new PlanNode.Sort(new PlanNode.ExchangeSource(0, types), keys, null, limitExpression),
            1);
    List<List<Value>> expected =
        rows.stream()
            .sorted(createComparator(keys))
            .limit(limit == null ? rowCount : limit)
            .toList();
    assertThat(actual.equals(expected)).as("seed=%d, keys=%s", seed, keys).isTrue();
    return stage;
  }

  private static Comparator<List<Value>> createComparator(List<SortKey> keys) {
    Comparator<List<Value>> comparator = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Value> order =
          (left, right) -> ValueOrder.compareValues(key.column().type(), left, right);
      order = key.descending() ? order.reversed() : order;
      comparator =
          comparator.thenComparing(
              row -> row.get(key.column().index()).isNull() ? null : row.get(key.column().index()),
              key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
    }
    for (SortKey key : keys) {
      DataType rawType = key.column().type().getLayout().getRawType();
      comparator =
          comparator.thenComparing(
              row -> row.get(key.column().index()),
              (left, right) -> ValueOrder.compareValues(rawType, left, right));
    }
    return comparator;
  }
}
