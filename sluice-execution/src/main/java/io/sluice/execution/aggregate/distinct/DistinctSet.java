package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.ColumnVector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;

/**
 * Passes each pair of a group and a value to a sink once, at the latest in {@link #finishInput}. A
 * method that returns false has done a bounded amount of work, and the caller repeats that call.
 */
public sealed interface DistinctSet permits HashedDistinctSet, CodedDistinctSet, ListDistinctSet {
  /** Receives one or more rows that are new to their groups. */
  interface Sink {
    void addValues(ColumnVector[] values, GroupAssignment groups);
  }

  /** Receives the number of a group's new non-NULL values, if the calls need no more. */
  interface CountSink {
    void addCount(int group, long valueCount);
  }

  boolean addRows(ColumnVector[] columns, GroupAssignment groups);

  boolean finishInput();

  /**
   * Continues one iteration that returns every pair at least once, whether or not the sink has it.
   * No other call may follow its start. Writes up to {@code maxCount} pairs and returns their
   * number, which is 0 at the end.
   */
  int readNextPairs(int[] groupIds, ColumnVector[] values, int maxCount);

  /** Returns the size of the largest structure, which must stay below the range of ids. */
  int getEntryCount();

  /** Returns a bound on the bytes that {@link #readNextPairs} copies for one value. */
  long getMaxValueBytes();
}
