package io.sluice.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One query of a workload. Light queries are drawn in proportion to {@code weight}. */
public record QueryTemplate(String name, boolean heavy, int weight, TextTemplate sql) {
  private static final Pattern HEADER =
      Pattern.compile("\\s*-- class: (light|heavy)\\s+-- weight: ([1-9]\\d*)\\s+");

  /** Parses a query file. The header is removed, so an engine never sees the class. */
  static QueryTemplate parseFile(Path file) throws IOException {
    String text = Files.readString(file);
    Matcher header = HEADER.matcher(text);
    if (!header.lookingAt()) {
      throw new IOException(
          "Query file %s must start with the lines '-- class: light' (or heavy) and '-- weight: N'"
              .formatted(file));
    }
    return new QueryTemplate(
        file.getFileName().toString().replaceFirst("\\.sql$", ""),
        header.group(1).equals("heavy"),
        Integer.parseInt(header.group(2)),
        TextTemplate.parseText(text.substring(header.end()).strip()));
  }
}
