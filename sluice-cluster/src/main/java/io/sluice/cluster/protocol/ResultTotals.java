package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.execution.result.ResultChunk;

/** The totals of the first {@code chunkCount} chunks of a result. */
public record ResultTotals(long chunkCount, long rowCount, long checksum) {
  public static final ResultTotals EMPTY = new ResultTotals(0, 0, 0);

  public ResultTotals addChunk(ResultChunk chunk) {
    return new ResultTotals(
        chunkCount + 1, rowCount + chunk.rowCount(), checksum + chunk.checksum());
  }

  static ResultTotals decode(ByteBuf input) {
    return new ResultTotals(input.readLong(), input.readLong(), input.readLong());
  }

  void encode(ByteBuf output) {
    output.writeLong(chunkCount).writeLong(rowCount).writeLong(checksum);
  }
}
