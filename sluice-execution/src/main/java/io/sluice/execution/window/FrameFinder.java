package io.sluice.execution.window;

import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import java.util.List;

/** Finds the frames of consecutive rows. Neither end of the frame ever moves backward. */
final class FrameFinder {
  private final FrameEdge startEdge;
  private final FrameEdge endEdge;
  private long start;
  private long end;

  FrameFinder(
      WindowCall.Frame frame, List<SortKey> orderKeys, WindowBuffer buffer, QueryContext query) {
    startEdge = new FrameEdge(frame.unit(), frame.start(), false, orderKeys, buffer, query);
    endEdge = new FrameEdge(frame.unit(), frame.end(), true, orderKeys, buffer, query);
  }

  /** Finds the frame of row {@code offset} of {@code block}; false means: suspend. */
  boolean findFrame(WindowBlock block, int offset) {
    long newStart = startEdge.findEdge(block, offset);
    long newEnd =
        newStart == FrameEdge.SUSPENDED ? FrameEdge.SUSPENDED : endEdge.findEdge(block, offset);
    if (newEnd == FrameEdge.SUSPENDED) {
      return false;
    }
    start = newStart;
    end = Math.max(newStart, newEnd);
    return true;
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
    return Math.min(startEdge.getFirstNeededRow(), endEdge.getFirstNeededRow());
  }
}
