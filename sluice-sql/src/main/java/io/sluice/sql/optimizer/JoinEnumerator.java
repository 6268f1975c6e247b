package io.sluice.sql.optimizer;

import io.sluice.plan.JoinType;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cheap bushy tree for a {@link JoinGraph}: by dynamic programming over subsets, after
 * greedy joins have reduced a large graph to a size for which that is quick.
 */
final class JoinEnumerator {
  /** The search visits 3^n pairs of subsets: 59,049 for 10. */
  private static final int MAX_EXHAUSTIVE_COUNT = 10;

  /** Costs per row, relative to one output row. */
  private static final double BUILD_COST = 3;

  private static final double PROBE_COST = 0.3;

  /**
   * Makes a product of unrelated relations the last resort. Even a small product of dimensions
   * replaces two dense lookups and their runtime filters with one lookup of a composite key.
   */
  private static final double CROSS_JOIN_COST = 100_000;

  private final JoinGraph graph;

  private record Tree(
      long mask, double rowCount, double cost, @Nullable Tree probe, @Nullable Tree build) {}

  JoinEnumerator(JoinGraph graph) {
    this.graph = graph;
  }

  LogicalPlan createCheapestPlan() {
    List<Tree> trees = new ArrayList<>();
    for (int index = 0; index < graph.getRelationCount(); index++) {
      trees.add(new Tree(1L << index, graph.estimateRowCount(1L << index), 0, null, null));
    }
    while (trees.size() > MAX_EXHAUSTIVE_COUNT) {
      joinCheapestPair(trees);
    }
    return createPlan(searchSubsets(trees));
  }

  private void joinCheapestPair(List<Tree> trees) {
    Tree best = null;
    double bestScore = Double.POSITIVE_INFINITY;
    for (int first = 0; first < trees.size(); first++) {
      for (int second = 0; second < first; second++) {
        Tree left = trees.get(first);
        Tree right = trees.get(second);
        double rowCount = graph.estimateRowCount(left.mask() | right.mask());
        // The growth of the larger input favors joins that filter a fact table.
        double score =
            graph.areConnected(left.mask(), right.mask())
                ? rowCount / Math.max(left.rowCount(), right.rowCount())
                : Double.MAX_VALUE;
        if (best == null || score < bestScore) {
          best = joinTrees(left, right, rowCount);
          bestScore = score;
        }
      }
    }
    Tree joined = Objects.requireNonNull(best);
    trees.removeIf(tree -> (tree.mask() & joined.mask()) != 0);
    trees.add(joined);
  }

  private Tree searchSubsets(List<Tree> leaves) {
    Tree[] cheapest = new Tree[1 << leaves.size()];
    for (int subset = 1; subset < cheapest.length; subset++) {
      int lowest = Integer.lowestOneBit(subset);
      if (subset == lowest) {
        cheapest[subset] = leaves.get(Integer.numberOfTrailingZeros(subset));
        continue;
      }
      Tree first = cheapest[lowest];
      Tree rest = cheapest[subset ^ lowest];
      double rowCount = graph.estimateRowCount(first.mask() | rest.mask());
      Tree best = joinTrees(first, rest, rowCount);
      for (int part = (subset - 1) & subset; part > (subset ^ part); part = (part - 1) & subset) {
        Tree candidate = joinTrees(cheapest[part], cheapest[subset ^ part], rowCount);
        best = candidate.cost() < best.cost() ? candidate : best;
      }
      cheapest[subset] = best;
    }
    return cheapest[cheapest.length - 1];
  }

  private Tree joinTrees(Tree first, Tree second, double rowCount) {
    Tree probe =
        graph.weighBuildInput(first.mask(), second.mask()) * first.rowCount()
                >= graph.weighBuildInput(second.mask(), first.mask()) * second.rowCount()
            ? first
            : second;
    Tree build = probe == first ? second : first;
    double outputCost = graph.areConnected(first.mask(), second.mask()) ? 1 : CROSS_JOIN_COST;
    double cost =
        first.cost()
            + second.cost()
            + PROBE_COST * probe.rowCount()
            + BUILD_COST * build.rowCount()
            + outputCost * rowCount;
    return new Tree(first.mask() | second.mask(), rowCount, cost, probe, build);
  }

  private LogicalPlan createPlan(Tree tree) {
    Tree probe = tree.probe();
    Tree build = tree.build();
    if (probe == null || build == null) {
      return graph.createRelation(Long.numberOfTrailingZeros(tree.mask()));
    }
    return new Join(
        JoinType.INNER,
        createPlan(probe),
        createPlan(build),
        graph.createCondition(probe.mask(), build.mask()));
  }
}
