package io.sluice.execution.window;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.sort.SortOrder;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.expression.ConstantContext;
import io.sluice.plan.Expression;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall.BoundKind;
import io.sluice.plan.WindowCall.FrameBound;
import io.sluice.plan.WindowCall.FrameUnit;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one end of the frames of consecutive rows: the first row of the frame, or the row after its
 * last. The result never decreases and lies within the partition or at its end.
 */
final class FrameEdge {
  static final long SUSPENDED = -1;

  /** An offset beyond any row count that can be added to a row number without overflow. */
  static final long MAX_OFFSET = 1L << 61;

  private final FrameUnit unit;
  private final BoundKind kind;
  private final boolean isEnd;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;

  /** The rows or peer groups from the current one to the edge. */
  private final long distance;

  private final @Nullable SortKey rangeKey;
  private final int rangeBoundIndex;
  private final UsedPaths usedPaths = new UsedPaths();
  private long position;

  /** By offset in their block, the edges of the last rows before {@link #knownEndRow}. */
  private long[] edges = {};

  private long knownEndRow;

  FrameEdge(
      FrameUnit unit,
      FrameBound bound,
      boolean isEnd,
      List<SortKey> orderKeys,
      WindowBuffer buffer,
      QueryContext query) {
    this.unit = unit;
    this.kind = bound.kind();
    this.isEnd = isEnd;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
    Expression offset = bound.offset();
    long count = 0;
    if (unit == FrameUnit.RANGE && offset instanceof Expression.ColumnReference column) {
      rangeKey = orderKeys.getFirst();
      rangeBoundIndex = column.index();
    } else {
      rangeKey = null;
      rangeBoundIndex = -1;
      count = offset == null ? 0 : evaluateOffset(offset, query);
    }
    distance = (kind == BoundKind.PRECEDING ? -count : count) + (isEnd ? 1 : 0);
  }

  /** Creates an edge of the current row or, for {@code unit} GROUPS, of its peer group. */
  static FrameEdge createCurrent(
      FrameUnit unit, boolean isEnd, WindowBuffer buffer, QueryContext query) {
    return new FrameEdge(
        unit, new FrameBound(BoundKind.CURRENT_ROW, null), isEnd, List.of(), buffer, query);
  }

  /** Creates the end edge of the peer group or the partition. */
  static FrameEdge createEnd(BoundKind kind, WindowBuffer buffer, QueryContext query) {
    return new FrameEdge(
        FrameUnit.GROUPS, new FrameBound(kind, null), true, List.of(), buffer, query);
  }

  boolean isPartitionStart() {
    return kind == BoundKind.UNBOUNDED_PRECEDING;
  }

  boolean isPartitionEnd() {
    return kind == BoundKind.UNBOUNDED_FOLLOWING;
  }

  long getMaxDistanceTo(FrameEdge end) {
    return unit == FrameUnit.ROWS
            && !isPartitionStart()
            && end.kind != BoundKind.UNBOUNDED_FOLLOWING
        ? end.distance - distance
        : Long.MAX_VALUE;
  }

  /** Returns the first row that finding further edges may read. */
  long getFirstNeededRow() {
    return kind == BoundKind.UNBOUNDED_PRECEDING ? Long.MAX_VALUE : position;
  }

  long getKnownEndRow() {
    return knownEndRow;
  }

  long[] getEdges() {
    return edges;
  }

  /** Returns the edge for row {@code offset} of {@code block}, or {@link #SUSPENDED}. */
  long findEdge(WindowBlock block, int offset) {
    return block.startRow + offset < knownEndRow ? edges[offset] : findEdges(block, offset);
  }

