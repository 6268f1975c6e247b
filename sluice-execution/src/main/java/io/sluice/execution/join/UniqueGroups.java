package io.sluice.execution.join;

import io.sluice.plan.InputColumn;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognizes the join of totals with a dimension, below an aggregation by the join key and the
 * dimension's attributes. If the table's keys turn out unique, each result row is a whole group.
 */
final class UniqueGroups {
  private UniqueGroups() {}

  /** Returns whether rows with different keys of a unique table differ in {@code groupIndexes}. */
  static boolean separatesGroups(PlanNode.Join join, List<Integer> groupIndexes) {
    List<Integer> columns = groupIndexes.stream().map(join.outputIndexes()::get).toList();
    int leftCount = join.left().getOutputTypes().size();
    return !join.keys().isEmpty()
        && isUniqueOn(join.left(), join.keys().stream().map(JoinKey::leftIndex).toList())
        && join.keys().stream()
            .allMatch(key -> {
              boolean hasLeft = columns.contains(key.leftIndex());
              boolean hasRight = columns.contains(leftCount + key.rightIndex());
              return !key.nullsMatch()
                  && (join.type() == JoinType.INNER
                      ? hasLeft || hasRight
                      : join.type() == JoinType.LEFT
                          ? hasLeft
                          : join.type() == JoinType.RIGHT && hasRight);
            });
  }

  private static boolean isUniqueOn(PlanNode node, List<Integer> indexes) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          (aggregate.step() == AggregateStep.SINGLE || aggregate.step() == AggregateStep.FINAL)
              && indexes.stream()
                      .distinct()
                      .filter(index -> index < aggregate.keyIndexes().size())
                      .count()
                  == aggregate.keyIndexes().size();
      case PlanNode.Filter _, PlanNode.Project _ ->
          isUniqueOn(
              node.getInputs().getFirst(),
              indexes.stream()
                  .flatMap(index -> Stream.ofNullable(InputColumn.findSource(node, index)))
                  .map(InputColumn::columnIndex)
                  .toList());
      default -> false;
    };
  }
}
