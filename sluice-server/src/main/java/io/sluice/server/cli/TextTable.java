package io.sluice.server.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Aligns rows in columns for a terminal. Numbers are right-aligned. */
final class TextTable {
  private static final Pattern NUMBER = Pattern.compile("(-?\\d[\\d.]*(e[+-]\\d+)?)?");

  private final List<String> header;
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;
  private final boolean[] hasText;

  TextTable(List<String> header) {
    this.header = header;
    this.widths = header.stream().mapToInt(TextTable::measureWidth).toArray();
    this.hasText = new boolean[widths.length];
  }

  void addRow(List<String> row) {
    for (int column = 0; column < widths.length; column++) {
      String text = row.get(column);
      widths[column] = Math.max(widths[column], measureWidth(text));
      hasText[column] |= !NUMBER.matcher(text).matches();
    }
    rows.add(row);
  }

  void printTable(PrintWriter output) {
    printRow(output, header);
    List<String> rules = new ArrayList<>();
    for (int width : widths) {
      rules.add("-".repeat(width + 2));
    }
    output.println(String.join("+", rules));
    rows.forEach(row -> printRow(output, row));
  }

  private void printRow(PrintWriter output, List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      String text = row.get(column);
      String padding = " ".repeat(widths[column] - measureWidth(text));
      line.append(column == 0 ? " " : " | ");
      line.append(hasText[column] ? text + padding : padding + text);
    }
    output.println(line.toString().stripTrailing());
  }

  private static int measureWidth(String text) {
    return text.codePointCount(0, text.length());
  }
}
