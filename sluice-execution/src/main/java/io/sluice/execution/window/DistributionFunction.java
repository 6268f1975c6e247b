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

  /** The argument of {@code ntile} in the partition's first row, or 0 if that is NULL. */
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
        call.arguments().isEmpty() ? null : new Argument(call.arguments().getFirst(), query);
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    Int64Vector values = (Int64Vector) target.getValues();
    for (int offset = target.getEndOffset(); offset < block.getRowCount(); offset++) {
      long end = partitionEnd.findEdge(block, offset);
      if (end == FrameEdge.SUSPENDED) {
        return false;
      }
      long start = block.getPosition(Position.PARTITION_START, offset);
      if (bucketArgument != null) {
        long index = block.startRow + offset - start;
        if (index == 0) {
          bucketCount = readBucketCount(bucketArgument, block, offset);
        }
        appendBucket(index, end - start, values);
      } else if (peerEnd != null) {
        long peersEnd = peerEnd.findEdge(block, offset);
        if (peersEnd == FrameEdge.SUSPENDED) {
          return false;
        }
        values.appendDouble((double) (peersEnd - start) / (end - start));
      } else {
        long precedingCount = block.getPosition(Position.PEER_START, offset) - start;
        values.appendDouble((double) precedingCount / Math.max(1, end - start - 1));
      }
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return block.endRow;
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
  private void appendBucket(long index, long rowCount, Int64Vector results) {
    if (bucketCount == 0) {
      results.appendNull();
      return;
    }
    if (index == 0) {
      bucket = 0;
      bucketEnd = 0;
    }
    if (index == bucketEnd) {
      bucketEnd += rowCount / bucketCount + (bucket++ < rowCount % bucketCount ? 1 : 0);
    }
    results.appendLong(bucket);
  }
}
