package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Value;
import io.sluice.plan.catalog.ColumnStatistics;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RefreshingCatalogTest extends CatalogFixture {
  private static final RefreshSchedule SCHEDULE =
      new RefreshSchedule(Duration.ofHours(1), Duration.ofSeconds(30));

  @Test
  void showsNewReplacedAndDeletedFilesAfterRefresh() throws Exception {
    Path first = files.writeFile("t/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog = openCatalog();
    CatalogSnapshot initial = catalog.getSnapshot();
    catalog.refreshSnapshot();
    assertThat(catalog.getSnapshot()).isSameAs(initial);

    files.writeFile("t/b.parquet", "SELECT 2 AS id");
    assertThat(refreshAndReadIds(catalog)).containsExactlyInAnyOrder(1L, 2L);
    assertThat(catalog.getSnapshot().getSchemaVersion()).isEqualTo(initial.getSchemaVersion());
    files.writeFile("t/b.parquet", "FROM (VALUES (3), (4)) t(id)");
    assertThat(refreshAndReadIds(catalog)).containsExactlyInAnyOrder(1L, 3L, 4L);
    Files.delete(first);
    assertThat(refreshAndReadIds(catalog)).containsExactlyInAnyOrder(3L, 4L);
    assertThat(worker.readTable(initial.findTable("t")))
        .containsExactly(List.of(Value.fromLong(1)));
    assertThatThrownBy(
            () -> new TestWorker(directory.toString(), 1 << 28).readTable(initial.findTable("t")))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState().isRetryable()).isTrue())
        .hasMessageContaining("a.parquet");
  }

  @Test
  void servesOldSnapshotAfterTransientFailureOnlyUntilItExpires() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog = startCatalog();
    Path moved = Files.move(directory, Path.of(directory + "-unmounted"));
    assertThat(catalog.refreshTables(List.of("t")).get().findTable("t").getFailure()).isNull();
    assertThat(catalog.getTableStatuses().get("t").lastError()).contains("could not read");
    worker.advanceTime(SCHEDULE.getMaxAge().plusSeconds(1));
    assertFailure(
        () -> scanTable(catalog.refreshTables(List.of("t")).get(), "id"),
        SqlState.SNAPSHOT_TOO_OLD,
        "could not read");
    assertThat(catalog.getTableStatuses().get("t").snapshotAge())
        .isGreaterThan(SCHEDULE.getMaxAge());
    Files.move(moved, directory);
    assertThat(scanTable(catalog.refreshTables(List.of("t")).get(), "id")).containsExactly("1");
  }

  @Test
  void expiresListOfTablesUntilListingSucceeds() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog = startCatalog();
    long schemaVersion = catalog.getSnapshot().getSchemaVersion();
    Path moved = Files.move(directory, Path.of(directory + "-unmounted"));
    worker.advanceTime(SCHEDULE.getMaxAge());
    assertThat(catalog.refreshTables(List.of()).get().findExpiryError("")).isNull();
    worker.advanceTime(RefreshingCatalog.PAUSE_THRESHOLD.multipliedBy(2));
    CatalogSnapshot expired = catalog.refreshTables(List.of()).get();
    Files.move(moved, directory);
    assertThat(expired.findExpiryError("")).contains("could not read");
    assertThat(expired.getSchemaVersion()).isNotEqualTo(schemaVersion);
    assertThat(catalog.getTableStatuses()).containsKey("*");

    catalog.refreshSnapshot();
    assertThat(catalog.getSnapshot().findExpiryError("")).isNull();
    assertThat(catalog.getTableStatuses()).containsOnlyKeys("t");
  }

  @Test
  void refreshesAllTablesAfterPause() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog = startCatalog();
    assertThat(catalog.isFresh()).isTrue();
    files.writeFile("t/b.parquet", "SELECT 2 AS id");
    files.writeFile("u/a.parquet", "SELECT 3 AS id");
    worker.advanceTime(RefreshingCatalog.PAUSE_THRESHOLD.multipliedBy(2));
    assertThat(catalog.isFresh()).isFalse();
    CatalogSnapshot snapshot = catalog.refreshTables(List.of()).get();
    assertThat(scanTable(snapshot, "id")).containsExactly("1", "2");
    assertThat(snapshot.findTable("u")).isNotNull();
    assertThat(catalog.isFresh()).isTrue();
  }

  @Test
  void retiresPartsOfDeletedAndDamagedFilesAndOfRefusedTables() throws Exception {
    Path deleted = files.writeFile("t/a.parquet", "SELECT 1 AS id");
    Path damaged = files.writeFile("u/a.parquet", "SELECT 2 AS id");
    files.writeFile("refused/a.parquet", "SELECT 3 AS id");
    files.writeFile("unchanged/a.parquet", "SELECT 4 AS id");
    RefreshingCatalog catalog = openCatalog();
    long[] obsoleteIds =
        Stream.of("t", "u", "refused")
            .map(name -> TestWorker.listManifests(catalog.getSnapshot().findTable(name)))
            .mapToLong(manifests -> manifests.getFirst().parts().getFirst().id())
            .toArray();
    PartInventory inventory = new PartInventory();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);

    Files.delete(deleted);
    Files.writeString(damaged, "truncated");
    Files.createDirectory(directory.resolve("refused/_delta_log"));
    catalog.refreshSnapshot();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);

    assertThat(inventory.takeObsoleteIds(1)).isEmpty();
    assertThat(inventory.takeObsoleteIds(PartInventory.RETENTION_TIME.toNanos()))
        .containsExactlyInAnyOrder(obsoleteIds);
  }

  @Test
  void keepsPartsDuringOutage() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog = startCatalog();
    PartInventory inventory = new PartInventory();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);

    Path moved = Files.move(directory, Path.of(directory + "-unmounted"));
    worker.advanceTime(SCHEDULE.getMaxAge().plusSeconds(1));
    CatalogSnapshot expired = catalog.refreshTables(List.of("t")).get();
    Files.move(moved, directory);
    assertFailure(() -> scanTable(expired, "id"), SqlState.SNAPSHOT_TOO_OLD, "could not read");
    inventory.updateSnapshot(expired, 0);

    assertThat(inventory.takeObsoleteIds(PartInventory.RETENTION_TIME.toNanos())).isEmpty();
    assertThat(inventory.listLiveIds()).hasSize(1);
  }

  @Test
  void failsTableWhoseFilesExceedMemoryUntilTheyAreDeleted() throws Exception {
    Path original = files.writeFile("t/a.parquet", "SELECT 1 AS id");
    files.writeFile("u/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog =
        new TestWorker(directory.toString(), 1 << 20).getStorage().openCatalog("tenant_id");
    for (int index = 0; index < 1100; index++) {
      Files.createLink(directory.resolve("t/" + index + ".parquet"), original);
    }
    assertThatThrownBy(() -> refreshAndReadIds(catalog)).hasMessageContaining("at most 744 files");
    assertThat(worker.readTable(catalog.getSnapshot().findTable("u"))).hasSize(1);
    for (int index = 0; index < 1099; index++) {
      Files.delete(directory.resolve("t/" + index + ".parquet"));
    }
    assertThat(refreshAndReadIds(catalog)).containsExactly(1L, 1L);
  }

  @Test
  void estimatesStatisticsFromFooters() throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT i AS id, CASE WHEN i % 4 > 0 THEN 'v' || i % 7 END AS name FROM range(10000) t(i)",
        "ROW_GROUP_SIZE 2048");
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    assertThat(table.getStatistics(0))
        .isEqualTo(new ColumnStatistics(Value.fromLong(0), Value.fromLong(9999), 0, 10000));
    assertThat(table.getStatistics(1))
        .isEqualTo(new ColumnStatistics(Value.fromText("v0"), Value.fromText("v6"), 0.25, 7));
  }

  /** Returns a catalog whose timer never fires. */
  private RefreshingCatalog startCatalog() {
    RefreshingCatalog catalog = openCatalog();
    catalog.startRefreshing(SCHEDULE, (_, _) -> () -> {});
    return catalog;
  }

  private List<Long> refreshAndReadIds(RefreshingCatalog catalog) {
    catalog.refreshSnapshot();
    return worker.readTable(catalog.getSnapshot().findTable("t")).stream()
        .map(row -> row.getFirst().toLong())
        .toList();
  }
}
