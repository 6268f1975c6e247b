package io.sluice.plan;

import io.sluice.plan.Expression.ColumnReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of an input of a {@link PlanNode}. All code that follows a column through a plan uses
 * {@link #findSource}, and decides only which operators it may cross.
 *
 * @param inputIndex the position in {@link PlanNode#getInputs}
 * @param columnIndex the position in the output of that input
 */
public record InputColumn(int inputIndex, int columnIndex) {
  /**
   * Returns the column whose values output {@code outputIndex} of {@code node} copies, apart from
   * the NULLs that an outer join adds. Returns null if the output is computed, or the node is of a
   * kind that this method does not know.
   */
  public static @Nullable InputColumn findSource(PlanNode node, int outputIndex) {
    return switch (node) {
      case PlanNode.Filter filter -> new InputColumn(0, filter.outputIndexes().get(outputIndex));
      case PlanNode.Project project ->
          findCommonColumn(List.of(project.expressions()), outputIndex);
      case PlanNode.Expand expand -> findCommonColumn(expand.projections(), outputIndex);
      case PlanNode.Aggregate aggregate when outputIndex < aggregate.keyIndexes().size() ->
          new InputColumn(0, aggregate.keyIndexes().get(outputIndex));
      case PlanNode.TableFunction _, PlanNode.Window _ ->
          outputIndex < node.getInputs().getFirst().getOutputTypes().size()
              ? new InputColumn(0, outputIndex)
              : null;
      case PlanNode.Join join -> findJoinedColumn(join, join.outputIndexes().get(outputIndex));
      default -> null;
    };
  }

  private static @Nullable InputColumn findCommonColumn(
      List<List<Expression>> projections, int outputIndex) {
    return projections.getFirst().get(outputIndex) instanceof ColumnReference column
            && projections.stream().allMatch(each -> each.get(outputIndex).equals(column))
        ? new InputColumn(0, column.index())
        : null;
  }

  private static @Nullable InputColumn findJoinedColumn(PlanNode.Join join, int pairIndex) {
    int leftCount = join.left().getOutputTypes().size();
    if (pairIndex < leftCount) {
      return new InputColumn(0, pairIndex);
    }
    return join.type() == JoinType.MARK ? null : new InputColumn(1, pairIndex - leftCount);
  }
}
