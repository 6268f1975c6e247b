package io.sluice.execution.window;

import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the frames of consecutive rows, or one contiguous part of frames with EXCLUDE. Neither end
 * of the frame ever moves backward.
 */
final class FrameFinder {
  private final FrameEdge startEdge;
  private final FrameEdge endEdge;
  private final @Nullable FrameEdge startLimit;
  private final @Nullable FrameEdge endLimit;
  private long start;
  private long end;

  private FrameFinder(
      WindowCall.Frame frame,
      List<SortKey> orderKeys,
      @Nullable FrameEdge startLimit,
      @Nullable FrameEdge endLimit,
      WindowBuffer buffer,
      QueryContext query) {
    this.startEdge = new FrameEdge(frame.unit(), frame.start(), false, orderKeys, buffer, query);
    this.endEdge = new FrameEdge(frame.unit(), frame.end(), true, orderKeys, buffer, query);
    this.startLimit = startLimit;
    this.endLimit = endLimit;
  }

  /** Creates a finder for each contiguous part of {@code frame}, in the order of their rows. */
  static List<FrameFinder> createParts(
      WindowCall.Frame frame, List<SortKey> orderKeys, WindowBuffer buffer, QueryContext query) {
    if (frame.exclusion() == WindowCall.Exclusion.NO_OTHERS) {
      return List.of(new FrameFinder(frame, orderKeys, null, null, buffer, query));
    }
    WindowCall.FrameUnit unit =
        frame.excludesPeers() ? WindowCall.FrameUnit.GROUPS : WindowCall.FrameUnit.ROWS;
    List<FrameFinder> parts = new ArrayList<>();
    parts.add(
        new FrameFinder(
            frame,
            orderKeys,
            null,
            FrameEdge.createCurrent(unit, false, buffer, query),
            buffer,
            query));
    if (frame.exclusion() == WindowCall.Exclusion.TIES) {
      parts.add(
          new FrameFinder(
              frame,
              orderKeys,
              FrameEdge.createCurrent(WindowCall.FrameUnit.ROWS, false, buffer, query),
              FrameEdge.createCurrent(WindowCall.FrameUnit.ROWS, true, buffer, query),
              buffer,
              query));
    }
    parts.add(
        new FrameFinder(
            frame,
            orderKeys,
            FrameEdge.createCurrent(unit, true, buffer, query),
            null,
            buffer,
            query));
    return parts;
  }

  /** Calls {@link #findFrame} for all {@code parts}; false means: suspend. */
  static boolean findParts(List<FrameFinder> parts, WindowBlock block, int offset) {
    for (int index = 0; index < parts.size(); index++) {
      if (!parts.get(index).findFrame(block, offset)) {
        return false;
      }
    }
    return true;
  }

  /** Finds the frame of row {@code offset} of {@code block}; false means: suspend. */
  boolean findFrame(WindowBlock block, int offset) {
    long newStart = startEdge.findEdge(block, offset);
    long newEnd =
        newStart == FrameEdge.SUSPENDED ? FrameEdge.SUSPENDED : endEdge.findEdge(block, offset);
    if (newEnd == FrameEdge.SUSPENDED) {
      return false;
    }
    newEnd = Math.max(newStart, newEnd);
    long partStart = startLimit == null ? newStart : startLimit.findEdge(block, offset);
    long partEnd = endLimit == null ? newEnd : endLimit.findEdge(block, offset);
    if (partStart == FrameEdge.SUSPENDED || partEnd == FrameEdge.SUSPENDED) {
      return false;
    }
    start = Math.min(Math.max(partStart, newStart), newEnd);
    end = Math.min(Math.max(partEnd, newStart), newEnd);
    return true;
  }

  /**
   * After {@link #findFrame} without EXCLUDE, returns the row up to which {@link #getStarts} and
   * {@link #getEnds} have the following frames of the block. An end may precede its start.
   */
  long getKnownEndRow() {
    return Math.min(startEdge.getKnownEndRow(), endEdge.getKnownEndRow());
  }

  long[] getStarts() {
    return startEdge.getEdges();
  }

  long[] getEnds() {
    return endEdge.getEdges();
  }

  /** Returns whether every frame begins at its partition's start. */
  boolean keepsStart() {
    return startEdge.isPartitionStart();
  }

  boolean spansPartition() {
    return keepsStart() && endEdge.isPartitionEnd();
  }

  /** Returns a positive upper bound of the rows in a frame. */
  long getMaxRowCount() {
    return Math.max(1, startEdge.getMaxDistanceTo(endEdge));
  }

  long getStart() {
    return start;
  }

  /** Returns the row after the frame's last one, which is its start if it is empty. */
  long getEnd() {
    return end;
  }

  /** Returns the first row that finding further frames may read. */
  long getFirstNeededRow() {
    return Stream.of(startEdge, endEdge, startLimit, endLimit)
        .filter(Objects::nonNull)
        .mapToLong(FrameEdge::getFirstNeededRow)
        .min()
        .orElseThrow();
  }
}
