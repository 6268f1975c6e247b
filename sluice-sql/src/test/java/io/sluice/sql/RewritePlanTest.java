package io.sluice.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.plan.PlanNode;
import io.sluice.plan.Stage;
import io.sluice.sql.stage.Topology;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The operators that rewrites leave in a single-instance plan, from the root, without projections.
 */
class RewritePlanTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Sort Filter first_element,first_element Scan | SELECT DISTINCT ON (key) id FROM facts ORDER BY key, event_time DESC
          Filter first_element Scan                 | SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY key ORDER BY event_time) AS n FROM facts) f WHERE n = 1
          Filter Window Sort RankFilter Scan        | SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY key ORDER BY event_time) AS n FROM facts) f WHERE n = 2
          Filter Window Sort RankFilter Scan        | SELECT id FROM (SELECT *, rank() OVER (PARTITION BY key ORDER BY event_time) AS n FROM facts) f WHERE n = 1
          Sort Filter Window Sort RankFilter Scan   | SELECT DISTINCT ON (key) id::float8 FROM facts ORDER BY key, event_time
          count?,min?,sum Scan                      | SELECT count(DISTINCT CASE WHEN category = 1 THEN key END), min(CASE WHEN category = 2 THEN id END), sum(CASE WHEN category = 3 THEN id ELSE 0 END) FROM facts
          array_agg Scan                            | SELECT array_agg(CASE WHEN category = 1 THEN key END) FROM facts
          """)
  void rewritesOperators(String expected, String sql) {
    Stage stage =
        StagePlanningTest.planQuery(sql).selectPlan(Topology.SINGLE_INSTANCE).getFinalStage();
    assertThat(stage.listNodes(PlanNode.class))
        .filteredOn(node -> !(node instanceof PlanNode.Project))
        .map(RewritePlanTest::describeNode)
        .containsExactly(expected.split(" "));
  }

  /** Describes an aggregation by its calls, with a question mark for each FILTER. */
  private static String describeNode(PlanNode node) {
    return node instanceof PlanNode.Aggregate aggregate && !aggregate.calls().isEmpty()
        ? aggregate.calls().stream()
            .map(call -> call.name() + (call.filter() == null ? "" : "?"))
            .collect(Collectors.joining(","))
        : node.getClass().getSimpleName();
  }
}
