package io.sluice.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.RandomRows;
import io.sluice.execution.SimulatedStage;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RankFilterOperatorTest {
  private static final List<DataType> TYPES =
      List.of(DataType.TEXT, DataType.BIGINT, DataType.BIGINT);
  private static final int ROW_COUNT = 20_000;

  /** The last two cases exceed the greatest limit and the greatest state. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 100",
    "1, 100, 2000",
    "20, 1, 1000",
    "20, 5, 2000",
    "3, 2000, 20000",
    "9000, 1000, 20000"
  })
  void keepsEveryRowWithinTheRank(int partitionCount, int limit, int maxRowCount) {
    SplittableRandom random = new SplittableRandom(partitionCount + limit);
    List<List<Value>> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id ->
                List.of(
                    Value.fromText("partition " + random.nextInt(partitionCount)),
                    random.nextInt(50) == 0 ? Values.NULL : Value.fromLong(random.nextInt(3000)),
                    Value.fromLong(id)))
            .toList();
    PlanNode plan =
        new PlanNode.RankFilter(
            new PlanNode.ExchangeSource(0, TYPES),
            partitionCount == 1 ? List.of() : List.of(0),
            new SortKey(new ColumnReference(1, DataType.BIGINT), true, false),
            Expressions.createBigint(limit));
    List<List<Value>> kept =
        new SimulatedStage(1, 1L << 30)
            .setInput(0, RandomRows.createBatches(TYPES, rows, random))
            .runPlan(plan, 1);
    assertThat(kept.size()).isLessThanOrEqualTo(maxRowCount);
    assertThat(listRowsWithinRank(kept, limit).equals(listRowsWithinRank(rows, limit))).isTrue();
  }

  private static List<List<Value>> listRowsWithinRank(List<List<Value>> rows, int limit) {
    var keysByPartition =
        rows.stream()
            .sorted(Comparator.comparingLong(row -> -getKey(row)))
            .collect(
                Collectors.groupingBy(
                    List::getFirst,
                    Collectors.mapping(RankFilterOperatorTest::getKey, Collectors.toList())));
    return rows.stream()
        .filter(row -> {
          List<Long> keys = keysByPartition.get(row.getFirst());
          return getKey(row) >= keys.get(Math.min(limit, keys.size()) - 1);
        })
        .toList();
  }

  private static long getKey(List<Value> row) {
    return row.get(1).isNull() ? -1 : row.get(1).toLong();
  }
}
