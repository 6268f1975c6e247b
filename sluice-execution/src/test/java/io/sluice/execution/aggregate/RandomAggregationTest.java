package io.sluice.execution.aggregate;

import static io.sluice.execution.aggregate.AggregationRunner.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.FastPath;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateSignature;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.SortKey;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random aggregations, over random encodings, with {@link ReferenceAggregates}. */
@Tag("slow")
final class RandomAggregationTest {
  private static final int SMALL_KEY = 0;
  private static final int WIDE_KEY = 1;
  private static final int TEXT_KEY = 2;
  private static final int UUID_KEY = 3;
  private static final int INTEGER = 4;
  private static final int DECIMAL = 5;
  private static final int DOUBLE = 6;
  private static final int TEXT = 7;
  private static final int FLAG = 8;
  private static final List<DataType> TYPES =
      List.of(
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.TEXT,
          DataType.UUID,
          DataType.BIGINT,
          DataType.createDecimal(30, 10),
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.BOOLEAN);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("sluice.aggregationSeedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesReference(int seed) {
    Random random = new Random(VectorHasher.hashLong(seed));
    int keyCount = 1 << random.nextInt(14);
    List<List<Value>> rows =
        createRows(random.nextInt(1 << random.nextInt(6, 16)), keyCount, random);
    List<Integer> keyIndexes = new ArrayList<>(List.of(SMALL_KEY, WIDE_KEY, TEXT_KEY, UUID_KEY));
    Collections.shuffle(keyIndexes, random);
    keyIndexes = keyIndexes.subList(0, new int[] {0, 1, 1, 1, 2, 2, 4}[random.nextInt(7)]);
    List<AggregateCall> calls = IntStream.range(0, 6).mapToObj(_ -> createCall(random)).toList();
    List<Batch> batches = RandomEncoder.encodeRows(TYPES, rows, random);

    assertSameRows(
        new AggregationRunner(TYPES, keyIndexes, calls).runSingle(batches),
        ReferenceAggregates.aggregateRows(rows, keyIndexes, calls));

    List<AggregateCall> mergeable =
        calls.stream()
            .filter(call -> !call.distinct() || AggregateCatalog.hasPartialState(call))
            .toList();
    AggregationRunner runner = new AggregationRunner(TYPES, keyIndexes, mergeable);
    List<List<Value>> expected = ReferenceAggregates.aggregateRows(rows, keyIndexes, mergeable);
    assertSameRows(runner.runInTwoSteps(batches, 3), expected);
    List<Batch> states = runner.runPartialStage(batches, random.nextInt(1, 6));
    assertSameRows(runner.runFinal(states), expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void spillsStatesAndDistinctPairs(int keyColumnCount) {
    Random random = new Random(keyColumnCount);
    List<List<Value>> rows = createRows(120_000, 100_000, random);
    List<Integer> keyIndexes = List.of(WIDE_KEY, TEXT_KEY).subList(0, keyColumnCount);
    List<AggregateCall> calls =
        new ArrayList<>(
            List.of(
                createCall("count", UUID_KEY, true, false),
                createCall("sum", DECIMAL, true, true),
                createCall("avg", DOUBLE, false, false),
                createCall("max", TEXT, false, true)));
    calls.add(createCall("percentile_disc", INTEGER, false, false));
    calls.add(createCall("mode", TEXT, false, true));
    if (keyColumnCount > 0) {
      calls.add(createCall("string_agg", TEXT, true, false));
    }
    AggregationRunner runner =
        new AggregationRunner(TYPES, keyIndexes, calls)
            .limitMemory((6L + 3L * keyColumnCount) << 20);

    assertSameRows(
        runner.runSingle(RandomEncoder.encodeRows(TYPES, rows, random)),
        ReferenceAggregates.aggregateRows(rows, keyIndexes, calls));
    assertThat(runner.getSpilledBytes()).isPositive();
  }

  /** Some seeds have one frequent key, whose partition then spills by value. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void spillsInputRowsByKey(int seed) {
    Random random = new Random(VectorHasher.hashLong(seed));
    List<List<Value>> rows = createRows(80_000, 70_000, random);
    for (List<Value> row : rows) {
      row.set(
          TEXT_KEY,
          seed % 3 == 0 && random.nextBoolean() ? Value.fromText("frequent") : row.get(TEXT_KEY));
    }
    List<Integer> keyIndexes = List.of(TEXT_KEY, WIDE_KEY).subList(0, 1 + seed % 3 % 2);
    List<AggregateCall> calls =
        new ArrayList<>(
            Stream.generate(() -> createCall(random))
                .filter(AggregateCatalog::hasPartialState)
                .limit(4)
                .toList());
    for (int column : List.of(TEXT, UUID_KEY).subList(0, 2 - seed % 3)) {
      calls.add(createCall("count", column, true, random.nextBoolean()));
    }
    List<Batch> batches = RandomEncoder.encodeRows(TYPES, rows, random);
    List<List<Value>> expected = ReferenceAggregates.aggregateRows(rows, keyIndexes, calls);
    AggregationRunner runner = new AggregationRunner(TYPES, keyIndexes, calls).limitMemory(8 << 20);
    for (boolean hasTwoSteps : List.of(false, true)) {
      long previousCount = FastPath.SPILLED_INPUT_ROWS.getUseCount();
      assertSameRows(
          hasTwoSteps ? runner.runInTwoSteps(batches, 3) : runner.runSingle(batches), expected);
      assertThat(FastPath.SPILLED_INPUT_ROWS.getUseCount()).isGreaterThan(previousCount);
    }
  }

  /** The small pool makes the FINAL step spill, and the skewed key makes one group oversized. */
  @ParameterizedTest
  @ValueSource(longs = {8 << 20, 1 << 30})
  void mergesListsOfDistinctValues(long memoryBytes) {
    Random random = new Random(memoryBytes);
    List<List<Value>> rows = createRows(200_000, 100_000, random);
    for (List<Value> row : rows) {
      row.set(TEXT_KEY, random.nextBoolean() ? row.get(TEXT_KEY) : Value.fromText("frequent"));
    }
    List<Integer> keyIndexes = List.of(TEXT_KEY);
    List<AggregateCall> calls =
        List.of(
            createCall("count", INTEGER, true, false),
            createCall("sum", INTEGER, true, false),
            createCall("max", DOUBLE, false, false),
            createCall("percentile_disc", DOUBLE, false, true),
            createCall("count", TEXT, true, false),
            createCall("count", UUID_KEY, true, true),
            createCall("avg", WIDE_KEY, true, true));
    AggregationRunner runner =
        new AggregationRunner(TYPES, keyIndexes, calls).limitMemory(memoryBytes);

    assertSameRows(
        runner.runInTwoSteps(RandomEncoder.encodeRows(TYPES, rows, random), 2),
        ReferenceAggregates.aggregateRows(rows, keyIndexes, calls));
    assertThat(runner.getSpilledBytes() > 0).isEqualTo(memoryBytes < 1 << 30);
  }

  /** Most keys occur once if there are many, and the small pools interrupt their bypass. */
  @ParameterizedTest
  @CsvSource({"70000, 1024", "500000, 1024", "500000, 12", "500000, 7"})
  void bypassesTheTableWithUniqueKeys(int keyCount, long memoryMegabytes) {
    Random random = new Random(memoryMegabytes);
    List<List<Value>> rows = createRows(70_000, keyCount, random);
    List<Batch> batches = RandomEncoder.encodeRows(TYPES, rows, random);
    List<Integer> keyIndexes = List.of(TEXT_KEY, WIDE_KEY);
    for (AggregateCall count :
        List.of(
            createCall("count", TEXT, false, false),
            createCall("count", TEXT, true, false),
            createCall("count", INTEGER, true, true))) {
      List<AggregateCall> calls = List.of(createCall("sum", DECIMAL, false, true), count);
      AggregationRunner runner =
          new AggregationRunner(TYPES, keyIndexes, calls).limitMemory(memoryMegabytes << 20);
      List<List<Value>> expected = ReferenceAggregates.aggregateRows(rows, keyIndexes, calls);
      assertSameRows(runner.runSingle(batches), expected);
      assertSameRows(runner.runInTwoSteps(batches, 3), expected);
    }
  }

  /**
   * Each section has its own dictionary of keys, and the key determines the second column, except
   * in every row of the last section whose index is a multiple of {@code violationInterval}.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 9_000, Integer.MAX_VALUE})
  void groupsClusteredAndDependentKeys(int violationInterval) {
    Random random = new Random(violationInterval);
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT);
    int sectionCount = 24;
    int keyCount = 3_000;
    List<List<Value>> rows = new ArrayList<>();
    List<Batch> batches = new ArrayList<>();
    for (int section = 0; section < sectionCount; section++) {
      long firstKey = (long) (section % (sectionCount - 2)) * keyCount;
      Dictionary dictionary =
          new Dictionary(
              new Int64Vector(
                  LongStream.range(firstKey, firstKey + keyCount)
                      .map(VectorHasher::hashLong)
                      .toArray()),
              true);
      for (int batch = 0; batch < 5; batch++) {
        DictionaryVector keys = new DictionaryVector();
        int[] codes = keys.resetRows(dictionary, Batch.MAX_ROW_COUNT);
        BatchBuilder builder = new BatchBuilder(types);
        for (int row = 0; row < Batch.MAX_ROW_COUNT; row++) {
          codes[row] = random.nextInt(keyCount);
          long key = firstKey + codes[row];
          boolean violates = section == sectionCount - 1 && rows.size() % violationInterval == 0;
          rows.add(
              List.of(
                  keys.getValue(row),
                  key % 100 == 0 || violates ? Values.NULL : Value.fromLong(key / 3 * 1_000_003),
                  Value.fromText("k" + key % 50)));
          builder.appendValues(rows.getLast());
        }
        batches.add(
            new Batch(
                Batch.MAX_ROW_COUNT,
                new ColumnVector[] {keys, builder.getColumn(1), builder.getColumn(2)}));
      }
    }
    List<Integer> keyIndexes = List.of(2, 0, 1);
    List<AggregateCall> calls = List.of(AggregateCall.createPlain("count", DataType.BIGINT));
    AggregationRunner runner = new AggregationRunner(types, keyIndexes, calls);
    List<List<Value>> expected = ReferenceAggregates.aggregateRows(rows, keyIndexes, calls);

    assertSameRows(runner.runSingle(batches), expected);
    assertSameRows(runner.runInTwoSteps(batches, 1), expected);
    assertThat(AggregationRunner.listRows(runner.runStep(AggregateStep.PARTIAL, batches)))
        .as("states, which repeat because sections are emitted separately")
        .hasSizeGreaterThan(expected.size());
  }

  /**
   * One pair of dictionaries covers the first {@code codedBatchCount} batches, so that keys and
   * DISTINCT values stay codes until the flat rows after them, if any, convert them.
   */
  @ParameterizedTest
  @CsvSource({
    "3, 700, 6000, 20",
    "3, 700, 6000, 15",
    "900, 30000, 50, 20",
    "900, 30000, 1, 20",
    "900, 30000, 1, 15"
  })
  void keepsCodesWhileTheirDictionaryLasts(
      int keyCount, int valueCount, int runLength, int codedBatchCount) {
    Random random = new Random(runLength);
    List<DataType> types = List.of(DataType.INTEGER, DataType.BIGINT);
    List<Dictionary> dictionaries =
        Stream.of(keyCount, valueCount)
            .map(count ->
                new Dictionary(
                    new Int64Vector(LongStream.range(0, count).map(code -> 1_000 * code).toArray()),
                    true))
            .toList();
    List<Batch> batches = new ArrayList<>();
    for (int batch = 0; batch < 20; batch++) {
      ColumnVector[] columns = new ColumnVector[types.size()];
      for (int column = 0; column < columns.length; column++) {
        DictionaryVector encoded = new DictionaryVector();
        int[] codes = encoded.resetRows(dictionaries.get(column), Batch.MAX_ROW_COUNT);
        for (int row = 0; row < Batch.MAX_ROW_COUNT; row++) {
          codes[row] =
              column == SMALL_KEY
                  ? (batch * Batch.MAX_ROW_COUNT + row) / runLength % keyCount
                  : random.nextInt(1 + random.nextInt(valueCount)) / 50 * 50;
        }
        columns[column] =
            batch < codedBatchCount ? encoded : encoded.flattenInto(new Int64Vector());
      }
      batches.add(new Batch(Batch.MAX_ROW_COUNT, columns));
    }
    List<AggregateCall> distinctCalls =
        List.of(
            createCall("count", WIDE_KEY, true, false),
            createCall("sum", WIDE_KEY, true, false),
            createCall("sum", WIDE_KEY, false, false));

    List<AggregateCall> plainCalls =
        List.of(
            createCall("sum", WIDE_KEY, false, false),
            AggregateCall.createPlain("count", DataType.BIGINT));
    for (List<AggregateCall> calls : List.of(distinctCalls, plainCalls)) {
      for (List<Integer> keyIndexes : List.of(List.of(SMALL_KEY), List.of(SMALL_KEY, WIDE_KEY))) {
        AggregationRunner runner = new AggregationRunner(types, keyIndexes, calls);
        List<List<Value>> expected =
            ReferenceAggregates.aggregateRows(
                AggregationRunner.listRows(batches), keyIndexes, calls);
        assertSameRows(runner.runSingle(batches), expected);
        assertSameRows(runner.runFinal(runner.runPartialStage(batches, 3)), expected);
      }
    }
  }

  @Test
  void omitsUnusedCodesAfterASpill() {
    DictionaryVector encoded = new DictionaryVector();
    encoded.resetRows(
        new Dictionary(new Int64Vector(new long[] {-1, -2, 5}), true), Batch.MAX_ROW_COUNT);
    List<Batch> batches =
        new ArrayList<>(List.of(new Batch(Batch.MAX_ROW_COUNT, new ColumnVector[] {encoded})));
    for (long start = 0; start < 400_000; start += Batch.MAX_ROW_COUNT) {
      batches.add(
          new Batch(
              Batch.MAX_ROW_COUNT,
              new ColumnVector[] {
                new Int64Vector(LongStream.range(start, start + Batch.MAX_ROW_COUNT).toArray())
              }));
    }
    List<AggregateCall> calls = List.of(AggregateCall.createPlain("count", DataType.BIGINT));
    AggregationRunner runner =
        new AggregationRunner(List.of(DataType.BIGINT), List.of(0), calls).limitMemory(6 << 20);

    assertSameRows(
        runner.runSingle(batches),
        ReferenceAggregates.aggregateRows(AggregationRunner.listRows(batches), List.of(0), calls));
    assertThat(runner.getSpilledBytes()).isPositive();
  }

  /** With two dictionaries, or too little memory for all bitmaps, some values remain lists. */
  @ParameterizedTest
  @CsvSource({"0, 1, 1024, true", "1, 1, 1024, true", "1, 2, 1024, false", "1, 1, 7, false"})
  void combinesTheBitmapsOfInstancesIntoCounts(
      int keyColumnCount, int dictionaryCount, long memoryMebibytes, boolean expectsCounts) {
    Random random = new Random(1);
    int instanceCount = 4;
    List<Dictionary> dictionaries =
        Stream.generate(() ->
                new Dictionary(
                    new Int64Vector(random.longs(0, 40_000).distinct().limit(30_000).toArray()),
                    true))
            .limit(dictionaryCount)
            .toList();
    List<Batch> batches = new ArrayList<>();
    for (int batch = 0; batch < 3 * instanceCount; batch++) {
      int firstKey = 5 * (batch % instanceCount);
      Int64Vector keys =
          new Int64Vector(random.longs(Batch.MAX_ROW_COUNT, firstKey, firstKey + 8).toArray());
      DictionaryVector values = new DictionaryVector();
      Arrays.setAll(
          values.resetRows(dictionaries.get(batch % dictionaryCount), Batch.MAX_ROW_COUNT),
          _ -> random.nextInt(30_000));
      batches.add(new Batch(Batch.MAX_ROW_COUNT, new ColumnVector[] {keys, values}));
    }
    List<Integer> keyIndexes = List.of(SMALL_KEY).subList(0, keyColumnCount);
    List<AggregateCall> calls =
        List.of(
            createCall("count", WIDE_KEY, true, false), createCall("sum", WIDE_KEY, false, false));
    AggregationRunner runner =
        new AggregationRunner(TYPES.subList(0, 2), keyIndexes, calls)
            .limitMemory(memoryMebibytes << 20);

    List<Batch> states = runner.runPartialStage(batches, instanceCount);

    assertThat(states).allMatch(batch -> batch.hasUniqueKeys() == expectsCounts);
    List<List<Value>> expected =
        ReferenceAggregates.aggregateRows(AggregationRunner.listRows(batches), keyIndexes, calls);
    assertSameRows(runner.runFinal(states), expected);
    assertSameRows(runner.runFinal(AggregationRunner.dropHints(states)), expected);
  }

  /** The first groups arrive as counts, and the lists of the others make the FINAL step spill. */
  @Test
  void keepsCountsOfDistinctValuesInASpill() {
    Random random = new Random(1);
    List<DataType> types = List.of(DataType.INTEGER, DataType.BIGINT);
    DictionaryVector values = new DictionaryVector();
    Dictionary dictionary = new Dictionary(new Int64Vector(random.longs(50).toArray()), true);
    Arrays.setAll(values.resetRows(dictionary, Batch.MAX_ROW_COUNT), _ -> random.nextInt(50));
    Int64Vector keys = new Int64Vector(random.longs(Batch.MAX_ROW_COUNT, -100, 0).toArray());
    List<Batch> batches =
        new ArrayList<>(List.of(new Batch(Batch.MAX_ROW_COUNT, new ColumnVector[] {keys, values})));
    for (int batch = 0; batch < 200; batch++) {
      ColumnVector[] columns = new ColumnVector[types.size()];
      Arrays.setAll(
          columns, _ -> new Int64Vector(random.longs(Batch.MAX_ROW_COUNT, 0, 5_000).toArray()));
      batches.add(new Batch(Batch.MAX_ROW_COUNT, columns));
    }
    List<AggregateCall> calls = List.of(createCall("count", WIDE_KEY, true, false));
    AggregationRunner runner = new AggregationRunner(types, List.of(0), calls);
    List<Batch> states = new ArrayList<>(runner.runPartialStage(batches.subList(0, 1), 1));
    assertThat(states).allMatch(Batch::hasUniqueKeys);
    states.addAll(runner.runStep(AggregateStep.PARTIAL, batches.subList(1, batches.size())));

    assertSameRows(
        runner.limitMemory(5 << 20).runFinal(states),
        ReferenceAggregates.aggregateRows(AggregationRunner.listRows(batches), List.of(0), calls));
    assertThat(runner.getSpilledBytes()).isPositive();
  }

  /** The table's keys fit in memory as codes, and far exceed it once it converts them to values. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spillsWhileItDecodesLongKeys(boolean hasTwoSteps) {
    Random random = new Random(1);
    List<DataType> types = List.of(DataType.TEXT, DataType.BIGINT);
    BytesVector keys = new BytesVector();
    IntStream.range(0, 300).forEach(key -> keys.appendText("k".repeat(3_000) + key));
    List<Batch> batches =
        createCodedBatches(
            List.of(
                new Dictionary(keys, true),
                new Dictionary(new Int64Vector(random.longs(3_000).toArray()), true)),
            30,
            random);
    List<AggregateCall> calls = List.of(AggregateCall.createPlain("count", DataType.BIGINT));
    AggregationRunner runner =
        new AggregationRunner(types, List.of(0, 1), calls).limitMemory(20 << 20);

    assertSameRows(
        hasTwoSteps ? runner.runInTwoSteps(batches, 1) : runner.runSingle(batches),
        ReferenceAggregates.aggregateRows(
            AggregationRunner.listRows(batches), List.of(0, 1), calls));
  }

  /** The driver divides the states, because their decoded keys exceed its limit for a batch. */
  @Test
  void countsDistinctValuesOfWideKeys() {
    Random random = new Random(1);
    List<DataType> types = List.of(DataType.TEXT, DataType.BIGINT);
    BytesVector keys = new BytesVector();
    IntStream.range(0, 800).forEach(key -> keys.appendText("k".repeat(3_200) + key));
    List<Dictionary> dictionaries =
        List.of(
            new Dictionary(keys, true),
            new Dictionary(new Int64Vector(random.longs(50).toArray()), true));
    List<Batch> batches = createCodedBatches(dictionaries, 20, random);
    List<AggregateCall> calls = List.of(createCall("count", WIDE_KEY, true, false));
    AggregationRunner runner = new AggregationRunner(types, List.of(0), calls);

    assertSameRows(
        runner.runFinal(runner.runPartialStage(batches, 2)),
        ReferenceAggregates.aggregateRows(AggregationRunner.listRows(batches), List.of(0), calls));
  }

  /** The many calls make the table of a single batch of unique keys large enough to spill. */
  @ParameterizedTest
  @ValueSource(longs = {22, 24, 26, 32})
  void spillsTheTableOfBypassedRows(long memoryMegabytes) {
    Random random = new Random(1);
    List<List<Value>> rows = createRows(24_000, 10_000_000, random);
    List<Batch> batches = RandomEncoder.encodeRows(TYPES, rows, random);
    List<Integer> keyIndexes = List.of(TEXT_KEY, WIDE_KEY);
    List<AggregateCall> calls =
        new ArrayList<>(
            Collections.nCopies(12, createCall("percentile_disc", INTEGER, false, false)));
    calls.add(createCall("count", INTEGER, true, false));
    AggregationRunner runner =
        new AggregationRunner(TYPES, keyIndexes, calls).limitMemory(memoryMegabytes << 20);
    List<List<Value>> expected = ReferenceAggregates.aggregateRows(rows, keyIndexes, calls);

    assertSameRows(runner.runSingle(batches), expected);
    assertSameRows(runner.runInTwoSteps(batches, 2), expected);
  }

  private static List<Batch> createCodedBatches(
      List<Dictionary> dictionaries, int batchCount, Random random) {
    int rowCount = 400;
    List<Batch> batches = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      ColumnVector[] columns = new ColumnVector[dictionaries.size()];
      for (int column = 0; column < columns.length; column++) {
        Dictionary dictionary = dictionaries.get(column);
        DictionaryVector encoded = new DictionaryVector();
        Arrays.setAll(
            encoded.resetRows(dictionary, rowCount),
            _ -> random.nextInt(dictionary.getEntryCount()));
        columns[column] = encoded;
      }
      batches.add(new Batch(rowCount, columns));
    }
    return batches;
  }

  private static List<List<Value>> createRows(int rowCount, int keyCount, Random random) {
    int runLength = new int[] {1, 1, 3, 40}[keyCount > 1 << 16 ? 0 : random.nextInt(4)];
    int exponentRange = new int[] {1, 30, 200}[random.nextInt(3)];
    int valueCount = keyCount > 1 << 16 ? keyCount : 1 << random.nextInt(1, 16);
    double nullShare = random.nextBoolean() ? 0 : 0.1;
    List<List<Value>> rows = new ArrayList<>();
    int key = 0;
    for (int row = 0; row < rowCount; row++) {
      key = random.nextInt(runLength) == 0 ? random.nextInt(keyCount) : key;
      Random values = new Random(VectorHasher.hashLong(random.nextInt(valueCount)));
      long[] extremes = {Long.MIN_VALUE, Long.MAX_VALUE, values.nextLong(), values.nextInt(100)};
      List<Value> columns =
          new ArrayList<>(
              List.of(
                  Value.fromLong(key % 300 - 100),
                  Value.fromLong(key == 1 ? VectorHasher.NULL_HASH : VectorHasher.hashLong(key)),
                  Value.fromText("k".repeat(key % 11) + (key / 2 == 0 ? "" : key / 2)),
                  new Value.Int128(key % 7, random.nextInt(1 + keyCount / 10)),
                  Value.fromLong(extremes[values.nextInt(extremes.length)]),
                  Value.fromUnscaled(
                      new BigInteger(1 + values.nextInt(98), values)
                          .subtract(BigInteger.TEN.pow(19)),
                      TYPES.get(DECIMAL)),
                  Value.fromDouble(
                      Math.scalb(values.nextGaussian(), values.nextInt(exponentRange))),
                  Value.fromText(
                      "prefix\0ü".substring(values.nextInt(9)) + values.nextInt(valueCount)),
                  Value.fromBoolean(random.nextBoolean())));
      columns.replaceAll(value -> random.nextDouble() < nullShare / 4 ? Values.NULL : value);
      rows.add(columns);
    }
    return rows;
  }

  private static AggregateCall createCall(Random random) {
    List<String> names =
        List.of(
            "count",
            "count",
            "sum",
            "avg",
            "min",
            "max",
            "bool_and",
            "bool_or",
            "bit_xor",
            "string_agg",
            "array_agg",
            "percentile_disc",
            "mode");
    String name = names.get(random.nextInt(names.size()));
    int column =
        switch (name) {
          case "sum", "avg" -> random.nextInt(INTEGER, TEXT);
          case "bool_and", "bool_or" -> FLAG;
          case "bit_xor" -> INTEGER;
          case "string_agg" -> TEXT;
          default -> random.nextInt(TYPES.size());
        };
    boolean filtered = random.nextInt(3) == 0;
    if (name.equals("count") && random.nextInt(3) == 0) {
      return new AggregateCall(
          name, List.of(), false, filtered ? getColumn(FLAG) : null, List.of(), DataType.BIGINT);
    }
    boolean distinct = !AggregateCatalog.isOrderedSet(name) && random.nextInt(3) == 0;
    return createCall(name, column, distinct, filtered);
  }

  private static AggregateCall createCall(
      String name, int columnIndex, boolean distinct, boolean filtered) {
    ColumnReference column = getColumn(columnIndex);
    boolean orderedSet = AggregateCatalog.isOrderedSet(name);
    List<Expression> arguments =
        switch (name) {
          case "mode" -> List.of();
          case "percentile_disc" ->
              List.of(new Expression.Constant(Value.fromDouble(0.7), DataType.DOUBLE));
          case "string_agg" ->
              List.of(column, new Expression.Constant(Value.fromText(", "), DataType.TEXT));
          default -> List.of(column);
        };
    AggregateSignature signature =
        AggregateCatalog.resolveSignature(
            name,
            arguments.stream().map(Expression::type).toList(),
            orderedSet ? List.of(column.type()) : List.of());
    return new AggregateCall(
        name,
        arguments,
        distinct,
        filtered ? getColumn(FLAG) : null,
        orderedSet ? List.of(SortKey.createAscending(column)) : List.of(),
        signature.resultType());
  }

  private static ColumnReference getColumn(int index) {
    return new ColumnReference(index, TYPES.get(index));
  }
}
