package io.sluice.execution.reuse;

import java.util.List;
import java.util.stream.Stream;

/**
 * The computation of the state of {@code spans}, which the cache lacked when the task was planned.
 * Each of their rows is in exactly one of the three inputs.
 *
 * @param states cached states of the same fragment
 * @param lowerStates cached states of the {@linkplain Fragment#getLowestFragment lowest fragment}
 */
record StateTask(
    StateKey key,
    List<Span> spans,
    List<PartialState> states,
    List<PartialState> lowerStates,
    List<Span> scannedSpans) {
  long getSourceRowCount() {
    return Span.countRows(spans);
  }

  Stream<PartialState> streamInputStates() {
    return Stream.concat(states.stream(), lowerStates.stream());
  }
}
