package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestTreeTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT), new Column("event_time", DataType.TIMESTAMP));
  private static final int VALUE_COUNT = 500;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 17, 256, 257, 3000})
  void selectsSameManifestsAsLinearSearch(int manifestCount) {
    Random random = new Random(manifestCount);
    List<List<Value>> rows = new ArrayList<>();
    for (int summary = 0; summary < manifestCount; summary++) {
      int tenant = random.nextInt(VALUE_COUNT);
      int time = random.nextInt(VALUE_COUNT);
      rows.add(List.of(drawValue(random, tenant), drawValue(random, time)));
      rows.add(List.of(drawValue(random, tenant), drawValue(random, time)));
    }
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable("t", COLUMNS, rows, 1);
    List<ManifestSummary> summaries = catalog.getSnapshot().findTable("t").getManifests();
    ManifestTree tree = new ManifestTree(TableLayout.createLayout(COLUMNS, 0), summaries);
    for (int trial = 0; trial < 300; trial++) {
      ColumnConstraint tenant = drawConstraint(random, COLUMNS.get(0));
      ColumnConstraint time = drawConstraint(random, COLUMNS.get(1));
      assertThat(tree.selectManifests(List.of(tenant, time), new int[] {0, 1}))
          .isEqualTo(
              summaries.stream()
                  .filter(summary ->
                      tenant.mayMatchRun(summary.getBounds(0), 0)
                          && time.mayMatchRun(summary.getBounds(1), 0))
                  .toList());
    }
  }

  private static Value drawValue(Random random, int lowerBound) {
    return random.nextInt(5) == 0 ? Values.NULL : Value.fromLong(lowerBound + random.nextInt(10));
  }

  private static ColumnConstraint drawConstraint(Random random, Column column) {
    Comparison comparison = Comparison.values()[random.nextInt(Comparison.values().length)];
    return new ColumnConstraint(
        column, comparison, List.of(Value.fromLong(random.nextInt(VALUE_COUNT))));
  }
}
