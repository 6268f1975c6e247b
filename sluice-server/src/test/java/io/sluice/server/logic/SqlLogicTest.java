package io.sluice.server.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs every {@code logic/*.test} file, in the format of {@link LogicRecord}, in one session for
 * each partition count. {@code -Dsluice.logic.files=GLOB} selects files.
 */
class SqlLogicTest {
  /** With 0 the planner chooses, which for these small tables is a plan of one stage. */
  private static final List<Integer> PARTITION_COUNTS = List.of(0, 1, 3, 64);

  private static LogicTestNode node;

  /** Its planner chooses the parallel plan for one worker, whose joins share their tables. */
  private static LogicTestNode parallelNode;

  /** It reads all tables from a segment store. */
  private static LogicTestNode indexedNode;

  @BeforeAll
  static void startNode(@TempDir Path temporaryDirectory) throws IOException, SQLException {
    node = new LogicTestNode(temporaryDirectory.resolve("default"));
    parallelNode = new LogicTestNode(temporaryDirectory.resolve("parallel"), 1);
    indexedNode =
        new LogicTestNode(
            temporaryDirectory.resolve("indexed"),
            1,
            "",
            "--segment-store=" + temporaryDirectory.resolve("store"));
  }

  @AfterAll
  static void stopNode() {
    node.close();
    parallelNode.close();
    indexedNode.close();
  }

  @TestFactory
  List<DynamicTest> createFileTests() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    try (var files =
        Files.newDirectoryStream(
            LogicTestNode.FILE_DIRECTORY, System.getProperty("sluice.logic.files", "*.test"))) {
      for (Path file : files) {
        for (int partitionCount : PARTITION_COUNTS) {
          tests.add(
              DynamicTest.dynamicTest(
                  file.getFileName() + " partition_count=" + partitionCount,
                  () -> runFile(node, file, "sluice.partition_count = " + partitionCount)));
        }
        tests.add(
            DynamicTest.dynamicTest(
                file.getFileName() + " rows_per_partition=1",
                () -> runFile(parallelNode, file, "sluice.partition_count = 0")));
        tests.add(
            DynamicTest.dynamicTest(
                file.getFileName() + " segment_store",
                () -> runFile(indexedNode, file, "sluice.partition_count = 0")));
        tests.add(
            DynamicTest.dynamicTest(
                file.getFileName() + " optimizer_rewrites=off",
                () -> runFile(node, file, "sluice.optimizer_rewrites = off")));
      }
    }
    return tests;
  }

  private static void runFile(LogicTestNode target, Path file, String setting)
      throws IOException, SQLException {
    try (Connection connection = target.openConnection("simple");
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'; SET statement_timeout = '60s'; SET " + setting);
      List<String> mismatches =
          LogicRecord.parseFile(file).stream()
              .flatMap(record -> record.findMismatch(connection).stream())
              .toList();
      assertThat(mismatches)
          .withFailMessage("%s%n%s", setting, String.join("\n", mismatches))
          .isEmpty();
    }
  }
}
