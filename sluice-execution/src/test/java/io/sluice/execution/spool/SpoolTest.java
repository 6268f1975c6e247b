package io.sluice.execution.spool;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.RandomRows;
import io.sluice.execution.SimulatedStage;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@link SimulatedStage} also checks that each run releases all memory and spill space. */
class SpoolTest {
  private static final int ROW_COUNT = 50_000;
  private static final List<DataType> STORED_TYPES = List.of(DataType.TEXT, DataType.BIGINT);
  private static final List<DataType> READ_TYPES = List.of(DataType.BIGINT);
  private static final PlanNode READER = new PlanNode.SpoolRead(0, List.of(1), READ_TYPES);
  private static final PlanNode WRITER =
      new PlanNode.SpoolWrite(new PlanNode.ExchangeSource(0, STORED_TYPES), 0, 2, READ_TYPES);

  @ParameterizedTest
  @CsvSource({
    "1, 1073741824, false",
    "3, 1073741824, false",
    "1, 16777216, true",
    "3, 16777216, true"
  })
  void returnsEveryRowToEachReader(int instanceCount, long memoryBytes, boolean spills) {
    SimulatedStage stage = createStage(instanceCount, memoryBytes);
    List<List<Value>> rows =
        stage.runPlan(new PlanNode.Union(List.of(WRITER, READER, READER)), instanceCount);
    assertThat(rows.stream().mapToInt(row -> (int) row.getFirst().toLong()).sorted().toArray())
        .isEqualTo(IntStream.range(0, 2 * ROW_COUNT).map(index -> index / 2).toArray());
    assertThat(stage.getSpilledBytes() > 0).isEqualTo(spills);
  }

  /** The values take 100 kB, and the objects of their batches more than the spool's 512 kB. */
  @Test
  void spillsBatchesOfOneRow() {
    List<Batch> batches =
        IntStream.range(0, 2000)
            .mapToObj(index -> List.of(List.of(Value.fromText("row"), Value.fromLong(index))))
            .flatMap(rows -> RandomRows.createFlatBatches(STORED_TYPES, rows).stream())
            .toList();
    SimulatedStage stage = new SimulatedStage(1, 16 << 20).setInput(0, batches);
    assertThat(stage.runPlan(new PlanNode.Union(List.of(WRITER, READER, READER)), 1)).hasSize(4000);
    assertThat(stage.getSpilledBytes()).isPositive();
  }

  @Test
  void releasesRowsThatReadersSkip() {
    PlanNode plan =
        new PlanNode.Limit(
            new PlanNode.Union(List.of(WRITER, READER, READER)), null, Expressions.createBigint(1));
    assertThat(createStage(1, 16 << 20).runPlan(plan, 1)).hasSize(1);
  }

  @Test
  void releasesRowsAfterCancellationAtAnyTime() {
    for (long nanos = 1; nanos < 1_000_000_000; nanos *= 4) {
      try {
        createStage(nanos, 16 << 20)
            .cancelAfter(nanos)
            .runPlan(new PlanNode.Union(List.of(WRITER, READER, READER)), 3);
      } catch (QueryException e) {
        assertThat(e.getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
      }
    }
  }

  private static SimulatedStage createStage(long seed, long memoryBytes) {
    List<List<Value>> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> List.of(Value.fromText("row " + index), Value.fromLong(index)))
            .toList();
    return new SimulatedStage(seed, memoryBytes)
        .setInput(0, RandomRows.createFlatBatches(STORED_TYPES, rows));
  }
}
