package io.sluice.bench.fuzz;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The templates of {@code grammar.txt}, by symbol. Immutable. */
final class Grammar {
  /** Marks a template that only PostgreSQL can check. */
  static final String POSTGRES_PREFIX = "!";

  private final Map<String, List<String>> templates = new HashMap<>();

  Grammar(boolean includesPostgresTemplates) {
    List<String> section = new ArrayList<>();
    for (String line : FuzzData.readResource("grammar.txt").lines().toList()) {
      if (line.startsWith("[")) {
        section =
            templates.computeIfAbsent(line.substring(1, line.length() - 1), _ -> new ArrayList<>());
      } else if (!line.isEmpty()
          && !line.startsWith("#")
          && (includesPostgresTemplates || !line.startsWith(POSTGRES_PREFIX))) {
        section.add(line);
      }
    }
  }

  List<String> getTemplates(String symbol) {
    return templates.getOrDefault(symbol, List.of());
  }
}
