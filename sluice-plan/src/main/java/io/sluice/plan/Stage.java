package io.sluice.plan;

import java.util.ArrayList;
import java.util.List;

/**
 * A tree of operators that runs once for each of its partitions.
 *
 * @param id the position in {@link QueryPlan#stages}
 * @param parallel false for a stage with one partition. All parallel stages of an execution have
 *     the same partition count and the same assignment of partitions to workers
 */
public record Stage(int id, PlanNode root, boolean parallel, Distribution output) {

  /** Returns the stage's nodes of class {@code nodeClass}, each before its inputs. */
  public <T extends PlanNode> List<T> listNodes(Class<T> nodeClass) {
    List<T> nodes = new ArrayList<>();
    collectNodes(root, nodeClass, nodes);
    return nodes;
  }

  private static <T extends PlanNode> void collectNodes(
      PlanNode node, Class<T> nodeClass, List<T> nodes) {
    if (nodeClass.isInstance(node)) {
      nodes.add(nodeClass.cast(node));
    }
    node.getInputs().forEach(input -> collectNodes(input, nodeClass, nodes));
  }
}
