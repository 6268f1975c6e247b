package io.sluice.execution.recursion;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.SubtreeSource;
import io.sluice.plan.PlanNode;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;

/** A compiled recursion node. */
public final class RecursionFactory implements OperatorFactory {
  final List<List<DataType>> inputTypes;
  final StepFactory step;
  final boolean readsAllRows;

  /** Whether the step may return rows after an empty anchor. */
  final boolean hasIndependentRows;

  /**
   * Creates the operators of one iteration, whose leaves read the batches that {@code buffers}
   * returns.
   */
  interface StepFactory {
    Operator createStep(OperatorContext context, IntFunction<List<Batch>> buffers);
  }

  public RecursionFactory(PlanNode.Recursion node, Function<PlanNode, OperatorFactory> compiler) {
    inputTypes = node.inputs().stream().map(PlanNode::getOutputTypes).toList();
    step = compileStep(node.step(), compiler);
    readsAllRows =
        OperatorTree.listNodes(node.step()).stream()
            .anyMatch(part ->
                part instanceof PlanNode.RecursionRead read
                    && read.inputIndex() == PlanNode.RecursionRead.ALL_ROWS);
    hasIndependentRows = !requiresPreviousRows(node.step());
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    return new RecursionOperator(this, context);
  }

  /** Returns true only if {@code node} has no rows when the previous iteration has none. */
  private static boolean requiresPreviousRows(PlanNode node) {
    return switch (node) {
      case PlanNode.RecursionRead read -> read.inputIndex() == PlanNode.RecursionRead.PREVIOUS_ROWS;
      case PlanNode.Aggregate aggregate when aggregate.keyIndexes().isEmpty() -> false;
      case PlanNode.Unary unary -> requiresPreviousRows(unary.input());
      case PlanNode.Union union ->
          union.inputs().stream().allMatch(RecursionFactory::requiresPreviousRows);
      case PlanNode.Join join -> {
        boolean isLeftEmpty = requiresPreviousRows(join.left());
        boolean isRightEmpty = requiresPreviousRows(join.right());
        yield (isLeftEmpty || isRightEmpty)
            && (isLeftEmpty || !join.type().keepsUnmatchedLeftRows())
            && (isRightEmpty || !join.type().keepsUnmatchedRightRows());
      }
      default -> false;
    };
  }

  private static StepFactory compileStep(
      PlanNode node, Function<PlanNode, OperatorFactory> compiler) {
    if (node instanceof PlanNode.RecursionRead read) {
      return (_, buffers) -> new BatchListSource(buffers.apply(read.inputIndex()));
    }
    OperatorFactory factory = compiler.apply(node);
    List<StepFactory> inputs =
        node.getInputs().stream().map(input -> compileStep(input, compiler)).toList();
    return (context, buffers) ->
        new SubtreeSource(
            factory.createOperator(context),
            inputs.stream()
                .map(input -> input.createStep(context, buffers))
                .toArray(Operator[]::new));
  }
}
