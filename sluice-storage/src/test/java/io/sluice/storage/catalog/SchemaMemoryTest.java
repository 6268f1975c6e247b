package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaMemoryTest extends CatalogFixture {
  @Test
  void sharesEqualColumnsOfDifferentSchemas() throws Exception {
    writeFiles("shared");
    worker = new TestWorker(directory.toString(), 8 << 20);
    assertThat(refreshAndScan(openCatalog(), "id")).hasSize(60);
  }

  @Test
  void refusesSchemasThatDoNotFitUntilTheirFilesLeave() throws Exception {
    List<Path> paths = writeFiles("own%d");
    worker = new TestWorker(directory.toString(), 8 << 20);
    RefreshingCatalog catalog = openCatalog();
    assertFailure(
        () -> catalog.getSnapshot().selectSplits("t", List.of(), List.of()),
        SqlState.OUT_OF_MEMORY,
        "no memory for table");
    for (Path path : paths.subList(1, paths.size())) {
      Files.delete(path);
    }
    assertThat(refreshAndScan(catalog, "id")).containsExactly("0");
  }

  @Test
  void leavesMemoryOfRefusedTableToOthers() throws Exception {
    writeFiles("own%d");
    worker = new TestWorker(directory.toString(), 8 << 20);
    RefreshingCatalog catalog = openCatalog();
    assertFailure(
        () -> catalog.getSnapshot().selectSplits("t", List.of(), List.of()),
        SqlState.OUT_OF_MEMORY,
        "no memory for table");
    PinnedMemory others = new PinnedMemory(worker.getPool());
    assertThat(others.tryResize(others.getLimitBytes())).isTrue();
  }

  @Test
  void refusesDirectoriesThatDoNotFitUntilTheyLeave() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    for (int index = 0; index < 8000; index++) {
      Files.createDirectories(directory.resolve("t/empty/" + "x".repeat(240) + index));
    }
    worker = new TestWorker(directory.toString(), 8 << 20);
    RefreshingCatalog catalog = openCatalog();
    assertFailure(
        () -> catalog.getSnapshot().selectSplits("t", List.of(), List.of()),
        SqlState.OUT_OF_MEMORY,
        "its directories");
    Files.move(directory.resolve("t/empty"), directory.resolve(".empty"));
    assertThat(refreshAndScan(catalog, "id")).containsExactly("1");
    assertThat(worker.getPool().getQueryBytes()).isZero();
  }

  @Test
  void listsDirectoriesWhileQueriesHoldMostOfThePool() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id");
    for (int index = 0; index < 500; index++) {
      Files.createDirectories(directory.resolve("t/empty/" + index));
    }
    worker = new TestWorker(directory.toString(), 8 << 20);
    MemoryAccount query = worker.getPool().createQueryMemory().createAccount();
    query.reserve(worker.getPool().getCapacityBytes() * 4 / 5);
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    query.releaseAll();
    assertThat(scanTable(snapshot, "id")).containsExactly("1");
  }

  /** Concurrent reads also reach this state if the first file in the listing is parsed last. */
  @Test
  void releasesSchemaOfRefreshInWhichNoReadSucceeded() throws Exception {
    Path wide =
        files.writeFile(
            "t/a.parquet", "SELECT 1 AS id, {%s} AS wide".formatted(listMembers("own")));
    PinnedMemory others = new PinnedMemory(worker.getPool());
    assertThat(others.tryResize(others.getLimitBytes() * 31 / 32 - (32 << 10))).isTrue();
    RefreshingCatalog catalog = openCatalog();
    assertFailure(
        () -> catalog.getSnapshot().selectSplits("t", List.of(), List.of()),
        SqlState.OUT_OF_MEMORY,
        "no memory for table");

    Files.delete(wide);
    files.writeFile("t/b.parquet", "SELECT 2 AS id");

    assertThat(refreshAndScan(catalog, "id")).containsExactly("2");
  }

  @Test
  void reservesRowGroups() throws Exception {
    Path first =
        files.writeFile(
            "t/a.parquet", "SELECT 1 AS id FROM range(2048 * 100)", "ROW_GROUP_SIZE 2048");
    PinnedMemory others = new PinnedMemory(worker.getPool());
    assertThat(others.tryResize(others.getLimitBytes() * 31 / 32 - (32 << 10))).isTrue();
    for (int index = 0; index < 9; index++) {
      Files.copy(first, first.resolveSibling(index + ".parquet"));
    }

    assertFailure(
        () -> openCatalog().getSnapshot().selectSplits("t", List.of(), List.of()),
        SqlState.OUT_OF_MEMORY,
        "no memory for table");
  }

  private static String listMembers(String prefix) {
    return IntStream.range(0, 300)
        .mapToObj(index -> "%s_%d: 1".formatted(prefix, index))
        .collect(Collectors.joining(", "));
  }

  /** Writes 60 files with one column of their own, and a struct whose 300 members have a prefix. */
  private List<Path> writeFiles(String prefixFormat) throws Exception {
    List<Path> paths = new ArrayList<>();
    for (int number = 0; number < 60; number++) {
      String members = listMembers(prefixFormat.formatted(number));
      paths.add(
          files.writeFile(
              "t/%02d.parquet".formatted(number),
              "SELECT %1$d AS id, {%2$s} AS wide, 1 AS extra%1$d".formatted(number, members)));
    }
    return paths;
  }
}
