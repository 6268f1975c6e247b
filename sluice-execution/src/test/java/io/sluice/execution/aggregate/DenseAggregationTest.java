package io.sluice.execution.aggregate;

import static io.sluice.execution.aggregate.AggregationRunner.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.PackedRows;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.aggregate.DisturbedAggregation.Disturbance;
import io.sluice.execution.operator.FastPath;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the paths over codes with the reference, and checks that the inputs reach them all. */
final class DenseAggregationTest {
  private static final List<DataType> PAIR_TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final AggregateCall ROW_COUNT =
      AggregateCall.createPlain("count", DataType.BIGINT);

  @Test
  void matchesTheReferenceOnEveryPath() {
    Map<FastPath, Long> initialCounts = readCounts();
    for (int seed = 0; seed < 250; seed++) {
      Random random = new Random(VectorHasher.hashLong(seed));
      ScanBatches scan = new ScanBatches(random);
      List<Integer> keyIndexes =
          List.of(0, 1, 2).subList(0, new int[] {0, 1, 1, 1, 2, 2, 3}[random.nextInt(7)]);
      List<AggregateCall> calls =
          Stream.generate(() -> createCall(random))
              .limit(random.nextInt(keyIndexes.isEmpty() ? 1 : 0, 6))
              .toList();
      List<List<Value>> expected =
          ReferenceAggregates.aggregateRows(scan.getRows(), keyIndexes, calls);
      AggregationRunner runner =
          new AggregationRunner(ScanBatches.TYPES, keyIndexes, calls)
              .limitMemory(random.nextBoolean() ? 1L << 30 : 12 << 20);

      try {
        assertSameRows(runner.runSingle(scan.createBatches()), expected);
        assertSameRows(runner.runFinal(runner.runPartialStage(scan.createBatches(), 2)), expected);
        assertSameRows(
            runner.runFinal(runner.runPartialStage(scan.createBatches(), 1 + 11 * (seed % 2))),
            expected);
        if (calls.stream().allMatch(AggregateCatalog::isDecomposable)) {
          assertSameRows(
              runner.setDisturbance(Disturbance.STATES).runSingle(scan.createBatches()), expected);
        }
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed=" + seed + " calls=" + calls, failure);
      }
    }
    readCounts()
        .forEach((path, count) ->
            assertThat(count).as(path.name()).isGreaterThan(initialCounts.get(path)));
  }

  /**
   * One group has nearly all rows, and all have the greatest magnitude, so the bounds are tight.
   */
  @ParameterizedTest
  @ValueSource(
      longs = {1, -1, 32_767, -32_768, (1L << 31) - 1, -(1L << 42), 1L << 47, Long.MIN_VALUE})
  void widensFieldsBeforeTheyOverflow(long value) {
    List<Batch> batches = createPairs(150_000, row -> row % 8 == 0 ? row % 100 : 50, _ -> value);
    List<AggregateCall> calls =
        List.of(ROW_COUNT, createCall("sum", 1, PAIR_TYPES), createCall("sum", 0, PAIR_TYPES));

    assertSameRows(
        new AggregationRunner(PAIR_TYPES, List.of(0), calls).runSingle(batches),
        ReferenceAggregates.aggregateRows(AggregationRunner.listRows(batches), List.of(0), calls));
  }

