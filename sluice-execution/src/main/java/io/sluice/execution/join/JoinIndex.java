package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.state.StateArena;

/** Leads from a left row to a chain of right rows that includes all its matches. */
sealed interface JoinIndex permits KeyIndex, AlternativeIndex, RangeIndex {
  /** The lookups of one instance. */
  interface Finder {
    /**
     * Does one step of the evaluation that {@link #findFirstRows} needs for {@code left}, and
     * returns whether it is complete.
     */
    default boolean tryEvaluateOperands(Batch left) {
      return true;
    }

    /**
     * Writes the first row of each left row's chain, or {@link WordIndex#NO_ROW} if it is empty.
     * Unless {@link #hasKeyCollisions}, all rows of that chain have the left row's keys.
     */
    void findFirstRows(Batch left, int[] firstRows);

    /** Returns true only if no chain of the last batch has more than one row. */
    default boolean hasOnlyFirstRows() {
      return false;
    }

    /** Returns the row before which the chain of {@code leftRow} in the last batch ends. */
    default int getEndRow(int leftRow) {
      return WordIndex.NO_ROW;
    }
  }

  Finder createFinder(QueryContext query, StateArena arena);

  /** Returns a right column that the join reads, by the row numbers of this index. */
  ReadableColumn getColumn(int rightIndex);

  /** Creates the cursor over the chains that {@code finder} finds. */
  PairCursor createCursor(Finder finder, StateArena arena);

  /** Returns whether no chain has more than one row. */
  boolean isUnique();

  /** Returns whether some chain has rows with different keys. */
  boolean hasKeyCollisions();
}
