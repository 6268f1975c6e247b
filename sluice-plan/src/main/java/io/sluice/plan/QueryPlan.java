package io.sluice.plan;

import io.sluice.columnar.Column;
import java.util.Comparator;
import java.util.List;

/**
 * The stages of a query. They form a tree: one {@link PlanNode.ExchangeSource} reads each stage but
 * the last. Producers precede their consumers, and the last stage returns {@code columns}.
 */
public record QueryPlan(List<Stage> stages, List<Column> columns) {

  public Stage getFinalStage() {
    return stages.getLast();
  }

  /** Returns the table scans of all stages, indexed by their scan id. */
  public List<PlanNode.Scan> listScans() {
    return stages.stream()
        .flatMap(stage -> stage.listNodes(PlanNode.Scan.class).stream())
        .sorted(Comparator.comparingInt(PlanNode.Scan::scanId))
        .toList();
  }
}
