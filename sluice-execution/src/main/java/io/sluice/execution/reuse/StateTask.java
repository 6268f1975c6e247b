package io.sluice.execution.reuse;

import java.util.List;

/** Rows that were taken out of a scan, with the way to their state. */
sealed interface StateTask {
  record Cached(PartialState state) implements StateTask {}

  /** A state that the cache lacked when the task was planned. */
  sealed interface Missing extends StateTask {
    StateKey key();

    long getSourceRowCount();
  }

  /** A state to compute from the rows of {@code span}. */
  record FromRows(StateKey key, Span span) implements Missing {
    @Override
    public long getSourceRowCount() {
      return span.getRowCount();
    }
  }

  /** A state to compute by merging cached {@code parts}. */
  record FromStates(StateKey key, List<PartialState> parts) implements Missing {
    @Override
    public long getSourceRowCount() {
      return parts.stream().mapToLong(PartialState::getSourceRowCount).sum();
    }
  }
}
