package io.sluice.sql.explain;

import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Builds the nodes of one stage with the property names of PostgreSQL's JSON plans. A stage is the
 * input of the exchange that reads it.
 */
public final class JsonPlanBuilder {
  private final QueryPlan plan;
  private final Stage stage;
  private final BiFunction<Stage, Integer, Map<String, Object>> measurements;
  private int operatorPosition;

  private JsonPlanBuilder(
      QueryPlan plan, Stage stage, BiFunction<Stage, Integer, Map<String, Object>> measurements) {
    this.plan = plan;
    this.stage = stage;
    this.measurements = measurements;
  }

  /**
   * Returns the root node of {@code stage}.
   *
   * @param measurements returns further properties of the operator at a position, as in {@link
   *     PlanPrinter.Annotations#describeOperator}
   */
  public static Map<String, Object> buildStage(
      QueryPlan plan, Stage stage, BiFunction<Stage, Integer, Map<String, Object>> measurements) {
    Map<String, Object> root =
        new JsonPlanBuilder(plan, stage, measurements).buildNode(stage.root());
    root.put("Stage", PlanPrinter.describeHeading(stage));
    return root;
  }

  private Map<String, Object> buildNode(PlanNode node) {
    String description = NodeDescriptions.describeNode(node);
    Map<String, Object> properties = new LinkedHashMap<>();
    properties.put("Node Type", description.split(" ", 2)[0]);
    if (node instanceof PlanNode.Scan scan) {
      properties.put("Relation Name", scan.tableName());
    }
    properties.put("Description", description);
    properties.putAll(measurements.apply(stage, ++operatorPosition));
    List<Map<String, Object>> inputs = new ArrayList<>();
    node.getInputs().forEach(input -> inputs.add(buildNode(input)));
    if (node instanceof PlanNode.ExchangeSource source) {
      inputs.add(buildStage(plan, plan.stages().get(source.producerStageId()), measurements));
    }
    if (!inputs.isEmpty()) {
      properties.put("Plans", inputs);
    }
    return properties;
  }
}
