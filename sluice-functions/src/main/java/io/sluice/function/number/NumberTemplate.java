package io.sluice.function.number;

import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.TemplateText;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The template of {@code to_char} for numbers and of {@code to_number}.
 *
 * @param tokens keywords in upper case except for {@code th}, and single literal characters after a
 *     double quote
 * @param shift the power of ten by which V multiplies
 * @param firstZero the index among the digits of the first 0 before the point, or -1. A 9 after V
 *     does not count.
 * @param lastZero the index among the digits of the last 0, or -1
 */
record NumberTemplate(
    List<String> tokens,
    Set<String> keywords,
    int integerDigitCount,
    int fractionDigitCount,
    int shift,
    int firstZero,
    int lastZero) {
  private static final Pattern KEYWORD =
      Pattern.compile(
          "EEEE|FM|MI|PL|PR|RN|SG|SP|TH|eeee|fm|mi|pl|pr|rn|sg|sp|th|[09,.BCDGLSVbcdglsv]");

  static NumberTemplate getTemplate(Row row) {
    return row.getPrepared(
        1, 1, NumberTemplate.class, current -> parseTemplate(current.getText(1)));
  }

  static boolean isDigit(String token) {
    return token.equals("9") || token.equals("0");
  }

  boolean hasKeyword(String keyword) {
    return keywords.contains(keyword);
  }

  static NumberTemplate parseTemplate(String template) {
    List<String> tokens = splitTokens(template);
    Set<String> keywords = new HashSet<>();
    StringBuilder digits = new StringBuilder();
    int point = -1;
    int shift = 0;
    int firstZero = -1;
    for (String token : tokens) {
      checkToken(token, keywords);
      keywords.add(token);
      if (token.equals("0") && firstZero < 0 && point < 0) {
        firstZero = digits.length() - shift;
      }
      digits.append(isDigit(token) ? token : "");
      point = token.equals(".") ? digits.length() : point;
      shift += token.equals("9") && keywords.contains("V") ? 1 : 0;
    }
    int integerDigitCount = point < 0 ? digits.length() : point;
    return new NumberTemplate(
        tokens,
        keywords,
        integerDigitCount,
        digits.length() - integerDigitCount,
        shift,
        firstZero,
        digits.lastIndexOf("0"));
  }

  /** D and G become their forms in the C locale. */
  private static List<String> splitTokens(String template) {
    TemplateText.checkLength(template);
    List<String> tokens = new ArrayList<>();
    Matcher matcher = KEYWORD.matcher(template);
    for (int position = 0; position < template.length(); ) {
      if (matcher.region(position, template.length()).lookingAt()) {
        String keyword =
            matcher.group().equals("th") ? "th" : matcher.group().toUpperCase(Locale.ROOT);
        tokens.add(keyword.equals("D") ? "." : keyword.equals("G") ? "," : keyword);
        position = matcher.end();
      } else {
        position =
            TemplateText.readLiteral(template, position, character -> tokens.add('"' + character));
      }
    }
    return tokens;
  }

  private static void checkToken(String token, Set<String> earlierTokens) {
    List<String> conflicts =
        switch (token) {
          case "RN", "EEEE" ->
              throw QueryException.createUnsupported("number template pattern " + token);
          case "9", "0" -> List.of("PR");
          case "." -> List.of(".", "V");
          case "V" -> List.of(".");
          case "S" -> List.of("S", "MI", "PL", "SG", "PR");
          case "MI", "PL", "SG" -> List.of("S", "PR");
          case "PR" -> List.of("S", "MI", "PL", "SG");
          default -> List.of();
        };
    for (String conflict : conflicts) {
      if (earlierTokens.contains(conflict)) {
        throw new QueryException(
            SqlState.SYNTAX_ERROR,
            "a number template cannot have \"%s\" after \"%s\"".formatted(token, conflict));
      }
    }
  }
}