  @ParameterizedTest
  @EnumSource(names = {"SPILLS_DURING_INPUT", "SPILLS_DURING_OUTPUT"})
  void releasesItsTableWhenThePoolRequestsThat(Disturbance disturbance) {
    List<Batch> batches = createPairs(200_000, row -> row * 7 % 100_000, row -> row);
    List<AggregateCall> calls =
        List.of(ROW_COUNT, createCall("max", 1, PAIR_TYPES), createCall("avg", 1, PAIR_TYPES));
    AggregationRunner runner = new AggregationRunner(PAIR_TYPES, List.of(0), calls);
    long initialCount = FastPath.DENSE_FLUSH_FOR_MEMORY.getUseCount();

    assertSameRows(
        runner.setDisturbance(disturbance).runSingle(batches),
        ReferenceAggregates.aggregateRows(AggregationRunner.listRows(batches), List.of(0), calls));
    assertThat(FastPath.DENSE_FLUSH_FOR_MEMORY.getUseCount()).isGreaterThan(initialCount);
    assertThat(runner.getSpilledBytes()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 5", "2, 2", "3, 7"})
  void emitsPartialStatesWithoutAnotherTable(int readerCount, int instanceCount) {
    List<Batch> batches =
        createPairs(240_000, row -> row * 7919 % 70_000, row -> row % 1_000 - 500);
    List<AggregateCall> calls =
        List.of(ROW_COUNT, createCall("min", 1, PAIR_TYPES), createCall("avg", 1, PAIR_TYPES));
    AggregationRunner runner = new AggregationRunner(PAIR_TYPES, List.of(0), calls);
    FastPath path =
        readerCount == 1 ? FastPath.DENSE_COMPLETE_STATES : FastPath.DENSE_UNMERGED_STATES;
    long initialCount = path.getUseCount();

    List<Batch> states = runner.limitReaders(readerCount).runPartialStage(batches, instanceCount);

    assertThat(path.getUseCount()).isGreaterThan(initialCount);
    assertThat(states).allMatch(batch -> batch.hasUniqueKeys() == (readerCount == 1));
    assertSameRows(
        runner.runFinal(states),
        ReferenceAggregates.aggregateRows(AggregationRunner.listRows(batches), List.of(0), calls));
  }

  /**
   * The values jump now and then: to the ends of the range of an int, beyond it, or off its steps.
   */
  @Test
  void matchesTheReferenceWithNarrowWords() {
    long narrowCount = FastPath.DENSE_NARROW_WORDS.getUseCount();
    long widenedCount = FastPath.DENSE_WIDENED_WORDS.getUseCount();
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.BOOLEAN);
    ColumnReference filter = new ColumnReference(2, DataType.BOOLEAN);
    for (int seed = 0; seed < 120; seed++) {
      Random random = new Random(VectorHasher.hashLong(seed));
      List<AggregateCall> calls = new ArrayList<>();
      for (String name : List.of("min", "max", "max", "count", "sum")) {
        AggregateCall call = createCall(name, 1, types);
        if (random.nextInt(name.startsWith("m") ? 2 : 6) == 0) {
          calls.add(
              new AggregateCall(
                  name,
                  call.arguments(),
                  false,
                  random.nextBoolean() ? filter : null,
                  List.of(),
                  call.type()));
        }
      }
      if (calls.isEmpty() || random.nextBoolean()) {
        calls.add(ROW_COUNT);
      }
      long batchSeed = random.nextLong();
      List<List<Value>> expected =
          ReferenceAggregates.aggregateRows(
              AggregationRunner.listRows(createJumpingBatches(batchSeed)), List.of(0), calls);
      AggregationRunner runner =
          new AggregationRunner(types, List.of(0), calls)
              .limitMemory(random.nextInt(4) > 0 ? 1L << 30 : 40 << 20)
              .setDisturbance(random.nextInt(4) > 0 ? Disturbance.NONE : Disturbance.STATES);

      try {
        assertSameRows(runner.runSingle(createJumpingBatches(batchSeed)), expected);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed=" + seed + " calls=" + calls, failure);
      }
    }
    assertThat(FastPath.DENSE_NARROW_WORDS.getUseCount()).isGreaterThan(narrowCount + 100);
    assertThat(FastPath.DENSE_WIDENED_WORDS.getUseCount()).isGreaterThan(widenedCount + 20);
  }

  /** The times of each batch ascend, but now and then a batch steps back or adds lower keys. */
  @ParameterizedTest
  @ValueSource(longs = {10, 1L << 27})
  void skipsOnlyTheMinimaThatAreSettled(long batchDistance) {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.BOOLEAN);
    AggregateCall minimum = createCall("min", 1, types);
    List<AggregateCall> calls =
        List.of(
            minimum,
            createCall("max", 1, types),
            new AggregateCall(
                "min",
                minimum.arguments(),
                false,
                new ColumnReference(2, DataType.BOOLEAN),
                List.of(),
                minimum.type()));
    Supplier<List<Batch>> createBatches =
        () -> {
          Random random = new Random(1);
          return IntStream.range(0, 90)
              .mapToObj(index ->
                  createTimedBatch(
                      random,
                      random
                          .longs(2_000, index < 45 ? 0 : -100, 4_000)
                          .map(key -> 9 * key)
                          .toArray(),
                      index * batchDistance
                          - (index % 7 == 0 ? random.nextLong(3 * batchDistance) : 0),
                      1,
                      true))
              .toList();
        };
    long initialCount = FastPath.DENSE_SETTLED_MINIMA.getUseCount();

    assertSameRows(
        new AggregationRunner(types, List.of(0), calls).runSingle(createBatches.get()),
        ReferenceAggregates.aggregateRows(
            AggregationRunner.listRows(createBatches.get()), List.of(0), calls));
    assertThat(FastPath.DENSE_SETTLED_MINIMA.getUseCount()).isGreaterThan(initialCount);
  }

