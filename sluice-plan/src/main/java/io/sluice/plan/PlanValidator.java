package io.sluice.plan;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.BitSet;

/**
 * Checks the rules under which bounded exchanges cannot deadlock.
 *
 * <ol>
 *   <li>Stages form a tree, so no producer serves two inputs that are read in a different order.
 *   <li>A merge, which reads its producers in an order that depends on the data, reads only sorts.
 *       A sort has consumed all its input before it emits, so a stalled one holds up nobody.
 *   <li>A broadcast is read only by a join or a candidate filter, which drains it first.
 *   <li>Instances that wait for each other to build a table all reach that join, because the joins
 *       above it, which skip their left input if their table is empty, share tables too.
 *   <li>Each distribution agrees with the partition count of its consumer.
 *   <li>A spool's readers run where its writer does: in the only stage, or in parallel stages.
 * </ol>
 */
public final class PlanValidator {
  private final QueryPlan plan;
  private final BitSet consumedStages = new BitSet();

  private PlanValidator(QueryPlan plan) {
    this.plan = plan;
  }

  /**
   * Checks {@code plan}.
   *
   * @throws QueryException with SQLSTATE XX000 if it breaks a rule, which is a planner defect
   */
  public static void validatePlan(QueryPlan plan) {
    PlanValidator validator = new PlanValidator(plan);
    plan.stages().forEach(stage -> validator.validateNode(stage, stage.root(), false));
    for (Stage stage : plan.stages()) {
      boolean isFinal = stage == plan.getFinalStage();
      checkRule(isFinal || validator.consumedStages.get(stage.id()), stage, "has no consumer");
      checkRule(
          isFinal == (stage.output() instanceof Distribution.Result)
              && !(isFinal && stage.parallel()),
          stage,
          "must be the last stage and have one partition to return the result");
    }
  }

  private void validateNode(Stage stage, PlanNode node, boolean isBroadcastBuild) {
    checkRule(
        !isBroadcastBuild || node instanceof PlanNode.ExchangeSource,
        stage,
        "has a broadcast join whose build input is not an exchange");
    switch (node) {
      case PlanNode.ExchangeSource source -> validateExchange(stage, source, isBroadcastBuild);
      case PlanNode.ValuesList _, PlanNode.VirtualScan _ ->
          checkRule(!stage.parallel(), stage, "would repeat constant rows in each partition");
      case PlanNode.SpoolRead _, PlanNode.SpoolWrite _, PlanNode.StateSpool _ -> {
        checkRule(
            stage.parallel() || plan.stages().size() == 1,
            stage,
            "uses a spool but is not parallel");
        node.getInputs().forEach(input -> validateNode(stage, input, false));
      }
      case PlanNode.CandidateFilter filter -> {
        checkRule(
            filter.equals(stage.root())
                && stage.output() instanceof Distribution.Hash hash
                && !hash.isLocal(),
            stage,
            "has a candidate filter that no hash exchange among all workers follows");
        validateNode(stage, filter.states(), false);
        validateNode(stage, filter.candidates(), true);
      }
      case PlanNode.Aggregate aggregate -> {
        PlanNode top =
            switch (stage.root()) {
              case PlanNode.Expand expand -> expand.input();
              case PlanNode.StateSpool spool -> spool.input();
              default -> stage.root();
            };
        checkRule(
            aggregate.step() != PlanNode.AggregateStep.PARTIAL || aggregate.equals(top),
            stage,
            "has a partial aggregation that no exchange follows");
        validateNode(stage, aggregate.input(), false);
      }
      case PlanNode.Join join -> {
        boolean isBroadcast = join.scope() == TableScope.BROADCAST;
        checkRule(
            join.scope() != TableScope.INSTANCE || !join.left().hasStageTable(),
            stage,
            "lets some instances skip a join whose table all of them build");
        checkRule(
            !(isBroadcast && join.type().tracksRightMatches()),
            stage,
            "tracks the matches of a broadcast input");
        validateNode(stage, join.left(), false);
        validateNode(stage, join.right(), isBroadcast);
      }
      default -> node.getInputs().forEach(input -> validateNode(stage, input, false));
    }
  }

  private void validateExchange(
      Stage consumer, PlanNode.ExchangeSource source, boolean isBroadcastBuild) {
    checkRule(source.producerStageId() < consumer.id(), consumer, "reads a later stage");
    Stage producer = plan.stages().get(source.producerStageId());
    checkRule(!consumedStages.get(producer.id()), producer, "has two consumers");
    consumedStages.set(producer.id());
    Distribution output = producer.output();
    checkRule(
        (output instanceof Distribution.Broadcast) == isBroadcastBuild,
        producer,
        "must broadcast exactly if it is the build input of a broadcast join");
    checkRule(
        !(output instanceof Distribution.Merge) || producer.root() instanceof PlanNode.Sort,
        producer,
        "is merged but does not end in a sort");
    checkRule(
        consumer.parallel()
            == (output instanceof Distribution.Hash
                || output instanceof Distribution.DistinctValues
                || output instanceof Distribution.Broadcast),
        producer,
        "has a distribution that does not fit the partitions of its consumer");
  }

  private static void checkRule(boolean holds, Stage stage, String violation) {
    if (!holds) {
      throw new QueryException(
          SqlState.INTERNAL_ERROR, "invalid plan: stage %d %s".formatted(stage.id(), violation));
    }
  }
}
