package io.sluice.sql;

import io.sluice.plan.QueryPlan;
import io.sluice.sql.stage.Topology;
import java.util.Map;

/**
 * The plans of a query, which have the same scans and give the same result. An execution takes the
 * plan of the {@linkplain Topology#selectNearest nearest} topology. Equal plans are one instance.
 *
 * @param estimatedRowCount the rows of the result, for the parameters of the first execution
 */
public record OptimizedQuery(Map<Topology, QueryPlan> plans, double estimatedRowCount) {
  public QueryPlan selectPlan(Topology topology) {
    return topology.selectNearest(plans);
  }
}
