package io.sluice.execution.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.RandomRows;
import io.sluice.execution.SimulatedStage;
import io.sluice.execution.operator.FastPath;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each row is a key and the state of a sum: its value count, lowest word and carry. */
class CandidateSearchTest {
  private static final List<DataType> TYPES =
      List.of(DataType.TEXT, DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);
  private static final List<DataType> WORD_TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final int ROW_COUNT = 12_000;

  enum Amounts {
    SKEWED,
    EQUAL,
    ZERO,
    SOME_EMPTY,
    ONE_NEGATIVE,
    ONE_CARRY,
    OVERFLOWING
  }

  @ParameterizedTest
  @EnumSource
  void keepsAllStatesOfTheTopGroups(Amounts amounts) {
    long discardCount = FastPath.DISCARDED_PARTIAL_STATES.getUseCount();
    long unboundedCount = FastPath.UNBOUNDED_CANDIDATES.getUseCount();
    for (int seed = 0; seed < 6; seed++) {
      SplittableRandom random = new SplittableRandom(seed * 100L + amounts.ordinal());
      List<List<Value>> states = createStates(amounts, random);
      int limit = 1 + random.nextInt(40);
      boolean nullsFirst = seed % 2 == 0;
      PlanNode plan = createPlan(limit, nullsFirst);
      List<Batch> batches = RandomRows.createBatches(TYPES, states, random);

      List<List<Value>> words = runPlan(plan, batches, List.of(), seed);
      List<List<Value>> keptStates =
          runPlan(plan, batches, words, seed).stream()
              .filter(row -> row.size() == TYPES.size())
              .toList();

      assertThat(listTopGroups(keptStates, limit, nullsFirst))
          .as("seed=%d", seed)
          .isEqualTo(listTopGroups(states, limit, nullsFirst));
      if (amounts == Amounts.SKEWED) {
        assertThat(keptStates).hasSizeLessThan(ROW_COUNT / 4);
      }
    }
    switch (amounts) {
      case SKEWED, SOME_EMPTY ->
          assertThat(FastPath.DISCARDED_PARTIAL_STATES.getUseCount()).isGreaterThan(discardCount);
      case ONE_NEGATIVE, ONE_CARRY, OVERFLOWING ->
          assertThat(FastPath.UNBOUNDED_CANDIDATES.getUseCount()).isGreaterThan(unboundedCount);
      case EQUAL, ZERO -> {}
    }
  }

  /** Returns the words of each instance, and the states that {@code words} select. */
  private static List<List<Value>> runPlan(
      PlanNode plan, List<Batch> states, List<List<Value>> words, int seed) {
    boolean spills = seed < 2;
    SimulatedStage stage =
        new SimulatedStage(seed, spills ? 4 << 20 : 1 << 30)
            .setInput(0, states)
            .setInput(1, RandomRows.createFlatBatches(WORD_TYPES, words));
    List<List<Value>> rows = stage.runPlan(plan, 1 + seed);
    assertThat(stage.getSpilledBytes() > 0).isEqualTo(spills);
    return rows;
  }

  private static PlanNode createPlan(int limit, boolean nullsFirst) {
    PlanNode.CandidateSearch search =
        new PlanNode.CandidateSearch(
            new PlanNode.ExchangeSource(0, TYPES),
            0,
            1,
            List.of(1, 2, 3),
            nullsFirst,
            Expressions.createBigint(limit / 3),
            Expressions.createBigint(limit - limit / 3));
    return new PlanNode.Union(
        List.of(
            search,
            new PlanNode.CandidateFilter(
                new PlanNode.SpoolRead(0, List.of(0, 1, 2, 3, 4), search.getSpoolTypes()),
                new PlanNode.ExchangeSource(1, WORD_TYPES))));
  }

  private static List<List<Value>> createStates(Amounts amounts, SplittableRandom random) {
    List<List<Value>> states = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      int rank = random.nextInt(ROW_COUNT / 3);
      boolean isEmpty = amounts == Amounts.SOME_EMPTY && rank % 500 == 7;
      long word =
          switch (amounts) {
            case EQUAL -> 1;
            case ZERO -> 0;
            case OVERFLOWING -> rank % 400 == 0 ? Long.MAX_VALUE - row : rank;
            default -> isEmpty ? 0 : random.nextLong(1 + 100_000 / (1 + rank));
          };
      states.add(createState(rank, isEmpty ? 0 : 1, word, 0));
    }
    if (amounts == Amounts.ONE_NEGATIVE) {
      states.add(createState(0, 1, -10_000_000, 0));
    } else if (amounts == Amounts.ONE_CARRY) {
      states.add(createState(ROW_COUNT, 1, 0, 1));
    }
    return states;
  }

  private static List<Value> createState(int rank, long valueCount, long word, long carry) {
    return List.of(
        rank == 2 ? Values.NULL : Value.fromText("key " + rank),
        Value.fromLong(valueCount),
        Value.fromLong(word),
        Value.fromLong(carry));
  }

  private record Group(String key, long valueCount, BigInteger sum) {}

  private static List<Group> listTopGroups(
      List<List<Value>> states, int limit, boolean nullsFirst) {
    Map<String, Group> groups = new HashMap<>();
    for (List<Value> state : states) {
      String key = state.getFirst().toString();
      BigInteger carry = BigInteger.valueOf(state.get(3).toLong()).shiftLeft(Long.SIZE);
      groups.merge(
          key,
          new Group(
              key, state.get(1).toLong(), carry.add(BigInteger.valueOf(state.get(2).toLong()))),
          (left, right) ->
              new Group(key, left.valueCount + right.valueCount, left.sum.add(right.sum)));
    }
    return groups.values().stream()
        .sorted(
            Comparator.comparing((Group group) -> (group.valueCount == 0) != nullsFirst)
                .thenComparing(Group::sum, Comparator.reverseOrder())
                .thenComparing(Group::key))
        .limit(limit)
        .toList();
  }
}
