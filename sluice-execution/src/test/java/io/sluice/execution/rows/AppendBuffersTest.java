package io.sluice.execution.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.RandomRows;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AppendBuffersTest {
  /** Every copy waits until all other appends have grown the columns. */
  @Test
  void keepsRowsWhoseCopiesFinishLate() {
    MemoryPool pool = new MemoryPool(1 << 30);
    StateArena arena = new StateArena(pool.createQueryMemory().createAccount(), pool.getPagePool());
    List<DataType> types = List.of(DataType.BIGINT, DataType.UUID, DataType.TEXT);
    RowStore store = new RowStore(types, arena);
    List<AppendBuffers> appends = new ArrayList<>();
    for (int rowCount = 1; rowCount < Batch.MAX_ROW_COUNT; rowCount += 1 + rowCount / 8) {
      BatchBuilder builder = new BatchBuilder(types);
      for (int row = 0; row < rowCount; row++) {
        builder.appendValues(createRow(store.getRowCount() + row));
      }
      AppendBuffers buffers = new AppendBuffers(types.size(), arena);
      store.appendBatch(buffers.prepareBatch(builder.viewBatch()), buffers);
      appends.add(buffers);
    }
    appends.forEach(AppendBuffers::finishCopies);

    Batch output = store.createOutputBatch();
    for (int row = 0; row < store.getRowCount(); row++) {
      store.gatherRows(new int[] {row}, 1, output);
      assertThat(RandomRows.listRows(output)).containsExactly(createRow(row));
    }
  }

  private static List<Value> createRow(int row) {
    return List.of(
        Value.fromLong(row),
        new Value.Int128(-row, row),
        Value.fromText(String.valueOf(row).repeat(row % 1000 == 0 ? 9000 : row % 7)));
  }
}
