package io.sluice.sql.stage;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.plan.Distribution;
import io.sluice.plan.Distribution.Hash.Scope;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Ranking;
import io.sluice.plan.SortKey;
import io.sluice.plan.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The finished stages of a plan. Each method ends a stage and returns the start of its consumer.
 */
final class StageList {
  private final List<Stage> stages = new ArrayList<>();
  private final Topology.ShardUse shardUse;

  StageList(Topology.ShardUse shardUse) {
    this.shardUse = shardUse;
  }

  /** Returns whether the rows of {@code input} that agree on {@code keys} are in one partition. */
  boolean colocates(Fragment input, List<ColumnReference> keys) {
    return input.partitioning().colocates(keys)
        || (shardUse == Topology.ShardUse.SERIAL && input.partitioning().hasShardKeyAmong(keys));
  }

  /** Brings rows that agree on {@code keys} to one partition; without keys, all rows. */
  Fragment colocateRows(Fragment input, List<ColumnReference> keys) {
    if (colocates(input, keys)) {
      return input;
    }
    if (shardUse == Topology.ShardUse.ALL && input.partitioning().hasShardKeyAmong(keys)) {
      return addExchange(
          input,
          new Distribution.Hash(input.getIndexes(keys), Scope.LOCAL),
          input.partitioning().withHashKeys(keys));
    }
    return keys.isEmpty() ? gatherRows(input) : partitionRows(input, keys);
  }

  Fragment partitionRows(Fragment input, List<ColumnReference> keys) {
    Scope scope = input.partitioning().hasShardKeyAmong(keys) ? Scope.FROM_SHARDS : Scope.GLOBAL;
    return addExchange(
        input,
        new Distribution.Hash(input.getIndexes(keys), scope),
        Partitioning.ARBITRARY.withHashKeys(keys));
  }

  /** Brings the rows of each worker that agree on {@code keys} to one of its partitions. */
  Fragment partitionRowsLocally(Fragment input, List<ColumnReference> keys) {
    return addExchange(
        input, new Distribution.Hash(input.getIndexes(keys), Scope.LOCAL), Partitioning.ARBITRARY);
  }

  Fragment partitionDistinctValues(Fragment input, Distribution.DistinctValues output) {
    return addExchange(input, output, Partitioning.ARBITRARY);
  }

  Fragment broadcastRows(Fragment input) {
    return addExchange(input, new Distribution.Broadcast(), Partitioning.ARBITRARY);
  }

  /**
   * Brings those {@code states} together that agree on {@code keys}, their first columns, and may
   * belong to a top group.
   */
  Fragment colocateCandidates(Fragment states, List<ColumnReference> keys, Ranking ranking) {
    PlanNode.CandidateSearch search =
        new PlanNode.CandidateSearch(states.node(), allocateSpoolId(), keys.size(), ranking);
    PlanNode summaries = addStage(search, true, new Distribution.Gather());
    return exchangeListedStates(
        states, keys, search, new PlanNode.CandidateSelection(summaries, ranking));
  }

  /**
   * Brings the {@code states} together that agree on {@code keys}, their first columns. A state
   * whose key proves to be unique stays in its partition.
   */
  Fragment colocateRepeatedStates(Fragment states, List<ColumnReference> keys) {
    PlanNode.KeyFingerprints spool =
        new PlanNode.KeyFingerprints(states.node(), allocateSpoolId(), keys.size());
    PlanNode fingerprints = addStage(spool, true, new Distribution.Hash(List.of(0), Scope.GLOBAL));
    PlanNode buckets =
        addStage(new PlanNode.RepeatedKeys(fingerprints), true, new Distribution.Gather());
    Fragment repeated = exchangeListedStates(states, keys, spool, buckets);
    return repeated.withNode(
        new PlanNode.Union(List.of(repeated.node(), new PlanNode.UniqueStates(readSpool(spool)))));
  }

  /** Exchanges the states of {@code spool} that {@code buckets}, which has one partition, lists. */
  private Fragment exchangeListedStates(
      Fragment states, List<ColumnReference> keys, PlanNode.StateSpool spool, PlanNode buckets) {
    PlanNode filter =
        new PlanNode.CandidateFilter(
            readSpool(spool),
            addStage(buckets, false, new Distribution.Broadcast()),
            spool.getBucketBits());
    return addExchange(
        states.withNode(filter),
        new Distribution.Hash(states.getIndexes(keys), Scope.GLOBAL),
        Partitioning.ARBITRARY);
  }

  /** The spools of shared subplans have the non-negative ids. */
  private int allocateSpoolId() {
    return ~stages.size();
  }

  private static PlanNode.SpoolRead readSpool(PlanNode.StateSpool spool) {
    List<DataType> types = spool.getSpoolTypes();
    return new PlanNode.SpoolRead(
        spool.spoolId(), IntStream.range(0, types.size()).boxed().toList(), types);
  }

  Fragment gatherRows(Fragment input) {
    return input.isParallel()
        ? addExchange(input, new Distribution.Gather(), Partitioning.SINGLE)
        : input;
  }

  /** Merges the partitions of {@code input}, each of which is sorted by {@code keys}. */
  Fragment mergeRows(Fragment input, List<SortKey> keys) {
    return input.isParallel()
        ? addExchange(
            input, new Distribution.Merge(input.resolveSortKeys(keys)), Partitioning.SINGLE)
        : input;
  }

  QueryPlan finishPlan(Fragment result, List<Column> columns) {
    addStage(gatherRows(result), new Distribution.Result());
    return new QueryPlan(List.copyOf(stages), columns);
  }

  private Fragment addExchange(Fragment input, Distribution output, Partitioning partitioning) {
    PlanNode source =
        new PlanNode.ExchangeSource(addStage(input, output), Expressions.getTypes(input.columns()));
    return new Fragment(source, input.columns(), partitioning);
  }

  private PlanNode.ExchangeSource addStage(PlanNode root, boolean isParallel, Distribution output) {
    stages.add(new Stage(stages.size(), root, isParallel, output));
    return new PlanNode.ExchangeSource(stages.size() - 1, root.getOutputTypes());
  }

  private int addStage(Fragment input, Distribution output) {
    int stageId = stages.size();
    stages.add(new Stage(stageId, input.node(), input.isParallel(), output));
    return stageId;
  }
}
