package io.sluice.sql.parser;

import io.sluice.sql.parser.grammar.SqlParser.IdentifierListContext;
import io.sluice.sql.parser.grammar.SqlParser.QualifiedNameContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for names. */
public final class Identifiers {
  private Identifiers() {}

  /** Folds an unquoted name: only ASCII letters become lower case. */
  public static String foldCase(String name) {
    char[] characters = name.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  /**
   * Returns the {@code candidates} of one scope that {@code name} denotes: those with exactly that
   * name, or else those whose names fold to it. Parquet files often use mixed case.
   */
  public static <T> List<T> listMatches(
      String name, Collection<T> candidates, Function<T, String> nameGetter) {
    List<T> matches =
        candidates.stream().filter(each -> nameGetter.apply(each).equals(name)).toList();
    return !matches.isEmpty()
        ? matches
        : candidates.stream().filter(each -> foldsTo(nameGetter.apply(each), name)).toList();
  }

  /** Returns {@code values}, followed by each folded name that denotes exactly one of them. */
  public static <T> Map<String, T> addFoldedNames(Map<String, T> values) {
    Map<String, T> result = new LinkedHashMap<>(values);
    values.keySet().stream()
        .collect(Collectors.groupingBy(Identifiers::foldCase, TreeMap::new, Collectors.toList()))
        .forEach((name, spellings) -> {
          if (listMatches(name, spellings, Function.identity()).size() == 1) {
            result.putIfAbsent(name, values.get(spellings.getFirst()));
          }
        });
    return result;
  }

  private static boolean foldsTo(String spelling, String name) {
    return spelling.equalsIgnoreCase(name) && foldCase(spelling).equals(name);
  }

  static List<String> listParts(QualifiedNameContext name) {
    List<String> parts = new ArrayList<>();
    parts.add(name.identifier().getText());
    name.label().forEach(label -> parts.add(label.getText()));
    return List.copyOf(parts);
  }

  static List<String> listNames(@Nullable IdentifierListContext names) {
    return names == null
        ? List.of()
        : names.identifier().stream().map(ParserRuleContext::getText).toList();
  }
}
