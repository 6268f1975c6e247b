package io.sluice.sql.parser;

import io.sluice.sql.parser.grammar.SqlParser.IdentifierListContext;
import io.sluice.sql.parser.grammar.SqlParser.QualifiedNameContext;
import java.util.ArrayList;
import java.util.List;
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
