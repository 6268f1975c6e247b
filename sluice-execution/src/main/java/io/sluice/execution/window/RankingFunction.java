package io.sluice.execution.window;

import io.sluice.columnar.Int64Vector;
import io.sluice.execution.window.WindowBlock.Position;

/** {@code row_number}, {@code rank} and {@code dense_rank}, which need only the current row. */
final class RankingFunction implements WindowFunction {
  private final Position position;

  /** Creates the function that returns {@code position}, counted from 1 within the partition. */
  RankingFunction(Position position) {
    this.position = position;
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    long[] values = ((Int64Vector) target.getValues()).resetRows(block.getRowCount());
    for (int offset = 0; offset < block.getRowCount(); offset++) {
      long origin =
          position == Position.PEER_GROUP ? 0 : block.getPosition(Position.PARTITION_START, offset);
      values[offset] = block.getPosition(position, offset) - origin + 1;
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return block.endRow;
  }
}