  /** Finds the edge of one row, and of the next ones that need no other block. */
  private long findEdges(WindowBlock block, int offset) {
    if (edges.length < block.getRowCount()) {
      edges = new long[block.getRowCount()];
    }
    if (kind == BoundKind.UNBOUNDED_PRECEDING
        || (unit == FrameUnit.ROWS && kind != BoundKind.UNBOUNDED_FOLLOWING && distance <= 1)) {
      long[] partitionStarts = block.getPositions(Position.PARTITION_START);
      long origin = block.startRow + (isPartitionStart() ? -MAX_OFFSET : distance);
      for (int index = offset, count = block.getRowCount(); index < count; index++) {
        edges[index] = Math.max(partitionStarts[index], origin + index);
      }
      knownEndRow = block.endRow;
    } else if (!tryFindGroupEnds(block, offset)) {
      edges[offset] = searchEdge(block, offset);
      if (edges[offset] == SUSPENDED) {
        return SUSPENDED;
      }
      knownEndRow = block.startRow + searchNextEdges(block, offset + 1);
    }
    position = edges[block.getOffset(knownEndRow) - 1];
    return edges[offset];
  }

  /**
   * Finds the ends of partitions or peer groups in one backward pass, up to the last one of the
   * block, which may continue in the next. Returns false for other edges, and for that group.
   */
  private boolean tryFindGroupEnds(WindowBlock block, int offset) {
    if (!isPartitionEnd() && (unit == FrameUnit.ROWS || rangeKey != null || distance != 1)) {
      return false;
    }
    long[] starts =
        block.getPositions(isPartitionEnd() ? Position.PARTITION_START : Position.PEER_START);
    long end = starts[block.getRowCount() - 1];
    if (end <= block.startRow + offset) {
      return false;
    }
    usedPaths.recordUse(FastPath.WINDOW_GROUP_ENDS);
    knownEndRow = end;
    for (int index = block.getOffset(end) - 1; index >= offset; index--) {
      long nextStart = starts[index + 1];
      end += (nextStart - end) & ((starts[index] - nextStart) >> 63);
      edges[index] = end;
    }
    return true;
  }

  /**
   * Continues a search in the block where it ended, and returns the first offset without an edge.
   */
  private int searchNextEdges(WindowBlock block, int offset) {
    if (rangeKey == null && buffer.isBeyondEnd(position)) {
      Arrays.fill(edges, offset, block.getRowCount(), position);
      return block.getRowCount();
    }
    WindowBlock candidates = cursor.findCurrentBlock(position);
    if (candidates == null) {
      return offset;
    }
    if (rangeKey == null) {
      Position key = unit == FrameUnit.ROWS ? Position.ROW : Position.PEER_GROUP;
      return mergeEdges(
          block, offset, block.getPositions(key), candidates, candidates.getPositions(key));
    }
    int keyIndex = rangeKey.column().index();

    long[] bounds = block.findIntegers(rangeBoundIndex);
    long[] candidateKeys = candidates.findIntegers(keyIndex);

    return bounds == null || candidateKeys == null || rangeKey.column().type().isFloatingPoint()
        ? offset
        : mergeEdges(block, offset, bounds, candidates, candidateKeys);
  }

  private int mergeEdges(
      WindowBlock block, int firstOffset, long[] bounds, WindowBlock candidates, long[] keys) {
    long[] partitions = block.getPositions(Position.PARTITION_START);
    long[] candidatePartitions = candidates.getPositions(Position.PARTITION_START);
    long mask = rangeKey != null && rangeKey.descending() ? -1 : 0;
    long addend =
        kind == BoundKind.UNBOUNDED_FOLLOWING ? MAX_OFFSET : rangeKey == null ? distance : 0;

    boolean passesEqualKeys = rangeKey != null && isEnd;
    int candidateCount = candidates.getRowCount();
    int candidate = candidates.getOffset(position);
    int offset = firstOffset;
    for (int count = block.getRowCount(); offset < count; offset++) {
      long partition = partitions[offset];
      long bound = (bounds[offset] ^ mask) + addend;

      candidate = Math.clamp(partition - candidates.startRow, candidate, candidateCount);
      while (candidate < candidateCount
          && candidatePartitions[candidate] == partition
          && (passesEqualKeys
              ? (keys[candidate] ^ mask) <= bound
              : (keys[candidate] ^ mask) < bound)) {
        candidate++;
      }
      if (candidate == candidateCount) {
        break;
      }
      edges[offset] = candidates.startRow + candidate;
    }
    return offset;
  }

