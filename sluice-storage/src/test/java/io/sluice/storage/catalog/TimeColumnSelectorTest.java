package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.source.ColumnConstraint;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeColumnSelectorTest extends CatalogFixture {
  private static final String ROWS =
      "SELECT i % 3 AS tenant_id, TIMESTAMP '2020-01-01' AS created, DATE '2026-01-01' AS day FROM range(10000) t (i)";

  @Test
  void switchesToTheColumnThatQueriesRestrict() throws Exception {
    files.writeFile("t/a.parquet", ROWS);
    RefreshingCatalog catalog = openCatalog();
    assertThat(restrictAndRefresh(catalog, 2, TimeColumnSelector.MIN_SCAN_COUNT - 1)).isEqualTo(1);
    assertThat(restrictAndRefresh(catalog, 2, 1)).isEqualTo(2);
    assertThat(restrictAndRefresh(catalog, 1, 2 * TimeColumnSelector.MIN_SCAN_COUNT)).isEqualTo(2);
    assertThat(refreshAndScan(catalog, "day")).hasSize(10_000);
  }

  @Test
  void keepsADeclaredColumn() throws Exception {
    files.writeFile("t/a.parquet", ROWS);
    RefreshingCatalog catalog =
        worker
            .getStorage()
            .openCatalog("tenant_id", new PhysicalDesign(Map.of("t", "day"), Map.of()));
    assertThat(restrictAndRefresh(catalog, 1, 1000)).isEqualTo(2);
  }

  @Test
  void adoptsAPinnedColumnAndThenLearnsNoOther() throws Exception {
    files.writeFile("t/a.parquet", ROWS);
    RefreshingCatalog catalog = openCatalog();
    catalog.pinDesign(new PhysicalDesign(Map.of("t", "day"), Map.of()));
    assertThat(restrictAndRefresh(catalog, 1, 0)).isEqualTo(2);
    assertThat(restrictAndRefresh(catalog, 1, 1000)).isEqualTo(2);
  }

  /**
   * Returns the index of the time column after scans that restrict the column at {@code
   * columnIndex}.
   */
  private static int restrictAndRefresh(RefreshingCatalog catalog, int columnIndex, int scanCount) {
    TableSnapshot table = catalog.getSnapshot().findTable("t");
    ColumnConstraint constraint =
        new ColumnConstraint(
            table.getColumns().get(columnIndex),
            ScanPredicate.Comparison.GREATER,
            List.of(Value.fromLong(0)));
    IntStream.range(0, scanCount).forEach(_ -> table.selectSplits(List.of(constraint)));
    return catalog.refreshTables(List.of("t")).join().findTable("t").getTimeColumnIndex();
  }
}
