package io.sluice.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns scans without whose rows an instance of {@code root} has no effect. The list is empty
   * if an instance also has an input of its own, such as a partition of an exchange.
   */
  public static List<PlanNode.Scan> listDrivingScans(PlanNode root) {
    List<PlanNode.Scan> scans = new ArrayList<>();
    return collectDrivingScans(root, scans) ? scans : List.of();
  }

  /** Returns the scan whose columns this stage broadcasts unchanged, if there is one. */
  public PlanNode.@Nullable Scan findBroadcastScan() {
    PlanNode source =
        root instanceof PlanNode.Project project
                && project.expressions().stream()
                    .allMatch(Expression.ColumnReference.class::isInstance)
            ? project.input()
            : root;
    return output instanceof Distribution.Broadcast && source instanceof PlanNode.Scan scan
        ? scan
        : null;
  }

  private static boolean collectDrivingScans(PlanNode node, List<PlanNode.Scan> scans) {
    return switch (node) {
      case PlanNode.Scan scan -> scans.add(scan);
      case PlanNode.Leaf _, PlanNode.SpoolWrite _, PlanNode.StateSpool _ -> false;
      case PlanNode.Join join when join.scope() == TableScope.BROADCAST ->
          collectDrivingScans(join.left(), scans);
      default -> node.getInputs().stream().allMatch(input -> collectDrivingScans(input, scans));
    };
  }

  private static <T extends PlanNode> void collectNodes(
      PlanNode node, Class<T> nodeClass, List<T> nodes) {
    if (nodeClass.isInstance(node)) {
      nodes.add(nodeClass.cast(node));
    }
    node.getInputs().forEach(input -> collectNodes(input, nodeClass, nodes));
  }
}
