package io.sluice.execution.operator;

import io.sluice.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A compiled stage: its operator factories in pre-order, with the sink at position 0. The subtree
 * of an operator is therefore a range of positions. Immutable, and shared by all executions.
 */
public final class OperatorTree {
  private final OperatorFactory[] factories;
  private final int[] parents;
  private final int[][] inputs;
  private final int[] subtreeEnds;
  private final long columnCount;

  /** Compiles each node under {@code root} with {@code compiler}, and puts {@code sink} on top. */
  public OperatorTree(
      OperatorFactory sink, PlanNode root, Function<PlanNode, OperatorFactory> compiler) {
    List<PlanNode> nodes = listNodes(root);
    int operatorCount = nodes.size() + 1;
    columnCount = nodes.stream().mapToLong(node -> node.getOutputTypes().size()).sum();
    factories = new OperatorFactory[operatorCount];
    parents = new int[operatorCount];
    inputs = new int[operatorCount][];
    subtreeEnds = new int[operatorCount];
    addOperator(0, sink, List.of(root), compiler);
  }

  /**
   * Returns the nodes under {@code root} in pre-order; node {@code i} is operator {@code i + 1}.
   */
  public static List<PlanNode> listNodes(PlanNode root) {
    List<PlanNode> nodes = new ArrayList<>(List.of(root));
    root.getInputs().forEach(input -> nodes.addAll(listNodes(input)));
    return nodes;
  }

  public int getOperatorCount() {
    return factories.length;
  }

  /** Returns the sum of the operators' output columns. */
  long getColumnCount() {
    return columnCount;
  }

  OperatorFactory getFactory(int position) {
    return factories[position];
  }

  int getParent(int position) {
    return parents[position];
  }

  int getInput(int position, int inputIndex) {
    return inputs[position][inputIndex];
  }

  int getSubtreeEnd(int position) {
    return subtreeEnds[position];
  }

  private void addOperator(
      int position,
      OperatorFactory factory,
      List<PlanNode> inputNodes,
      Function<PlanNode, OperatorFactory> compiler) {
    factories[position] = factory;
    inputs[position] = new int[inputNodes.size()];
    int next = position + 1;
    for (int index = 0; index < inputNodes.size(); index++) {
      PlanNode node = inputNodes.get(index);
      inputs[position][index] = next;
      parents[next] = position;
      addOperator(next, compiler.apply(node), node.getInputs(), compiler);
      next = subtreeEnds[next];
    }
    subtreeEnds[position] = next;
  }
}
