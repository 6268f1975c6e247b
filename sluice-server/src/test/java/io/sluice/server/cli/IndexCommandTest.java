package io.sluice.server.cli;

import static io.sluice.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.server.node.TestNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexCommandTest {
  private static final String ROWS = "SELECT i % 3 AS tenant_id, i FROM range(9000) t(i)";

  @TempDir Path directory;

  @BeforeEach
  void writeTable() throws Exception {
    TestNode.writeFile(directory, "events/a.parquet", ROWS);
  }

  @Test
  void writesOnlyWhatAnEarlierRunHasLeft() throws Exception {
    assertThat(runIndex("data", "store").output()).contains("100%  9,000 of 9,000 rows");
    List<Path> objects = listDataObjects();

    assertThat(runIndex("data", "store").exitStatus()).isZero();
    assertThat(listDataObjects()).isNotEmpty().isEqualTo(objects);

    TestNode.writeFile(directory, "events/b.parquet", ROWS);
    CommandResult result = runIndex("data", "store");
    assertThat(result.exitStatus()).isZero();
    assertThat(result.output()).contains("100%  18,000 of 18,000 rows");
  }

  @Test
  void keepsTheColumnsThatAnEarlierRunHasDeclared() throws Exception {
    TestNode.writeFile(
        directory,
        "orders/a.parquet",
        "SELECT *, DATE '2026-01-01' AS created, created + i::INT AS paid FROM (" + ROWS + ")");
    assertThat(runIndex("data", "store", "--time-columns=orders=paid").exitStatus()).isZero();
    List<Path> objects = listDataObjects();

    assertThat(runIndex("data", "store").exitStatus()).isZero();

    assertThat(listDataObjects()).isEqualTo(objects);
  }

  @Test
  void buildsADamagedStoreAgain() throws Exception {
    assertThat(runIndex("data", "store").exitStatus()).isZero();
    for (Path object : listDataObjects()) {
      Files.delete(object);
    }
    TestNode.writeFile(directory, "events/b.parquet", ROWS);

    CommandResult result = runIndex("data", "store");

    assertThat(result.exitStatus()).isZero();
    assertThat(result.output()).contains("100%  18,000 of 18,000 rows");
  }

  @Test
  void refusesTheStoreOfOtherData() throws Exception {
    assertThat(runIndex("data", "store").exitStatus()).isZero();
    Files.createDirectory(directory.resolve("other"));

    assertFailure(runIndex("other", "store"), directory.resolve("data").toString());
  }

  @Test
  void refusesAStoreAmongTheTables() {
    assertFailure(runIndex("data", "data/store"), "overlaps the tables");
    assertThat(directory.resolve("data/store")).doesNotExist();
  }

  @Test
  void reportsAStoreThatCannotBeCreated() throws Exception {
    Files.createFile(directory.resolve("file"));

    assertFailure(runIndex("data", "file/store"), "file/store");
  }

  @Test
  void reportsAStoreThatTakesNoDataObject() throws Exception {
    Files.createFile(Files.createDirectory(directory.resolve("store")).resolve("data"));

    assertFailure(runIndex("data", "store"), "the segment store is incomplete", "store/data");
  }

  @Test
  void namesAFileThatCannotBeDecodedAndIndexesTheOthers() throws Exception {
    TestNode.writeFile(directory, "events/b.parquet", ROWS);
    try (var file =
        new RandomAccessFile(directory.resolve("data/events/b.parquet").toFile(), "rw")) {
      file.seek(4);
      file.write("\u007f".repeat(16).getBytes(StandardCharsets.UTF_8));
    }

    CommandResult result = runIndex("data", "store");

    assertFailure(result, "b.parquet");
    assertThat(result.output()).contains("9,000 of 18,000 rows");
  }

  private CommandResult runIndex(String data, String store, String... flags) {
    Stream<String> arguments =
        Stream.of(
            "index",
            "--data=" + directory.resolve(data),
            "--segment-store=" + directory.resolve(store),
            "--threads=1",
            "--memory=512MB");
    return runCommand(Stream.concat(arguments, Stream.of(flags)).toArray(String[]::new));
  }

  private List<Path> listDataObjects() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("store/data"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static void assertFailure(CommandResult result, String... expectedTexts) {
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput()).contains(expectedTexts).doesNotContain("\tat ");
  }
}
