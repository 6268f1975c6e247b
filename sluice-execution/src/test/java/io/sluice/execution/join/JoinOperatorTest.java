package io.sluice.execution.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.RandomRows;
import io.sluice.execution.SimulatedStage;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.execution.spill.PartitionedSpiller;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import io.sluice.plan.TableScope;
import io.sluice.runtime.memory.MemoryPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each side has its keys, then a number for the condition, and then a string. */
final class JoinOperatorTest {
  private static final List<DataType> KEY_TYPES =
      List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.UUID);
  private static final long AMPLE_MEMORY_BYTES = 1L << 28;
  private static final long SCARCE_MEMORY_BYTES = 5 << 20;

  enum Condition {
    NONE,
    LESS,
    BAND,
    /** The numbers or the strings are equal. */
    EITHER_EQUAL,
    /** Comparing both gives NULL, as for NOT IN. */
    UNKNOWN
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void matchesReferenceOnRandomInputs(JoinType type) {
    for (int seed = 0; seed < 120; seed++) {
      SplittableRandom random = new SplittableRandom(1000L * seed + type.ordinal());
      int keyCount = random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(2);
      int maxRowCount = keyCount > 0 && seed % 20 == 0 ? 12_000 : seed % 3 == 0 ? 4 : 150;
      List<DataType> keyTypes =
          IntStream.range(0, keyCount)
              .mapToObj(_ -> KEY_TYPES.get(random.nextInt(KEY_TYPES.size())))
              .toList();
      int distinctCount = maxRowCount > 1000 || random.nextBoolean() ? maxRowCount : 6;
      List<List<Value>> domains =
          keyTypes.stream()
              .map(keyType ->
                  maxRowCount > 1000
                      ? createSequence(keyType, distinctCount, random)
                      : RandomRows.createValues(keyType, distinctCount, random))
              .toList();
      double nullShare = random.nextBoolean() ? 0 : 2.0 / distinctCount;
      IntFunction<List<Value>> keys =
          _ -> {
            int index = random.nextInt(distinctCount);
            return domains.stream()
                .map(domain -> random.nextDouble() < nullShare ? Values.NULL : domain.get(index))
                .toList();
          };
      Scenario scenario =
          new Scenario(
              type,
              keyTypes,
              Condition.values()[random.nextInt(Condition.values().length)],
              random);
      scenario.left = createRows(random.nextInt(maxRowCount), keys, 8, random);
      scenario.right = createRows(random.nextInt(maxRowCount), keys, 8, random);
      if (random.nextBoolean()) {
        Map<List<Value>, List<Value>> rowsByKey = new HashMap<>();
        scenario.right =
            scenario.right.stream()
                .filter(row -> rowsByKey.put(row.subList(0, keyCount), row) == null)
                .toList();
      }
      scenario.checkResult(AMPLE_MEMORY_BYTES);
    }
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void spillsDiverseKeys(JoinType type) {
    SplittableRandom random = new SplittableRandom(type.ordinal());
    Scenario scenario =
        new Scenario(
            type, List.of(DataType.BIGINT), Condition.values()[type.ordinal() % 2], random);
    scenario.instanceCount = type.tracksRightMatches() ? 3 : scenario.instanceCount;
    scenario.left =
        createRows(20_000, _ -> List.of(Value.fromLong(random.nextInt(60_000))), 8, random);
    scenario.right = createRows(40_000, row -> List.of(Value.fromLong(row)), 60, random);
    assertThat(scenario.checkResult(SCARCE_MEMORY_BYTES + (2 << 20)).getSpilledBytes())
        .isPositive();
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void spillsOneKeyThatExceedsMemory(JoinType type) {
    SplittableRandom random = new SplittableRandom(type.ordinal());
    Scenario scenario =
        new Scenario(
            type, List.of(DataType.BIGINT), Condition.values()[type.ordinal() / 2 % 2], random);
    scenario.instanceCount = 1;
    scenario.left = createRows(60, row -> List.of(Value.fromLong(row / 2)), 8, random);
    scenario.right = createRows(50_000, _ -> List.of(Value.fromLong(7)), 60, random);
    assertThat(scenario.checkResult(SCARCE_MEMORY_BYTES).getSpilledBytes()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void evictsATableThatIsBeingProbed(JoinType type) {
    SplittableRandom random = new SplittableRandom(type.ordinal());
    Scenario scenario = new Scenario(type, List.of(DataType.BIGINT), Condition.LESS, random);
    scenario.instanceCount = type.ordinal() % 3 + 1;
    scenario.left =
        createRows(
            30_000, _ -> List.of(Value.fromLong(7919L * random.nextInt(200_000))), 8, random);
    scenario.right = createRows(150_000, row -> List.of(Value.fromLong(7919L * row)), 60, random);
    scenario.batchCountUntilPressure = 5;
    assertThat(scenario.checkResult(AMPLE_MEMORY_BYTES).getSpilledBytes()).isPositive();
  }

  /** A nested loop would test 40 billion pairs. */
  @ParameterizedTest
  @EnumSource(names = {"EITHER_EQUAL", "UNKNOWN"})
  void joinsAlternativesWithoutNestedLoop(Condition condition) {
    Scenario scenario = new Scenario(JoinType.SEMI, List.of(), condition, new SplittableRandom(1));
    int rowCount = 200_000;
    scenario.left =
        IntStream.range(0, rowCount)
            .mapToObj(row ->
                List.of(
                    Value.fromLong(2L * row), row % 4 == 0 ? Values.NULL : Value.fromText("left")))
            .toList();
    scenario.right =
        IntStream.range(0, rowCount)
            .mapToObj(row -> List.of(Value.fromLong(row), Value.fromText("right")))
            .toList();
    assertThat(
            scenario
                .createStage(AMPLE_MEMORY_BYTES)
                .runPlan(scenario.createPlan(), scenario.instanceCount)
                .size())
        .isEqualTo(condition == Condition.UNKNOWN ? rowCount / 8 : rowCount / 2);
  }

  @Test
  void inlinesNarrowColumnsOfDimension() {
    for (int seed = 0; seed < 24; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Scenario scenario =
          new Scenario(JoinType.INNER, List.of(DataType.BIGINT), Condition.NONE, random);
      int distinctCount = seed % 3 == 0 ? 5999 : 6000;
      int nullRow = seed % 4 == 1 ? 7 : -1;
      long stride = 1L + seed / 2 % 2;
      scenario.outputIndexes = List.of(0, 5);
      scenario.left =
          createRows(5000, _ -> List.of(Value.fromLong(random.nextInt(-9, 13_000))), 8, random);
      scenario.right =
          createRows(
              6000,
              row ->
                  List.of(
                      row == nullRow
                          ? Values.NULL
                          : Value.fromLong(stride * (row % distinctCount))),
              8,
              random);
      scenario.checkResult(AMPLE_MEMORY_BYTES);
    }
  }

  @Test
  void partitionsRecursively() {
    SplittableRandom random = new SplittableRandom(1);
    Scenario scenario =
        new Scenario(JoinType.FULL, List.of(DataType.BIGINT), Condition.NONE, random);
    // Keys of only two partitions, each of which is many times the memory.
    long[] keys =
        IntStream.range(0, 2_000_000)
            .asLongStream()
            .filter(key ->
                PartitionedSpiller.computePartition(
                        VectorHasher.combineHashes(0, VectorHasher.hashLong(key)), 0, 16)
                    < 2)
            .limit(200_000)
            .toArray();
    scenario.left =
        createRows(5000, row -> List.of(Value.fromLong(keys[40 * row] + row % 2)), 8, random);
    scenario.right = createRows(keys.length, row -> List.of(Value.fromLong(keys[row])), 60, random);
    // A row has 64 bytes for its string, and at most 8 for its packed integers.
    long rightBytes = 72L * keys.length;
    assertThat(scenario.checkResult(SCARCE_MEMORY_BYTES).getSpilledBytes())
        .isGreaterThan(2 * rightBytes);
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void separatesKeysWithEqualHashes(JoinType type) {
    SplittableRandom random = new SplittableRandom(type.ordinal());
    // The second column cancels the first one in the combined hash.
    Function<Long, List<Value>> createKey =
        first -> {
          long secondHash = -VectorHasher.combineHashes(VectorHasher.hashLong(first), 0);
          return List.of(Value.fromLong(first), Value.fromLong(invertHash(secondHash)));
        };
    Scenario scenario =
        new Scenario(type, List.of(DataType.BIGINT, DataType.BIGINT), Condition.NONE, random);
    scenario.left = createRows(100, _ -> createKey.apply(random.nextLong(30)), 8, random);
    scenario.right = createRows(20, row -> createKey.apply((long) row), 8, random);
    scenario.checkResult(AMPLE_MEMORY_BYTES);
  }

  @Test
  void releasesEverythingWhenCancelled() {
    SplittableRandom random = new SplittableRandom(1);
    Scenario scenario =
        new Scenario(JoinType.LEFT, List.of(DataType.BIGINT), Condition.NONE, random);
    scenario.instanceCount = 3;
    scenario.left = createRows(5000, row -> List.of(Value.fromLong(row)), 8, random);
    scenario.right = createRows(40_000, row -> List.of(Value.fromLong(row)), 60, random);
    for (int exponent = 10; exponent < 30; exponent += 2) {
      long memoryBytes = exponent % 4 == 0 ? AMPLE_MEMORY_BYTES : SCARCE_MEMORY_BYTES + (2 << 20);
      scenario
          .createStage(memoryBytes)
          .cancelAfter(1L << exponent)
          .runPlan(scenario.createPlan(), 3);
    }
  }

  private static long invertHash(long hash) {
    long mixed = (hash ^ (hash >>> 32)) * invertOdd(0xBF58476D1CE4E5B9L);
    mixed = (mixed ^ (mixed >>> 29) ^ (mixed >>> 58)) * invertOdd(0x9E3779B97F4A7C15L);
    long value = mixed ^ (mixed >>> 32);
    assertThat(VectorHasher.hashLong(value)).isEqualTo(hash);
    return value;
  }

  /** Returns the inverse modulo 2^64, by Newton's iteration. */
  private static long invertOdd(long factor) {
    long inverse = factor;
    for (int iteration = 0; iteration < 5; iteration++) {
      inverse *= 2 - factor * inverse;
    }
    return inverse;
  }

  private static List<Value> createSequence(DataType type, int count, SplittableRandom random) {
    long stride = 1L << random.nextInt(50);
    return IntStream.range(0, count)
        .mapToObj(index ->
            switch (type.getLayout()) {
              case INT64 -> Value.fromLong(index * stride);
              case INT128 -> (Value) new Value.Int128(index % 7, index * stride);
              case BYTES -> Value.fromText("key " + index);
            })
        .toList();
  }

  private static List<List<Value>> createRows(
      int rowCount, IntFunction<List<Value>> keys, int stringLength, SplittableRandom random) {
    int stringCount = stringLength > 8 || random.nextBoolean() ? Integer.MAX_VALUE : 5;
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      List<Value> row = new ArrayList<>(keys.apply(index));
      row.add(random.nextInt(10) == 0 ? Values.NULL : Value.fromLong(random.nextInt(100)));
      row.add(
          random.nextInt(30) == 0
              ? Values.NULL
              : Value.fromText("x".repeat(stringLength) + random.nextInt(stringCount)));
      rows.add(row);
    }
    return rows;
  }

  private static final class Scenario {
    final JoinType type;
    final int keyCount;
    final List<DataType> types;
    final Condition condition;
    final SplittableRandom random;
    final boolean nullsMatch;
    final TableScope sharedScope;
    int instanceCount;
    int batchCountUntilPressure;
    List<Integer> outputIndexes;
    List<List<Value>> left;
    List<List<Value>> right;

    Scenario(JoinType type, List<DataType> keyTypes, Condition condition, SplittableRandom random) {
      this.type = type;
      this.keyCount = keyTypes.size();
      this.types = new ArrayList<>(keyTypes);
      this.condition = condition;
      this.random = random;
      this.nullsMatch = random.nextInt(3) == 0;
      this.instanceCount = random.nextBoolean() ? 1 : 3;
      this.sharedScope =
          type.tracksRightMatches() || random.nextBoolean()
              ? TableScope.STAGE
              : TableScope.BROADCAST;
      types.addAll(List.of(DataType.BIGINT, DataType.TEXT));
    }

    SimulatedStage checkResult(long memoryBytes) {
      PlanNode.Join plan = createPlan();
      SimulatedStage stage = createStage(memoryBytes);
      List<List<Value>> expected = ReferenceJoin.joinRows(plan, left, right, this::testCondition);
      if (expected == null) {
        assertThatThrownBy(() -> stage.runPlan(plan, instanceCount))
            .hasMessageContaining("more than one row");
      } else {
        assertThat(countRows(stage.runPlan(plan, instanceCount)).equals(countRows(expected)))
            .as("plan=%s, left_row_count=%d, right_row_count=%d", plan, left.size(), right.size())
            .isTrue();
      }
      return stage;
    }

    SimulatedStage createStage(long memoryBytes) {
      // Codes would make the right rows too small to spill.
      boolean spills =
          memoryBytes < AMPLE_MEMORY_BYTES
              || (batchCountUntilPressure > 0 && type.tracksRightMatches());
      List<List<Batch>> inputs =
          spills
              ? List.of(
                  RandomRows.createBatches(types, left, random),
                  RandomRows.createFlatBatches(types, right))
              : RandomRows.createSharingBatches(types, List.of(left, right), random);
      return new SimulatedStage(random.nextLong(), memoryBytes)
          .setInput(0, inputs.getFirst())
          .setInput(1, inputs.getLast())
          .setInputTransform((context, batch) -> {
            applyPressure(context);
            return applyRuntimeFilter(context, batch);
          });
    }

    /** A competing reservation that cannot be granted makes the pool request spills. */
    private void applyPressure(OperatorContext context) {
      if (--batchCountUntilPressure == 0) {
        MemoryPool pool = context.getQuery().getMemory().getPool();
        pool.createQueryMemory().createAccount().tryReserve(pool.getCapacityBytes());
      }
    }

    PlanNode.Join createPlan() {
      int width = types.size();
      int outputEnd =
          type == JoinType.MARK ? width + 1 : type.outputsRightColumns() ? 2 * width : width;
      return new PlanNode.Join(
          type,
          new PlanNode.ExchangeSource(0, types),
          new PlanNode.ExchangeSource(1, types),
          IntStream.range(0, keyCount).mapToObj(key -> new JoinKey(key, key, nullsMatch)).toList(),
          createCondition(),
          outputIndexes != null
              ? outputIndexes
              : IntStream.range(type.outputsLeftColumns() ? 0 : width, outputEnd).boxed().toList(),
          instanceCount == 1 ? TableScope.INSTANCE : sharedScope,
          keyCount == 0 || type.keepsUnmatchedLeftRows()
              ? List.of()
              : List.of(new RuntimeFilter(0, 0)));
    }

    private Expression createCondition() {
      Expression leftNumber = new ColumnReference(keyCount, DataType.BIGINT);
      Expression rightNumber = new ColumnReference(types.size() + keyCount, DataType.BIGINT);
      Expression less = Expressions.createPredicate("<", leftNumber, rightNumber);
      Expression lowered =
          Expressions.createCall("-", DataType.BIGINT, rightNumber, Expressions.createBigint(5));
      Expression equalNumbers = Expressions.createPredicate("=", leftNumber, rightNumber);
      Expression equalStrings =
          Expressions.createPredicate(
              "=",
              new ColumnReference(types.size() + keyCount + 1, DataType.TEXT),
              new ColumnReference(keyCount + 1, DataType.TEXT));
      return switch (condition) {
        case EITHER_EQUAL -> Expressions.combineDisjuncts(List.of(equalNumbers, equalStrings));
        case UNKNOWN ->
            Expressions.createPredicate(
                "is_null", Expressions.combineConjuncts(List.of(equalNumbers, equalStrings)));
        case NONE -> null;
        case LESS -> less;
        case BAND ->
            Expressions.combineConjuncts(
                List.of(Expressions.createPredicate(">=", leftNumber, lowered), less));
      };
    }

    private boolean testCondition(List<Value> leftRow, List<Value> rightRow) {
      Value leftNumber = leftRow.get(keyCount);
      Value rightNumber = rightRow.get(keyCount);
      if (condition == Condition.EITHER_EQUAL || condition == Condition.UNKNOWN) {
        int equalCount = 0;
        int unknownCount = 0;
        for (int column = keyCount; column < types.size(); column++) {
          if (leftRow.get(column).isNull() || rightRow.get(column).isNull()) {
            unknownCount++;
          } else if (leftRow.get(column).equals(rightRow.get(column))) {
            equalCount++;
          }
        }
        return condition == Condition.UNKNOWN
            ? unknownCount > 0 && equalCount + unknownCount == 2
            : equalCount > 0;
      }
      if (condition == Condition.NONE || leftNumber.isNull() || rightNumber.isNull()) {
        return condition == Condition.NONE;
      }
      long difference = rightNumber.toLong() - leftNumber.toLong();
      return difference > 0 && (condition == Condition.LESS || difference <= 5);
    }

    /** Drops every row that a scan may drop. */
    private Batch applyRuntimeFilter(OperatorContext context, Batch batch) {
      ScanFilter filter = context.getScanFilter(0);
      if (filter == null) {
        return batch;
      }
      int[] rows = new int[batch.getRowCount()];
      BatchBuilder builder = new BatchBuilder(types);
      for (int index = 0, count = filter.selectRows(batch.getColumn(0), rows.length, rows);
          index < count;
          index++) {
        boolean accepted =
            switch (batch.getColumn(0).getValue(rows[index])) {
              case Value.Null _ -> filter.acceptsNulls();
              case Value.Int64(long key) ->
                  key >= filter.getLowerBound() && key <= filter.getUpperBound();
              default -> true;
            };
        builder.appendRows(batch, rows, index, accepted ? 1 : 0);
      }
      if (random.nextBoolean()) {
        return batch;
      }
      return builder.getRowCount() == 0 ? null : builder.viewBatch();
    }

    private static Map<List<Value>, Long> countRows(List<List<Value>> rows) {
      return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }
  }
}
