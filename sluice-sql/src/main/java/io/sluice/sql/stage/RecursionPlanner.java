package io.sluice.sql.stage;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Plans one WITH RECURSIVE. The iterations run in one instance. The anchor, and the parts of the
 * step that do not read the previous iteration, are ordinary parallel plans that run once.
 */
final class RecursionPlanner {
  private final StagePlanner planner;
  private final List<PlanNode> inputs = new ArrayList<>();

  RecursionPlanner(StagePlanner planner) {
    this.planner = planner;
  }

  Fragment planRecursion(LogicalPlan.Recursion recursion) {
    List<ColumnReference> outputs = recursion.outputs();
    Fragment step =
        new StagePlanner(
                planner.getAllocator(), planner.getEstimator(), Topology.SINGLE_INSTANCE, this)
            .planInput(recursion.step(), Set.copyOf(recursion.stepColumns()))
            .projectColumns(outputs, recursion.stepColumns());
    addInput(
        planner
            .planInput(recursion.anchor(), Set.copyOf(recursion.anchorColumns()))
            .projectColumns(outputs, recursion.anchorColumns()));
    return new Fragment(
        new PlanNode.Recursion(List.copyOf(inputs), step.node()), outputs, Partitioning.SINGLE);
  }

  /**
   * Makes {@code plan} an input of the recursion, and returns the node with which the step reads
   * it.
   */
  Fragment planInvariant(LogicalPlan plan, Set<ColumnReference> required) {
    Fragment input = planner.planInput(plan, required).retainColumns(required);
    addInput(input);
    return createRead(inputs.size() - 1, input.columns());
  }

  static Fragment planScan(LogicalPlan.RecursionScan scan) {
    return createRead(
        scan.readsAllRows()
            ? PlanNode.RecursionRead.ALL_ROWS
            : PlanNode.RecursionRead.PREVIOUS_ROWS,
        scan.outputs());
  }

  private void addInput(Fragment input) {
    inputs.add(planner.getStages().gatherRows(input).node());
  }

  private static Fragment createRead(int inputIndex, List<ColumnReference> columns) {
    return new Fragment(
        new PlanNode.RecursionRead(inputIndex, Expressions.getTypes(columns)),
        columns,
        Partitioning.SINGLE);
  }
}