  private long searchEdge(WindowBlock block, int offset) {
    long partitionStart = block.getPosition(Position.PARTITION_START, offset);
    position = Math.max(position, partitionStart);

    while (!buffer.isBeyondEnd(position)) {
      WindowBlock candidates = cursor.moveTo(position);
      if (candidates == null) {
        return SUSPENDED;
      }
      int first = candidates.getOffset(position);
      int candidate = first;
      while (candidate < candidates.getRowCount()
          && candidates.getPosition(Position.PARTITION_START, candidate) == partitionStart
          && !isAtOrAfterEdge(candidates, candidate, block, offset)) {
        candidate++;
      }
      position += candidate - first;
      boolean hasTime = buffer.chargeCost(candidate - first);
      if (position < candidates.endRow) {
        break;
      }
      if (!hasTime) {
        return SUSPENDED;
      }
    }

    return position;
  }

  private boolean isAtOrAfterEdge(
      WindowBlock candidates, int candidate, WindowBlock block, int offset) {
    if (kind == BoundKind.UNBOUNDED_FOLLOWING) {
      return false;
    }
    if (unit == FrameUnit.ROWS) {
      return candidates.startRow + candidate >= block.startRow + offset + distance;
    }
    if (rangeKey != null) {
      return compareWithBound(rangeKey, candidates, candidate, block, offset) >= (isEnd ? 1 : 0);
    }
    return candidates.getPosition(Position.PEER_GROUP, candidate)
        >= block.getPosition(Position.PEER_GROUP, offset) + distance;
  }

  /** Compares, in the window's order, the candidate's key with the bound of the current row. */
  private int compareWithBound(
      SortKey key, WindowBlock candidates, int candidate, WindowBlock block, int offset) {
    ColumnVector keys = candidates.getBatch().getColumn(key.column().index());
    ColumnVector bounds = block.getBatch().getColumn(rangeBoundIndex);
    if (bounds.isNull(offset) && !block.getBatch().getColumn(key.column().index()).isNull(offset)) {
      // The bound lies beyond all values, and only NULL keys lie beyond the bound.
      boolean isAfterBound =
          keys.isNull(candidate) ? !key.nullsFirst() : kind == BoundKind.PRECEDING;
      return isAfterBound ? 1 : -1;
    }
    if (keys.getLayout() == bounds.getLayout() || keys.isNull(candidate) || bounds.isNull(offset)) {
      return SortOrder.compareValues(key, keys, candidate, bounds, offset);
    }
    int order =
        ValueOrder.compareInt128(
            key.column().type(),
            getHighWord(keys, candidate),
            getLowWord(keys, candidate),
            getHighWord(bounds, offset),
            getLowWord(bounds, offset));
    return key.descending() ? -order : order;
  }

  private long evaluateOffset(Expression offset, QueryContext query) {
    Value value = ConstantContext.evaluate(offset, query);
    if (value.isNull()) {
      throw new QueryException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "frame " + getEdgeName() + " offset must not be null");
    }
    if (value.toLong() < 0) {
      throw new QueryException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          "frame %s offset must not be negative: offset=%d"
              .formatted(getEdgeName(), value.toLong()));
    }
    return Math.min(value.toLong(), MAX_OFFSET);
  }

  private String getEdgeName() {
    return isEnd ? "ending" : "starting";
  }

  private static long getHighWord(ColumnVector decimals, int row) {
    return decimals instanceof Int128Vector wide
        ? wide.getHighWords()[row]
        : getLowWord(decimals, row) >> 63;
  }

  private static long getLowWord(ColumnVector decimals, int row) {
    return decimals instanceof Int128Vector wide
        ? wide.getLowWords()[row]
        : ((Int64Vector) decimals).getLong(row);
  }
}
