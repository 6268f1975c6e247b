package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefreshingCatalogTest {
  @TempDir Path directory;
  private DuckDbFiles files;
  private TestWorker worker;

  @BeforeEach
  void createWorker() throws SQLException {
    files = new DuckDbFiles(directory);
    worker = new TestWorker(directory.toString(), 1 << 28);
  }

  @AfterEach
  void closeDuckDb() throws SQLException {
    files.close();
  }

  @Test
  void mergesAddedAndWidenedColumns() throws Exception {
    files.writeFile(
        "t/a.parquet", "SELECT 1::INTEGER AS \"Id\", 2.5::DECIMAL(4, 1) AS amount, 3 AS ratio");
    files.writeFile(
        "t/b.parquet",
        "SELECT 'x' AS note, 5000000000 AS \"Id\", 0.125::DECIMAL(30, 3) AS amount, 0.5::DOUBLE AS ratio");
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    assertThat(table.getColumns())
        .containsExactly(
            new Column("Id", DataType.BIGINT),
            new Column("amount", DataType.createDecimal(30, 3)),
            new Column("ratio", DataType.DOUBLE),
            new Column("note", DataType.TEXT));
    String expected =
        "(VALUES (1, 2.5, 3, NULL), (5000000000, 0.125, 0.5, 'x')) t(Id, amount, ratio, note)";
    TestWorker.assertSameRows(
        worker.readTable(table), files.readRows(expected, table.getColumns()));
  }

  @Test
  void rejectsIncompatibleColumnTypes() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    files.writeFile("t/b.parquet", "SELECT 'x' AS id");
    assertThatThrownBy(() -> openCatalog().getSnapshot().findTable("t"))
        .hasMessageContaining("b.parquet");
  }

  @Test
  void derivesTypedColumnsFromPartitionDirectories() throws Exception {
    files.writeFile("t/day=2026-01-02/region=a%2Fb+c/shard=07/0.parquet", "SELECT 1 AS id");
    files.writeFile(
        "t/day=__HIVE_DEFAULT_PARTITION__/region=7/shard=-1/0.parquet", "SELECT 2 AS id");
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    assertThat(table.getColumns().stream().map(Column::type))
        .containsExactly(DataType.INTEGER, DataType.DATE, DataType.TEXT, DataType.BIGINT);
    String expected =
        "(VALUES (1, '2026-01-02', 'a/b+c', 7), (2, NULL, '7', -1)) t(id, day, region, shard)";
    TestWorker.assertSameRows(
        worker.readTable(table), files.readRows(expected, table.getColumns()));
  }

  @Test
  void ignoresMarkersAndHiddenFilesAndKeepsSchemaOfEmptyTable() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id WHERE false");
    files.writeFile("t/_temporary/b.parquet", "SELECT 2 AS id");
    for (String name : List.of("_SUCCESS", ".a.parquet.crc", "README.md")) {
      Files.writeString(directory.resolve("t").resolve(name), "not Parquet");
    }
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    assertThat(table.getColumns()).containsExactly(new Column("id", DataType.INTEGER));
    assertThat(worker.readTable(table)).isEmpty();
  }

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
    assertThatThrownBy(() -> worker.readTable(initial.findTable("t")))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState().isRetryable()).isTrue())
        .hasMessageContaining("a.parquet");
  }

  @Test
  void toleratesHalfWrittenFileOnlyUntilWriteTimeout() throws Exception {
    byte[] content = Files.readAllBytes(files.writeFile("t/a.parquet", "SELECT 1 AS id"));
    RefreshingCatalog catalog = openCatalog();
    Path partial = Files.write(directory.resolve("t/b.parquet"), Arrays.copyOf(content, 40));
    assertThat(refreshAndReadIds(catalog)).containsExactly(1L);
    worker.advanceTime(DirectoryTable.WRITE_TIMEOUT);
    assertThatThrownBy(() -> refreshAndReadIds(catalog)).hasMessageContaining("b.parquet");
    Files.write(partial, content);
    assertThat(refreshAndReadIds(catalog)).containsExactly(1L, 1L);
  }

  @Test
  void leavesOutFileThatIsBeingWrittenAtStartUp() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    Path partial = Files.writeString(directory.resolve("t/b.parquet"), "PAR1");
    CompletableFuture<RefreshingCatalog> opened = CompletableFuture.supplyAsync(this::openCatalog);
    while (!opened.isDone()) {
      Files.write(partial, new byte[16], StandardOpenOption.APPEND);
      Thread.sleep(10);
    }
    assertThat(worker.readTable(opened.get().getSnapshot().findTable("t"))).hasSize(1);
  }

  @Test
  void neverSkipsFileThatWasTruncated() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    Path second = files.writeFile("t/b.parquet", "SELECT 2 AS id");
    RefreshingCatalog catalog = openCatalog();
    Files.write(second, Arrays.copyOf(Files.readAllBytes(second), 40));
    assertThatThrownBy(() -> refreshAndReadIds(catalog)).hasMessageContaining("b.parquet");
    assertThatThrownBy(() -> refreshAndReadIds(openCatalog())).hasMessageContaining("b.parquet");
  }

  @Test
  void retiresSetsOfDeletedFilesButNotOfUnreadableTables() throws Exception {
    Path first = files.writeFile("t/a.parquet", "SELECT 1 AS id");
    Path second = files.writeFile("u/a.parquet", "SELECT 2 AS id");
    RefreshingCatalog catalog = openCatalog();
    long deletedId =
        catalog.getSnapshot().findTable("t").getSourceSets().getFirst().getSourceSet().id();
    SetInventory inventory = new SetInventory();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);

    Files.delete(first);
    Files.writeString(second, "truncated");
    catalog.refreshSnapshot();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);

    assertThat(inventory.takeObsoleteIds(1)).isEmpty();
    assertThat(inventory.listLiveIds()).hasSize(2);
    assertThat(inventory.takeObsoleteIds(SetInventory.RETENTION_TIME.toNanos()))
        .containsExactly(deletedId);
    assertThat(inventory.listLiveIds()).hasSize(1).doesNotContain(deletedId);
  }

  @Test
  void readsCopyOfFileThatHasAnotherModificationTime() throws Exception {
    Path path = files.writeFile("t/a.parquet", "SELECT 1 AS id");
    TableSnapshot table = openCatalog().getSnapshot().findTable("t");
    Files.setLastModifiedTime(path, FileTime.fromMillis(1000));
    assertThat(worker.readTable(table)).hasSize(1);
    files.writeFile("t/a.parquet", "SELECT 2 AS id");
    assertThatThrownBy(() -> new TestWorker(directory.toString(), 1 << 28).readTable(table))
        .hasMessageContaining("replaced");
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
    assertThatThrownBy(() -> refreshAndReadIds(catalog)).hasMessageContaining("at most 1024 files");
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

  private RefreshingCatalog openCatalog() {
    return worker.getStorage().openCatalog("tenant_id");
  }

  private List<Long> refreshAndReadIds(RefreshingCatalog catalog) {
    catalog.refreshSnapshot();
    return worker.readTable(catalog.getSnapshot().findTable("t")).stream()
        .map(row -> row.getFirst().toLong())
        .toList();
  }
}
