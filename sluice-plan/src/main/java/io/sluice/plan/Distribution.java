package io.sluice.plan;

import io.sluice.columnar.Layout;
import java.util.List;
import java.util.Map;

/** Where the rows of a stage go. */
public sealed interface Distribution {
  /** Returns whether rows go only to the partitions of their own worker. */
  default boolean isLocal() {
    return false;
  }

  /**
   * Each row goes to the consumer partition that the hash of its key columns selects. Without keys,
   * whole batches go to any partition.
   */
  record Hash(List<Integer> keyIndexes, Scope scope) implements Distribution {
    /** Between which workers rows move. */
    public enum Scope {
      /** Rows stay on their worker. */
      LOCAL,
      /** The rows of each key come from one worker, and go to any. */
      FROM_SHARDS,
      GLOBAL
    }

    @Override
    public boolean isLocal() {
      return scope == Scope.LOCAL;
    }
  }

  /**
   * For the output of a PARTIAL aggregation, whose first {@code keyCount} columns are its keys.
   * Each value of a DISTINCT list goes, with its keys, to the partition that the value's hash
   * selects. The other states of a row go to any one partition.
   *
   * @param lists the layout of the values in each column that holds lists
   */
  record DistinctValues(int keyCount, Map<Integer, Layout> lists, boolean isLocal)
      implements Distribution {}

  /** Each row goes once to every node of the consumer stage, where any instance may take it. */
  record Broadcast() implements Distribution {}

  /** All rows go to the consumer's only partition, in any order. */
  record Gather() implements Distribution {}

  /** Each partition emits one sorted run, and the consumer's only partition merges the runs. */
  record Merge(List<SortKey> keys) implements Distribution {}

  /** The rows of the final stage's only partition go to the client, in order. */
  record Result() implements Distribution {}
}
