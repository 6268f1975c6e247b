package io.sluice.execution.reuse;

import io.sluice.columnar.TypeKind;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.ScanPredicate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the aggregations that can be computed from states over parts of one scan. */
public final class FragmentShapes {
  /** A fragment's operators are compiled a second time, for each aggregation above them. */
  private static final int MAX_NODE_COUNT = 32;

  private static final Set<TypeKind> TIME_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private FragmentShapes() {}

  /**
   * Returns the scan whose rows can be divided into spans, preferably one with a window, or null.
   */
  static PlanNode.@Nullable Scan findFactScan(PlanNode.Aggregate node) {

    if (!readsOnlyScans(node.input())) {
      return null;
    }
    List<PlanNode.Scan> scans = new ArrayList<>();
    collectAdditiveScans(node.input(), scans);
    return scans.stream()
        .filter(scan -> !listRangePredicates(scan).isEmpty())
        .findFirst()
        .orElse(scans.isEmpty() || hasWindow(node) ? null : scans.getFirst());
  }

  /** Returns whether {@code root} is a small subtree whose rows follow from those of its scans. */
  public static boolean readsOnlyScans(PlanNode root) {
    List<PlanNode> parts = OperatorTree.listNodes(root);
    return parts.size() <= MAX_NODE_COUNT
        && parts.stream().allMatch(FragmentShapes::dependsOnlyOnScans);
  }

  /** Returns the predicates that a scan enforces by binary search if their column is sorted. */
  static List<ScanPredicate> listRangePredicates(PlanNode.Scan scan) {
    return scan.predicates().stream()
        .filter(predicate -> predicate.comparison().isInequality())
        .toList();
  }

  /** States over a scan without the window would serve only its exact bounds. */
  private static boolean hasWindow(PlanNode root) {
    return OperatorTree.listNodes(root).stream()
        .anyMatch(node ->
            node instanceof PlanNode.Scan scan
                && listRangePredicates(scan).stream()
                    .anyMatch(predicate ->
                        TIME_KINDS.contains(
                            scan.columns().get(predicate.columnIndex()).type().kind())));
  }

  /** Returns whether the node's rows depend on nothing but its inputs' rows, in any order. */
  private static boolean dependsOnlyOnScans(PlanNode node) {
    return node instanceof PlanNode.Scan
        || node instanceof PlanNode.Join
        || (node instanceof PlanNode.Aggregate nested && nested.step() == AggregateStep.SINGLE)
        || isRowWise(node);
  }

  static boolean isRowWise(PlanNode node) {
    return node instanceof PlanNode.Filter
        || node instanceof PlanNode.Project
        || node instanceof PlanNode.Expand
        || node instanceof PlanNode.TableFunction;
  }

  /** Lists the scans for which the output on a union of rows is the union of the outputs. */
  private static void collectAdditiveScans(PlanNode node, List<PlanNode.Scan> scans) {
    if (node instanceof PlanNode.Scan scan) {
      scans.add(scan);
    } else if (isRowWise(node)) {
      collectAdditiveScans(node.getInputs().getFirst(), scans);
    } else if (node instanceof PlanNode.Join join && join.type() != JoinType.FULL) {
      if (!join.type().tracksRightMatches()) {
        collectAdditiveScans(join.left(), scans);
      }
      if (join.type() == JoinType.INNER || join.type().tracksRightMatches()) {
        collectAdditiveScans(join.right(), scans);
      }
    }
  }
}
