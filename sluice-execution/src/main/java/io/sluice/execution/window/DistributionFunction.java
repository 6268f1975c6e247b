package io.sluice.execution.window;

import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.plan.WindowCall;
import io.sluice.plan.WindowCall.BoundKind;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import org.jspecify.annotations.Nullable;

/** {@code percent_rank}, {@code cume_dist} and {@code ntile}, which need the partition's size. */
final class DistributionFunction implements WindowFunction {
  private final FrameEdge partitionEnd;

  /** Only for {@code cume_dist}. */
  private final @Nullable FrameEdge peerEnd;

  /** Only for {@code ntile}. */
  private final @Nullable Argument bucketArgument;

  /** The first argument of {@code ntile} in the partition that is not NULL; 0 before that row. */
  private long bucketCount;

  private long bucket;

  /** The index in the partition of the first row after {@link #bucket}. */
  private long bucketEnd;

  DistributionFunction(WindowCall call, WindowBuffer buffer, QueryContext query) {
    partitionEnd = FrameEdge.createEnd(BoundKind.UNBOUNDED_FOLLOWING, buffer, query);
    peerEnd =
        call.name().equals("cume_dist")
            ? FrameEdge.createEnd(BoundKind.CURRENT_ROW, buffer, query)
            : null;
    bucketArgument =
        call.arguments().isEmpty()
            ? null
            : new Argument(call.arguments().getFirst(), buffer, query);
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    Int64Vector results = (Int64Vector) target.getValues();
    while (target.needsResult(block)) {
      int offset = target.getEndOffset();
      if (partitionEnd.findEdge(block, offset) == FrameEdge.SUSPENDED
          || (peerEnd != null && peerEnd.findEdge(block, offset) == FrameEdge.SUSPENDED)) {
        return false;
      }
      int endOffset =
          block.getOffset(
              Math.min(
                  partitionEnd.getKnownEndRow(),
                  peerEnd == null ? block.endRow : peerEnd.getKnownEndRow()));
      appendKnownResults(block, offset, endOffset, results);
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return block.endRow;
  }

  private void appendKnownResults(
      WindowBlock block, int startOffset, int endOffset, Int64Vector results) {
    int bias = results.extendRows(endOffset - startOffset) - startOffset;
    long[] values = results.getValues();
    long[] starts = block.getPositions(Position.PARTITION_START);
    long[] ends = partitionEnd.getEdges();
    if (bucketArgument == null) {
      long[] peerEdges =
          peerEnd == null ? block.getPositions(Position.PEER_START) : peerEnd.getEdges();
      int excludedCount = peerEnd == null ? 1 : 0;
      for (int offset = startOffset; offset < endOffset; offset++) {
        long rowCount = Math.max(1, ends[offset] - starts[offset] - excludedCount);
        values[bias + offset] =
            Double.doubleToRawLongBits((double) (peerEdges[offset] - starts[offset]) / rowCount);
      }
      return;
    }
    for (int offset = startOffset; offset < endOffset; offset++) {
      long index = block.startRow + offset - starts[offset];
      if (index == 0 || bucketCount == 0) {
        bucketCount = readBucketCount(bucketArgument, block, offset);
        bucket = 0;
        bucketEnd = index;
      }
      if (bucketCount == 0) {
        results.setNull(bias + offset);
      } else {
        values[bias + offset] = advanceBucket(index, ends[offset] - starts[offset]);
      }
    }
  }

  private static long readBucketCount(Argument argument, WindowBlock block, int offset) {
    if (argument.isNull(block, offset)) {
      return 0;
    }
    long count = argument.getLong(block, offset);
    if (count <= 0) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
          "argument of ntile must be greater than zero: bucket_count=" + count);
    }
    return count;
  }

  /** The first {@code rowCount % bucketCount} buckets have one more row than the others. */
  private long advanceBucket(long index, long rowCount) {
    if (index == bucketEnd) {
      bucketEnd += rowCount / bucketCount + (bucket++ < rowCount % bucketCount ? 1 : 0);
    }
    return bucket;
  }
}
