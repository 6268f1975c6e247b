package io.sluice.server.cli;

import static java.util.stream.Collectors.joining;

import io.sluice.server.cli.QueryClient.Cell;
import io.sluice.server.config.ConfigurationException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Prints a result. CSV and JSON stream; a table is aligned in pages, so memory stays bounded. */
public final class ResultPrinter {
  private static final int PAGE_ROW_COUNT = 10_000;

  /** The layout of the rows. */
  public enum Format {
    TABLE,
    CSV,
    /** An array with one object per row. */
    JSON
  }

  private final Format format;
  private final PrintWriter output;
  private List<String> columnNames = List.of();
  private TextTable table = new TextTable(List.of());
  private long rowCount;

  public ResultPrinter(Format format, PrintWriter output) {
    this.format = format;
    this.output = output;
  }

  public void printHeader(List<String> names) {
    columnNames = names;
    table = new TextTable(names);
    if (format == Format.CSV) {
      output.println(names.stream().map(ResultPrinter::quoteCsv).collect(joining(",")));
    } else if (format == Format.JSON) {
      checkUniqueNames(names);
    }
  }

  public void printRow(List<Cell> row) {
    switch (format) {
      case TABLE -> {
        if (rowCount > 0 && rowCount % PAGE_ROW_COUNT == 0) {
          table.printTable(output);
          table = new TextTable(columnNames);
        }
        table.addRow(row.stream().map(cell -> Objects.toString(cell.text(), "")).toList());
      }
      case CSV ->
          output.println(row.stream().map(cell -> quoteCsv(cell.text())).collect(joining(",")));
      case JSON -> output.append(rowCount == 0 ? "[\n" : ",\n").append(formatObject(row));
    }
    rowCount++;
  }

  /** Completes a verified result. Without this call, JSON output is not well-formed. */
  public void printFooter(QueryClient.EndMarker marker) {
    if (format == Format.TABLE) {
      table.printTable(output);
      output.println(marker.formatSummary());
    } else if (format == Format.JSON) {
      output.println(rowCount == 0 ? "[]" : "\n]");
    }
  }

  /** JSON parsers keep only one value of a duplicate key. */
  private static void checkUniqueNames(List<String> names) {
    Set<String> uniqueNames = new HashSet<>();
    for (String name : names) {
      if (!uniqueNames.add(name)) {
        throw new ConfigurationException(
            "--format=json cannot print the duplicate column_name=\"%s\"; rename a column with AS"
                .formatted(name));
      }
    }
  }

  private String formatObject(List<Cell> row) {
    StringJoiner object = new StringJoiner(",", "{", "}");
    for (int column = 0; column < row.size(); column++) {
      Cell cell = row.get(column);
      String value =
          switch (cell.token()) {
            case VALUE_STRING -> JsonMapper.shared().writeValueAsString(cell.text());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> cell.text();
            default -> cell.token().asString();
          };
      object.add(JsonMapper.shared().writeValueAsString(columnNames.get(column)) + ":" + value);
    }
    return object.toString();
  }

  /** Quotes as PostgreSQL's COPY does: NULL is empty, and the empty string is quoted. */
  private static String quoteCsv(@Nullable String text) {
    if (text == null) {
      return "";
    }
    boolean needsQuotes = text.isEmpty() || text.chars().anyMatch(c -> ",\"\r\n".indexOf(c) >= 0);
    return needsQuotes ? '"' + text.replace("\"", "\"\"") + '"' : text;
  }
}
