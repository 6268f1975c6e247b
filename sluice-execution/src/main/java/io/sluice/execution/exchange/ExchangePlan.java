package io.sluice.execution.exchange;

import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The exchanges of a plan. Compiled once for a cached plan, immutable and shared by executions. */
public final class ExchangePlan {
  /** The sink of every stage but the final one. */
  public static final OperatorFactory SINK_FACTORY =
      context -> getExchanges(context).createSink(context);

  private final List<ExchangeDefinition> definitions = new ArrayList<>();

  public ExchangePlan(QueryPlan plan) {
    for (Stage consumer : plan.stages()) {
      for (PlanNode.ExchangeSource source : consumer.listNodes(PlanNode.ExchangeSource.class)) {
        Stage producer = plan.stages().get(source.producerStageId());
        definitions.add(ExchangeDefinition.create(producer, consumer));
      }
    }
    definitions.sort(Comparator.comparingInt(ExchangeDefinition::stageId));
  }

  public static OperatorFactory compileSource(PlanNode.ExchangeSource source) {
    return context -> getExchanges(context).createSource(source.producerStageId(), context);
  }

  /** Returns the exchanges, indexed by the id of their producer stage. */
  List<ExchangeDefinition> getDefinitions() {
    return definitions;
  }

  private static QueryExchanges getExchanges(OperatorContext context) {
    return context.getQuery().getService(QueryExchanges.class);
  }
}
