package io.sluice.server.logic;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One statement of a SQL logic test file with its expected outcome. Blank lines separate records,
 * and lines before a record that start with {@code #} are comments. The first line is one of:
 *
 * <ul>
 *   <li>{@code statement ok}
 *   <li>{@code statement error SQLSTATE}
 *   <li>{@code query}, optionally with {@code header} (the first expected line has the column
 *       names) or {@code unordered}. After the SQL come {@code ----} and one line for each row,
 *       with {@code |} between values, {@code NULL} for null and {@code (empty)} for an empty line.
 * </ul>
 *
 * <p>{@code stored_names} after {@code query} marks a result that depends on how the files spell
 * their tables and columns.
 */
record LogicRecord(
    String location, List<String> directive, String sql, List<String> expectedLines) {

  static List<LogicRecord> parseFile(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    List<LogicRecord> records = new ArrayList<>();
    int start = 0;
    while (start < lines.size()) {
      if (lines.get(start).isEmpty() || lines.get(start).startsWith("#")) {
        start++;
        continue;
      }
      List<String> body =
          lines.subList(start + 1, lines.size()).stream()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      List<String> sqlLines = body.stream().takeWhile(line -> !line.equals("----")).toList();
      records.add(
          new LogicRecord(
              file.getFileName() + ":" + (start + 1),
              List.of(lines.get(start).split(" ")),
              String.join("\n", sqlLines),
              body.stream().skip(sqlLines.size() + 1L).toList()));
      start += body.size() + 1;
    }
    return records;
  }

  /** Runs the statement and returns how its outcome differs from the expected one, if it does. */
  Optional<String> findMismatch(Connection connection) {
    return findMismatch(connection, UnaryOperator.identity());
  }

  /** Applies {@code normalizer} to the expected and to the actual lines before it compares them. */
  Optional<String> findMismatch(Connection connection, UnaryOperator<List<String>> normalizer) {
    List<String> expected =
        directive.contains("error")
            ? List.of("error " + directive.getLast())
            : sortIfUnordered(expectedLines);
    List<String> actual;
    String detail = "";
    try {
      actual = runStatement(connection);
    } catch (SQLException e) {
      actual = List.of("error " + e.getSQLState());
      detail = " " + e.getMessage();
    }
    return normalizer.apply(actual).equals(normalizer.apply(expected))
        ? Optional.empty()
        : Optional.of(
            "%s%n%s%nexpected: %s%nactual:   %s%s%n"
                .formatted(location, sql, expected, actual, detail));
  }

  /** Returns the result in the format of {@code expectedLines}. */
  List<String> runStatement(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql) ? readLines(statement.getResultSet()) : List.of();
    }
  }

  private List<String> readLines(ResultSet rows) throws SQLException {
    ResultSetMetaData metadata = rows.getMetaData();
    List<String> lines = new ArrayList<>();
    if (directive.contains("header")) {
      List<String> names = new ArrayList<>();
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        names.add(metadata.getColumnLabel(column));
      }
      lines.add(String.join("|", names));
    }
    while (rows.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        values.add(Objects.requireNonNullElse(rows.getString(column), "NULL"));
      }
      String line = String.join("|", values);
      lines.addAll(line.isEmpty() ? List.of("(empty)") : line.lines().toList());
    }
    return directive.getFirst().equals("query") ? sortIfUnordered(lines) : List.of();
  }

  List<String> sortIfUnordered(List<String> lines) {
    return directive.contains("unordered") ? lines.stream().sorted().toList() : lines;
  }
}
