package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import io.sluice.storage.store.LocationRedactor;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DirectoryTableTest extends CatalogFixture {
  @Test
  void recognizesDataFilesByContentAndCountsTheOthers() throws Exception {
    for (String name :
        List.of(
            "a.parquet.gzip",
            "part-0.c000",
            "000000_0",
            "b.dat",
            "_temporary/c.parquet",
            "_tmp_day=2/c.parquet",
            "_tenant=7.parquet",
            "d.parquet.tmp")) {
      files.writeFile("t/" + name, "SELECT '%s' AS name".formatted(name));
    }
    for (String name : List.of("_SUCCESS", ".a.parquet.crc", "README.md", "manifest")) {
      writeText("t/" + name, "not Parquet");
    }
    writeText("t/empty.parquet", "");
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "name"))
        .containsExactly("000000_0", "a.parquet.gzip", "b.dat", "part-0.c000");
    assertThat(catalog.getTableStatuses().get("t").skippedFileCount()).isEqualTo(4);
  }

  @Test
  void findsEachTenantAmongDirectoriesInTextOrder() throws Exception {
    Path original = files.writeFile(".original.parquet", "FROM range(50) t(id)");
    for (int index = 0; index < 600; index++) {
      Files.copy(
          original,
          Files.createDirectories(directory.resolve("t/tenant_id=" + index % 120))
              .resolve(index + ".parquet"));
    }
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    for (int tenant = 0; tenant < 120; tenant++) {
      assertThat(scanTable(snapshot, "id", "tenant_id=" + tenant)).hasSize(250);
    }
  }

  @Test
  void keepsSchemaOfEmptyTable() throws Exception {
    Path path = files.writeFile("t/a.parquet", "SELECT 1 AS id WHERE false");
    RefreshingCatalog catalog = openCatalog();
    Files.delete(path);
    assertThat(refreshAndScan(catalog, "id")).isEmpty();
    assertThat(catalog.getSnapshot().findTable("t").getColumns())
        .containsExactly(new Column("id", DataType.INTEGER));
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json,Delta Lake",
    "v2/.hoodie/hoodie.properties,Hudi",
    "_spark_metadata/0,Spark",
    "events/metadata/v1.metadata.json,Iceberg",
    "snapshot/snapshot-1,Paimon",
    "delta_0000002_0000002_0000/000000_0,Hive ACID",
    "delta_1_1/5d4b2c1a9e8f7a6b-3c2d1e0f00000000_1234567_data.0.parq,Hive ACID",
    "day=1/base_12/5d4b2c1a9e8f7a6b-3c2d1e0f00000000_1234567_data.0.parq,Hive ACID"
  })
  void refusesTableFormatByName(String marker, String format) throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog = openCatalog();
    writeText("t/" + marker, "{}");
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.FEATURE_NOT_SUPPORTED, format);
  }

  @Test
  void readsPlainDirectoriesNamedLikeWriteIds() throws Exception {
    files.writeFile("t/base_2024/a.parquet", "SELECT 1 AS id");
    files.writeFile("t/delta_2025_1/a.parquet", "SELECT 2 AS id");
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"_delta_log/0.json,Delta Lake", "metadata/v1.metadata.json,Iceberg"})
  void refusesDataLocationThatIsItselfTable(String marker, String format) throws Exception {
    files.writeFile("data/a.parquet", "SELECT 1 AS id");
    writeText(marker, "{}");
    assertFailure(this::openCatalog, SqlState.FEATURE_NOT_SUPPORTED, format);
  }

  @Test
  void failsOnlyPartitionsWithUnreadableFiles() throws Exception {
    files.writeFile("t/tenant_id=1/a.parquet", "SELECT 1 AS id");
    writeText("t/tenant_id=2/b.parquet", "PAR1 damaged footer PAR1");
    writeText("t/tenant_id=3/c.orc", "ORC\0\1");
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("t/tenant_id=4")).resolve("d.parquet"),
        Path.of("missing"));
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id", "tenant_id=1")).containsExactly("1");
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.DATA_CORRUPTED, "b.parquet");
    assertFailure(
        () -> refreshAndScan(catalog, "id", "tenant_id=3"),
        SqlState.FEATURE_NOT_SUPPORTED,
        "ORC file");
    assertFailure(
        () -> refreshAndScan(catalog, "id", "tenant_id=4"), SqlState.IO_ERROR, "d.parquet");
    for (int tenant = 2; tenant <= 4; tenant++) {
      String condition = "tenant_id=" + tenant;
      assertThatThrownBy(() -> scanTable(catalog.getSnapshot(), "id", condition))
          .isInstanceOfSatisfying(
              QueryException.class,
              failure ->
                  assertThat(LocationRedactor.redactFailure(failure))
                      .hasMessageContaining("(location hidden)")
                      .hasMessageNotContaining("tenant_id"));
    }
    assertThat(catalog.getTableStatuses().get("t").unreadableFileCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20_000, 200_000})
  void failsOnlyTenantsWithDamagedPages(int rowCount) throws Exception {
    String rows = "SELECT %d AS tenant_id, i AS id FROM range(%d) t(i)";
    files.writeFile("t/a.parquet", rows.formatted(1, rowCount));
    Path damaged = files.writeFile("t/b.parquet", rows.formatted(2, rowCount));
    Files.write(damaged, new byte[100], StandardOpenOption.WRITE);
    RefreshingCatalog catalog = openCatalog();
    for (int round = 0; round < 5; round++) {
      assertThat(refreshAndScan(catalog, "id", "tenant_id=1", "id=7")).containsExactly("7");
      assertFailure(
          () -> refreshAndScan(catalog, "id", "tenant_id=2"), SqlState.DATA_CORRUPTED, "b.parquet");
    }
  }

  @Test
  void toleratesHalfWrittenFileOnlyUntilWriteTimeout() throws Exception {
    byte[] content = Files.readAllBytes(files.writeFile("t/a.parquet", "SELECT 1 AS id"));
    RefreshingCatalog catalog = openCatalog();
    Path partial = Files.write(directory.resolve("t/b.parquet"), Arrays.copyOf(content, 40));
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
    worker.advanceTime(DirectoryTable.WRITE_TIMEOUT);
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.DATA_CORRUPTED, "b.parquet");
    Files.write(partial, content);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1", "1");
  }

  @Test
  void leavesOutFileThatIsBeingWrittenAtStartUp() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    Path partial = writeText("t/b.parquet", "PAR1");
    CompletableFuture<RefreshingCatalog> opened = CompletableFuture.supplyAsync(this::openCatalog);
    while (!opened.isDone()) {
      Files.write(partial, new byte[16], StandardOpenOption.APPEND);
      Thread.sleep(10);
    }
    assertThat(scanTable(opened.get().getSnapshot(), "id")).containsExactly("1");
  }

  @Test
  void neverSkipsFileThatWasTruncated() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    Path second = files.writeFile("t/b.parquet", "SELECT 2 AS id");
    RefreshingCatalog catalog = openCatalog();
    Files.write(second, Arrays.copyOf(Files.readAllBytes(second), 40));
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.DATA_CORRUPTED, "b.parquet");
    assertFailure(() -> refreshAndScan(openCatalog(), "id"), SqlState.DATA_CORRUPTED, "b.parquet");
  }

  @Test
  void missesNoRowsWhileFilesAreRewritten() throws Exception {
    int fileCount = 1500;
    Path original = files.writeFile(".original.parquet", "SELECT 1 AS id");
    Path table = Files.createDirectory(directory.resolve("t"));
    for (int index = 0; index < fileCount; index++) {
      Files.copy(original, table.resolve(index + ".parquet"));
    }
    RefreshingCatalog catalog = openCatalog();
    FutureTask<Void> rewrite =
        new FutureTask<>(() -> {
          for (int index = 0; index < fileCount; index++) {
            Files.copy(original, table.resolve((fileCount + index) + ".parquet"));
            Files.delete(table.resolve(index + ".parquet"));
            Thread.sleep(index % 10 == 0 ? 10 : 0);
          }
          return null;
        });
    Thread.ofPlatform().start(rewrite);
    while (!rewrite.isDone()) {
      catalog.refreshSnapshot();
      assertThat(catalog.getSnapshot().findTable("t").getRowCount())
          .isGreaterThanOrEqualTo(fileCount);
    }
    rewrite.get();
    assertThat(refreshAndScan(catalog, "id")).hasSize(fileCount);
  }

  @ParameterizedTest
  @CsvSource({
    "t/a/batch,t/z/y/batch,20",
    "t/a/batch/0.parquet,t/z/y/0.parquet,20",
    "t,.t,20",
    "t/a/batch/0.parquet,t/z/y/0.parquet,400"
  })
  void countsEachRowOnceWhilePathMovesBackAndForth(String first, String second, int fileCount)
      throws Exception {
    Path original = files.writeFile(".original.parquet", "SELECT 1 AS id");
    for (String name : List.of("a/batch", "m", "z/y")) {
      Path parent = Files.createDirectories(directory.resolve("t/" + name));
      for (int index = 0; index < fileCount; index++) {
        Files.copy(original, parent.resolve(name.length() + "-" + index + ".parquet"));
      }
    }
    Files.copy(original, directory.resolve("t/a/batch/0.parquet"));
    RefreshingCatalog catalog = openCatalog();
    FutureTask<Void> moves =
        new FutureTask<>(() -> {
          for (int index = 0; index < 400; index++) {
            Files.move(directory.resolve(first), directory.resolve(second));
            Thread.sleep(index % 2);
            Files.move(directory.resolve(second), directory.resolve(first));
            Thread.sleep(index % 40 == 0 ? 30 : 0);
          }
          return null;
        });
    Thread.ofPlatform().start(moves);
    while (!moves.isDone()) {
      assertThat(catalog.refreshTables(List.of("t")).get().findTable("t").getRowCount())
          .isEqualTo(3 * fileCount + 1);
    }
    moves.get();
  }

  @Test
  void failsScanOfFileWhosePathIsNotUtf8() throws Exception {
    Path original = files.writeFile("t/city=Berlin/a.parquet", "SELECT 1 AS id");
    RefreshingCatalog catalog = openCatalog();
    Path parent = Path.of(URI.create(directory.toUri() + "t/city=M%FCnchen"));
    Files.copy(original, Files.createDirectory(parent).resolve("a.parquet"));
    catalog.refreshSnapshot();
    worker.advanceTime(TableFile.READ_ERROR_TIMEOUT);
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.IO_ERROR, "UTF-8");
    assertThat(refreshAndScan(catalog, "id", "city=Berlin")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesFilesWhileUnreadableOnesKeepArriving(boolean hasNewPartitions) throws Exception {
    Path original = files.writeFile("t/city=Berlin/a.parquet", "SELECT 0 AS id");
    RefreshingCatalog catalog = openCatalog();
    List<Integer> rowCounts = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      Path parent =
          Files.createDirectories(
              directory.resolve("t/city=Other" + (hasNewPartitions ? index : 0)));
      Files.copy(original, Path.of(URI.create(parent.toUri() + "" + index + "%FC.parquet")));
      Files.copy(original, original.resolveSibling(index + ".parquet"));
      rowCounts.add(refreshAndScan(catalog, "id", "city=Berlin").size());
      worker.advanceTime(TableFile.READ_ERROR_TIMEOUT.dividedBy(2));
    }
    assertThat(rowCounts)
        .isEqualTo(hasNewPartitions ? List.of(1, 1, 4, 4, 4, 7) : List.of(1, 1, 4, 5, 6, 7));
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.IO_ERROR, "UTF-8");
  }

  @Test
  void warnsOfCompleteFileThatKeepsTemporaryName() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    writeText("t/notes.bak", "not a Parquet file");
    RefreshingCatalog catalog = openCatalog();
    files.writeFile("t/b.part", "SELECT 2 AS id");
    catalog.refreshSnapshot();
    assertThat(catalog.getSnapshot().getWarnings()).isEmpty();
    worker.advanceTime(DirectoryTable.TEMPORARY_FILE_TIMEOUT);
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
    SkipWarning warning = catalog.getSnapshot().getWarnings().get("t");
    assertThat(warning.formatMessage("t", true)).contains("file_count=1", "b.part");
    assertThat(warning.formatMessage("t", false)).doesNotContain("b.part");
    assertThat(openCatalog().getSnapshot().getWarnings()).containsEntry("t", warning);
  }

  /** The file is sparse. It is truncated at the end, which stops its hashing. */
  @Test
  void keepsRefreshingWhileFilesAreHashedForAnotherCopy() throws Exception {
    Path path = files.writeFile("t/part=1/a.parquet", "SELECT 1 AS id");
    byte[] content = Files.readAllBytes(path);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(1L << 40);
      file.write(content);
      RefreshingCatalog catalog = openCatalog();
      catalog.addReaderOrigin("another copy");
      files.writeFile("t/part=2/b.parquet", "SELECT 2 AS id");
      try {
        CompletableFuture.runAsync(catalog::refreshSnapshot).get(30, TimeUnit.SECONDS);
        assertThat(scanTable(catalog.getSnapshot(), "id", "part=2")).containsExactly("2");
      } finally {
        file.setLength(0);
      }
    }
  }

  @Test
  void readsPartitionsBelowFileUri() throws Exception {
    files.writeFile("t/tenant_id=1/a.parquet", "SELECT 2 AS id");
    worker = new TestWorker(directory.toUri().toString(), 1 << 28);
    assertThat(refreshAndScan(openCatalog(), "tenant_id", "id")).containsExactly("1|2");
  }

  @ParameterizedTest
  @CsvSource({"INTEGER[],[]", "STRUCT(a INTEGER),{'a': NULL}"})
  void fitsNestedColumnOfNullsToAnyType(String type, String valueWithoutLeaves) throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    files.writeFile("t/b.parquet", "SELECT NULL::%s AS id FROM range(2)".formatted(type));
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "id")).containsExactly("", "", "1");
    files.writeFile("t/c.parquet", "SELECT %s::%s AS id".formatted(valueWithoutLeaves, type));
    assertFailure(() -> refreshAndScan(catalog, "id"), SqlState.DATATYPE_MISMATCH, "id");
  }
}
