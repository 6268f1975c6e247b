package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SchemaChangeTest extends CatalogFixture {
  @Test
  void readsNoOldFooterForNewAndWidenedColumns() throws Exception {
    String rows = "SELECT i % 7 AS tenant_id, i::INTEGER AS amount FROM range(10000) t(i)";
    Path first = files.writeFile("t/day=1/0.parquet", rows);
    for (int index = 1; index < 50; index++) {
      Files.copy(first, first.resolveSibling(index + ".parquet"));
    }
    RefreshingCatalog catalog = openCatalog();
    worker.evictBytes(worker.getPool().getUsedBytes());
    Path added =
        files.writeFile(
            "t/day=2/0.parquet",
            "SELECT 'de' AS country, 1::BIGINT AS tenant_id, 5000000000 AS amount");
    long previousBytes = worker.getCache().getReadBytes();

    catalog.refreshSnapshot();

    assertThat(worker.getCache().getReadBytes() - previousBytes).isLessThan(5 * Files.size(added));
    assertThat(TestWorker.listManifests(catalog.getSnapshot().findTable("t"))).hasSize(1);
    assertThat(refreshAndScan(catalog, "amount", "country=de")).containsExactly("5000000000");
    assertThat(refreshAndScan(catalog, "country", "amount=9999", "day=1"))
        .hasSize(50)
        .containsOnly("");
  }
}
