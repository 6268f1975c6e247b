package io.sluice.sql.stage;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.sql.optimizer.Plans;
import java.util.Collection;
import java.util.List;

/**
 * How the rows of a fragment are spread over instances.
 *
 * @param parallel false if one instance has all rows
 * @param shardKeys columns whose shard is known to select each row's worker
 * @param hashKeys lists of columns whose hash is known to select each row's partition. If there are
 *     shard keys, each list includes one, and selects among the partitions of the row's worker
 */
record Partitioning(
    boolean parallel, List<ColumnReference> shardKeys, List<List<ColumnReference>> hashKeys) {
  static final Partitioning SINGLE = new Partitioning(false, List.of(), List.of());
  static final Partitioning ARBITRARY = createSharded(List.of());

  static Partitioning createSharded(List<ColumnReference> shardKeys) {
    return new Partitioning(true, shardKeys, List.of());
  }

  Partitioning withHashKeys(List<ColumnReference> keys) {
    return new Partitioning(true, shardKeys, keys.isEmpty() ? List.of() : List.of(keys));
  }

  /** Returns the partitioning of rows for which both this and {@code other} hold. */
  Partitioning combineWith(Partitioning other) {
    return new Partitioning(
        parallel,
        Plans.concatenateLists(shardKeys, other.shardKeys),
        Plans.concatenateLists(hashKeys, other.hashKeys));
  }

  /** Returns those of {@link #hashKeys} that select among the partitions of all workers. */
  List<List<ColumnReference>> getGlobalHashKeys() {
    return shardKeys.isEmpty() ? hashKeys : List.of();
  }

  /** Returns whether rows that agree on {@code columns} are in one partition. */
  boolean colocates(Collection<ColumnReference> columns) {
    return !parallel || hashKeys.stream().anyMatch(columns::containsAll);
  }

  /** Returns whether rows that agree on {@code values} are in one shard, and so on one worker. */
  boolean hasShardKeyAmong(Collection<? extends Expression> values) {
    return shardKeys.stream().anyMatch(values::contains);
  }
}
