package io.sluice.cluster.protocol;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.execution.StageCompiler;
import io.sluice.execution.exchange.ExchangePlan;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything that a worker derives from a plan alone.
 *
 * @param operatorTrees by stage id
 */
public record CompiledPlan(
    QueryPlan plan,
    List<OperatorTree> operatorTrees,
    ExchangePlan exchanges,
    List<DataType> resultTypes) {
  public boolean isSingleStage() {
    return operatorTrees.size() == 1;
  }

  static CompiledPlan compileStages(QueryPlan plan, OperatorFactory resultSink) {
    List<OperatorTree> trees = new ArrayList<>();
    for (Stage stage : plan.stages()) {
      boolean isFinal = stage == plan.getFinalStage();
      trees.add(
          StageCompiler.compileStage(stage, isFinal ? resultSink : ExchangePlan.SINK_FACTORY));
    }
    return new CompiledPlan(
        plan,
        List.copyOf(trees),
        new ExchangePlan(plan),
        plan.columns().stream().map(Column::type).toList());
  }
}
