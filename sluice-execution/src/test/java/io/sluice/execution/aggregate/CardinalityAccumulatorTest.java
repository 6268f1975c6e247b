package io.sluice.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.aggregate.accumulator.CardinalityAccumulator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryPool;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class CardinalityAccumulatorTest {
  private final MemoryPool pool = new MemoryPool(1L << 26);
  private final CardinalityAccumulator accumulator =
      new CardinalityAccumulator(
          DataType.BIGINT,
          new StateArena(pool.createQueryMemory().createAccount(), pool.getPagePool()));

  @Test
  void countsRepeatedValuesOnceInEachGroup() {
    addValues(0, 1, 2, 2, 3);
    addValues(1, 2, 3, 3);
    addValues(0, 1, 3, 4);

    assertThat(getCount(0)).isEqualTo(4);
    assertThat(getCount(1)).isEqualTo(2);
  }

  @Test
  void countsValuesAgainAfterClearingGroups() {
    addValues(0, 1, 2, 3);
    accumulator.clearGroups(1);
    addValues(0, 2, 3);

    assertThat(getCount(0)).isEqualTo(2);
  }

  private void addValues(int group, long... values) {
    Int64Vector column = new Int64Vector();
    Arrays.stream(values).forEach(column::appendLong);
    GroupAssignment groups = new GroupAssignment();
    groups.setSingleGroup(group, values.length);
    accumulator.ensureGroupCount(group + 1);
    accumulator.addRows(new ColumnVector[] {column}, groups);
  }

  private long getCount(int group) {
    Int64Vector counts = new Int64Vector();
    accumulator.appendResults(group, 1, counts);
    return counts.getLong(0);
  }
}
