package io.sluice.server.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the cases of {@link SqlLogicTest} on tables whose names and column names start with a
 * capital letter, and requires the same results.
 */
class MixedCaseNamesTest {
  private static final Pattern JSON_KEY = Pattern.compile("\"\\w+\":");

  private static LogicTestNode node;

  @BeforeAll
  static void startNode(@TempDir Path temporaryDirectory) throws IOException, SQLException {
    node =
        new LogicTestNode(
            temporaryDirectory,
            NodeSettings.DEFAULT_ROWS_PER_PARTITION,
            "",
            name -> Character.toUpperCase(name.charAt(0)) + name.substring(1));
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @TestFactory
  List<DynamicTest> createFileTests() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    try (var files =
        Files.newDirectoryStream(
            LogicTestNode.FILE_DIRECTORY, System.getProperty("sluice.logic.files", "*.test"))) {
      for (Path file : files) {
        tests.add(DynamicTest.dynamicTest(file.getFileName().toString(), () -> runFile(file)));
      }
    }
    return tests;
  }

  /** A header and the JSON of a whole row show the stored spelling of a column. */
  private static List<String> foldNames(LogicRecord record, List<String> lines) {
    List<String> folded = new ArrayList<>(lines);
    folded.replaceAll(
        line -> JSON_KEY.matcher(line).replaceAll(key -> key.group().toLowerCase(Locale.ROOT)));
    if (record.directive().contains("header")) {
      folded.set(0, folded.getFirst().toLowerCase(Locale.ROOT));
    }
    return record.sortIfUnordered(folded);
  }

  private static void runFile(Path file) throws IOException, SQLException {
    try (Connection connection = node.openConnection("simple");
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'; SET statement_timeout = '60s'");
      List<String> mismatches =
          LogicRecord.parseFile(file).stream()
              .filter(record -> !record.directive().contains("stored_names"))
              .flatMap(record ->
                  record.findMismatch(connection, lines -> foldNames(record, lines)).stream())
              .toList();
      assertThat(mismatches).withFailMessage("%s", String.join("\n", mismatches)).isEmpty();
    }
  }
}