  /** The batches differ in their base and step, and late ones add groups or have NULLs. */
  @Test
  void skipsOnlyTheRowsBelowAllExtrema() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    List<AggregateCall> calls =
        List.of(createCall("min", 1, types), createCall("max", 1, types), ROW_COUNT);
    long initialCount = FastPath.DENSE_EXTREMUM_FLOORS.getUseCount();
    for (int seed = 0; seed < 100; seed++) {
      AggregationRunner runner =
          new AggregationRunner(types, List.of(0), calls)
              .setDisturbance(seed % 4 > 0 ? Disturbance.NONE : Disturbance.STATES);

      assertSameRows(
          runner.runSingle(createShiftedBatches(seed)),
          ReferenceAggregates.aggregateRows(
              AggregationRunner.listRows(createShiftedBatches(seed)), List.of(0), calls));
    }
    assertThat(FastPath.DENSE_EXTREMUM_FLOORS.getUseCount()).isGreaterThan(initialCount + 50);
  }

  private static List<Batch> createShiftedBatches(long seed) {
    Random random = new Random(seed);
    long firstBase = random.nextLong() >> random.nextInt(1, 60);
    long firstStep = 1L << random.nextInt(45);
    int codeCount = 2 << random.nextInt(10);
    int keyCount = random.nextInt(2, 40);
    List<Batch> batches = new ArrayList<>();
    while (batches.size() < 20) {
      int rowCount = random.nextInt(100, 400);
      long base = firstBase + random.nextLong(-2 * firstStep, 2 * firstStep);
      long step = firstStep + random.nextInt(2);
      PackedRows packed = new PackedRows();
      packed.setEncoding(base, step, false, false);
      Arrays.setAll(packed.resetRows(rowCount), _ -> random.nextInt(codeCount));
      Int64Vector values = new Int64Vector();
      values.deferRows(rowCount, packed);
      random.ints(random.nextInt(8) == 0 ? 50 : 0, 0, rowCount).forEach(values::setNull);
      values.setBounds(base - random.nextInt(2), base + codeCount * step);
      long[] keys = random.longs(rowCount, 0, keyCount).map(key -> 2 * key).toArray();
      if (random.nextInt(10) == 0) {
        keys[random.nextInt(rowCount)] = random.nextInt(2 * keyCount);
      }
      batches.add(new Batch(rowCount, new ColumnVector[] {new Int64Vector(keys), values}));
    }
    return batches;
  }

  /** Returns batches of a sparse key, a packed value with NULLs, and a flag. */
  private static List<Batch> createJumpingBatches(long seed) {
    Random random = new Random(seed);
    long step = new long[] {1, 1000, 1L << 28, 1L << 29}[random.nextInt(4)];
    long firstBase = random.nextLong() >> random.nextInt(2, 60);
    boolean isSorted = random.nextBoolean();
    long middle = isSorted ? 7L << 28 : 0;
    List<Batch> batches = new ArrayList<>();
    for (int keyCount = 600; batches.size() < 6; keyCount += 200 * random.nextInt(2)) {
      long[] distances = {0, 7, middle + Integer.MAX_VALUE - 9, middle - Integer.MAX_VALUE};
      long distance = batches.isEmpty() ? 0 : distances[random.nextInt(distances.length)];
      long error = batches.isEmpty() || random.nextBoolean() ? 0 : random.nextInt(-1, 2);
      long base = firstBase + distance * step + (random.nextBoolean() ? error : error * step);
      long[] keys = random.longs(500, 0, keyCount).map(key -> 61 * key).toArray();
      batches.add(createTimedBatch(random, keys, base, step, isSorted));
    }
    return batches;
  }

  /** Adds ten ascending values from {@code base} on, with NULLs, and a flag to {@code keys}. */
  private static Batch createTimedBatch(
      Random random, long[] keys, long base, long step, boolean isSorted) {
    int[] codes = random.ints(keys.length, 0, 10).sorted().toArray();
    PackedRows packed = new PackedRows();
    packed.setEncoding(base, step, false, isSorted);
    System.arraycopy(codes, 0, packed.resetRows(codes.length), 0, codes.length);
    Int64Vector values = new Int64Vector();
    values.deferRows(codes.length, packed);
    random.ints(random.nextInt(2) * 200L, 0, codes.length).forEach(values::setNull);
    values.setBounds(base, base + 9 * step);
    Int64Vector flags = new Int64Vector(random.longs(codes.length, 0, 2).toArray());
    return new Batch(codes.length, new ColumnVector[] {new Int64Vector(keys), values, flags});
  }

  private static Map<FastPath, Long> readCounts() {
    return EnumSet.range(FastPath.DENSE_ROWS, FastPath.DECIMAL_FRACTION_RUNS).stream()
        .collect(Collectors.toMap(path -> path, FastPath::getUseCount));
  }

  private static List<Batch> createPairs(
      int rowCount, LongUnaryOperator getKey, LongUnaryOperator getValue) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      int end = Math.min(rowCount, start + Batch.MAX_ROW_COUNT);
      batches.add(
          new Batch(
              end - start,
              new ColumnVector[] {
                new Int64Vector(LongStream.range(start, end).map(getKey).toArray()),
                new Int64Vector(LongStream.range(start, end).map(getValue).toArray())
              }));
    }
    return batches;
  }

  private static AggregateCall createCall(Random random) {
    int column = random.nextInt(ScanBatches.KEY_COUNT, ScanBatches.FLAG);
    AggregateCall call =
        switch (random.nextInt(18)) {
          case 0, 1, 2 -> ROW_COUNT;
          case 3 -> createCall("count", random.nextInt(ScanBatches.FLAG), ScanBatches.TYPES);
          case 4 ->
              createCall(
                  random.nextBoolean() ? "bool_and" : "bool_or",
                  ScanBatches.FLAG,
                  ScanBatches.TYPES);
          case 5 ->
              new AggregateCall(
                  "count",
                  List.of(new ColumnReference(2, DataType.BIGINT)),
                  true,
                  null,
                  List.of(),
                  DataType.BIGINT);
          case 9 ->
              new AggregateCall(
                  "mode",
                  List.of(),
                  false,
                  null,
                  List.of(SortKey.createAscending(new ColumnReference(1, DataType.BIGINT))),
                  DataType.BIGINT);
          case 6, 7, 8 ->
              createCall(random.nextBoolean() ? "min" : "max", column, ScanBatches.TYPES);
          default -> createCall(random.nextBoolean() ? "sum" : "avg", column, ScanBatches.TYPES);
        };
    ColumnReference filter =
        random.nextInt(4) == 0 ? new ColumnReference(ScanBatches.FLAG, DataType.BOOLEAN) : null;
    return new AggregateCall(
        call.name(), call.arguments(), call.distinct(), filter, call.orderKeys(), call.type());
  }

  private static AggregateCall createCall(String name, int column, List<DataType> types) {
    DataType type = types.get(column);
    return AggregateCall.createPlain(
        name,
        AggregateCatalog.resolveSignature(name, List.of(type), List.of()).resultType(),
        new ColumnReference(column, type));
  }
}
