package io.sluice.plan;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.plan.Expression.ColumnReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanValidatorTest {
  private static final List<Column> COLUMNS = List.of(new Column("id", DataType.BIGINT));
  private static final PlanNode SCAN =
      new PlanNode.Scan(0, "events", COLUMNS, 1, List.of(), null, List.of());
  private static final PlanNode SOURCE = new PlanNode.ExchangeSource(0, List.of(DataType.BIGINT));
  private static final List<SortKey> ORDER =
      List.of(SortKey.createAscending(new ColumnReference(0, DataType.BIGINT)));

  @Test
  void acceptsMergeOfSorts() {
    PlanNode sort = new PlanNode.Sort(SCAN, ORDER, null, null);
    assertThatCode(() -> validateStages(sort, new Distribution.Merge(ORDER), SOURCE))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsMergeOfStreamingProducers() {
    assertThatThrownBy(() -> validateStages(SCAN, new Distribution.Merge(ORDER), SOURCE))
        .hasMessageContaining("does not end in a sort");
  }

  @Test
  void rejectsProducerOfBothJoinInputs() {
    PlanNode join =
        new PlanNode.Join(
            JoinType.INNER,
            SOURCE,
            SOURCE,
            List.of(),
            null,
            List.of(0),
            TableScope.INSTANCE,
            List.of());
    assertThatThrownBy(() -> validateStages(SCAN, new Distribution.Gather(), join))
        .hasMessageContaining("has two consumers");
  }

  @Test
  void rejectsBroadcastOutsideJoin() {
    assertThatThrownBy(() -> validateStages(SCAN, new Distribution.Broadcast(), SOURCE))
        .hasMessageContaining("must broadcast exactly if");
  }

  @Test
  void rejectsStageWithoutConsumer() {
    assertThatThrownBy(() -> validateStages(SCAN, new Distribution.Gather(), SCAN))
        .hasMessageContaining("has no consumer");
  }

  private static void validateStages(PlanNode producer, Distribution output, PlanNode consumer) {
    List<Stage> stages =
        List.of(
            new Stage(0, producer, true, output),
            new Stage(1, consumer, false, new Distribution.Result()));
    PlanValidator.validatePlan(new QueryPlan(stages, COLUMNS));
  }
}
