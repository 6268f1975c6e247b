package io.sluice.execution.reuse;

import java.util.Collection;
import java.util.List;

/**
 * The computation of the state of {@code spans}, which the cache lacked when the task was planned.
 * Each of their rows is in exactly one of the three inputs.
 *
 * @param states cached states of {@code fragment}
 * @param lowerStates cached states of the {@linkplain Fragment#getLowestFragment lowest fragment}
 */
record StateTask(
    Fragment fragment,
    StateKey key,
    List<Span> spans,
    List<PartialState> states,
    List<PartialState> lowerStates,
    List<Span> scannedSpans) {
  /** Returns the cost of the input in rows, without the joins, which the query needs anyway. */
  long estimateInputCost() {
    return estimateInputCost(scannedSpans, states);
  }

  static long estimateInputCost(List<Span> scannedSpans, Collection<PartialState> states) {
    long cost = Span.countRows(scannedSpans);
    for (PartialState state : states) {
      cost += state.getSize().estimateMergeCost();
    }
    return cost;
  }

  long getSourceRowCount() {
    return Span.countRows(spans);
  }
}
