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
import io.sluice.plan.Ranking;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each row is a key and the state of a sum: its value count, lowest word and carry. */
class CandidateSearchTest {
  private static final List<DataType> TYPES =
      List.of(DataType.TEXT, DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);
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
      List<List<Value>> keptStates =
          filterStates(
              states,
              createRanking(Ranking.Kind.TOTAL, List.of(1, 2, 3), limit, nullsFirst),
              random,
              seed);

      assertThat(listTopGroups(keptStates, limit, nullsFirst))
          .as("seed=%d", seed)
          .isEqualTo(listTopGroups(states, limit, nullsFirst));
      if (amounts == Amounts.OVERFLOWING) {
        assertThat(keptStates)
            .containsAll(
                states.stream().filter(state -> state.get(2).toLong() > 1L << 62).toList());
      }
      if (amounts == Amounts.SKEWED) {
        assertThat(keptStates).hasSizeLessThan(ROW_COUNT / 4);
      }
    }
    switch (amounts) {
      // A total that overflows saturates, so the other buckets keep their bounds.
      case SKEWED, SOME_EMPTY, OVERFLOWING ->
          assertThat(FastPath.DISCARDED_PARTIAL_STATES.getUseCount()).isGreaterThan(discardCount);
      case ONE_NEGATIVE, ONE_CARRY ->
          assertThat(FastPath.UNBOUNDED_CANDIDATES.getUseCount()).isGreaterThan(unboundedCount);
      case EQUAL, ZERO -> {}
    }
  }

  /** The lowest word is the state of an extremum here, and is NULL where the sum has no values. */
  @ParameterizedTest
  @EnumSource(names = {"GREATEST", "LEAST"})
  void keepsAllStatesOfTheGroupsWithExtremeValues(Ranking.Kind kind) {
    for (int seed = 0; seed < 8; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int valueCount = seed == 7 ? 3 : 1_000_000;
      List<List<Value>> states = new ArrayList<>();
      for (int row = 0; row < ROW_COUNT; row++) {
        List<Value> state =
            new ArrayList<>(
                createState(
                    random.nextInt(ROW_COUNT / 3), 1, random.nextInt(valueCount) - 1_000, 0));
        if (row % 400 == 0) {
          state.set(
              2,
              List.of(
                      Values.NULL,
                      Values.NULL,
                      Value.fromLong(Long.MIN_VALUE),
                      Value.fromLong(Long.MAX_VALUE))
                  .get(row / 400 % (seed < 4 ? 2 : 4)));
        }
        states.add(state);
      }
      int limit = 1 + random.nextInt(40);
      Ranking ranking = createRanking(kind, List.of(2), limit, seed % 2 == 0);

      List<List<Value>> keptStates = filterStates(states, ranking, random, seed);

      assertThat(listExtremeGroups(keptStates, ranking, limit))
          .as("seed=%d", seed)
          .isEqualTo(listExtremeGroups(states, ranking, limit));
      if (valueCount > 3) {
        assertThat(keptStates).hasSizeLessThan(ROW_COUNT / 4);
      }
    }
  }

  private static Ranking createRanking(
      Ranking.Kind kind, List<Integer> stateIndexes, int limit, boolean nullsFirst) {
    return new Ranking(
        kind,
        stateIndexes,
        nullsFirst,
        Expressions.createBigint(limit / 3),
        Expressions.createBigint(limit - limit / 3));
  }

  /** Runs the search in several partitions, then the selection, and then the filter. */
  private static List<List<Value>> filterStates(
      List<List<Value>> states, Ranking ranking, SplittableRandom random, int seed) {
    List<Batch> batches = RandomRows.createBatches(TYPES, states, random);
    PlanNode.CandidateSearch search =
        new PlanNode.CandidateSearch(new PlanNode.ExchangeSource(0, TYPES), 0, 1, ranking);
    PlanNode.CandidateSelection selection =
        new PlanNode.CandidateSelection(
            new PlanNode.ExchangeSource(0, search.getOutputTypes()), ranking);
    PlanNode plan =
        new PlanNode.Union(
            List.of(
                search,
                new PlanNode.CandidateFilter(
                    new PlanNode.SpoolRead(0, List.of(0, 1, 2, 3, 4), search.getSpoolTypes()),
                    new PlanNode.ExchangeSource(1, selection.getOutputTypes()),
                    search.getBucketBits())));
    List<List<Value>> summaries = runPlan(plan, batches, List.of(), seed);
    List<List<Value>> buckets =
        new SimulatedStage(seed, 1 << 30)
            .setInput(0, RandomRows.createBatches(search.getOutputTypes(), summaries, random))
            .runPlan(selection, 1);
    return runPlan(
            plan, batches, RandomRows.createFlatBatches(selection.getOutputTypes(), buckets), seed)
        .stream()
        .filter(row -> row.size() == TYPES.size())
        .toList();
  }

  /** Returns the summary of each instance, and the states that {@code buckets} select. */
  private static List<List<Value>> runPlan(
      PlanNode plan, List<Batch> states, List<Batch> buckets, int seed) {
    boolean spills = seed < 2;
    SimulatedStage stage =
        new SimulatedStage(seed, spills ? 4 << 20 : 1 << 30)
            .setInput(0, states)
            .setInput(1, buckets);
    List<List<Value>> rows = stage.runPlan(plan, 1 + seed);
    assertThat(stage.getSpilledBytes() > 0).isEqualTo(spills);
    return rows;
  }

  /** Returns the first groups, each as its states. */
  private static List<Set<List<Value>>> listExtremeGroups(
      List<List<Value>> states, Ranking ranking, int limit) {
    Comparator<Long> order =
        ranking.kind() == Ranking.Kind.LEAST
            ? Comparator.naturalOrder()
            : Comparator.reverseOrder();
    Function<Set<List<Value>>, Long> getExtremum =
        group ->
            group.stream()
                .filter(state -> !state.get(2).isNull())
                .map(state -> state.get(2).toLong())
                .min(order)
                .orElse(null);
    return states.stream()
        .collect(
            Collectors.groupingBy(
                state -> state.getFirst().toString(), TreeMap::new, Collectors.toSet()))
        .values()
        .stream()
        .sorted(
            Comparator.comparing(
                getExtremum,
                ranking.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order)))
        .limit(limit)
        .toList();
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
