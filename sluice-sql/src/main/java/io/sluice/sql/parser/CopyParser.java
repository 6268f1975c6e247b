package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.CopyOptions;
import io.sluice.sql.ast.CopyOptions.Format;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.ast.Statement.QueryText;
import io.sluice.sql.parser.grammar.SqlParser;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Parses COPY from its tokens. It runs on a network thread, so it only finds the extent of the
 * query, which the planner parses if its plan is not cached.
 */
final class CopyParser {
  private static final Set<String> OPTION_NAMES =
      Set.of("format", "header", "delimiter", "null", "quote", "escape", "force_quote", "encoding");
  private static final Set<String> CSV_OPTION_NAMES = Set.of("quote", "escape", "force_quote");

  private static final String KEY_OPTION_NAME = "idempotency_key";

  private final QueryText source;
  private final List<ScannedToken> tokens;
  private final Map<String, String> options = new LinkedHashMap<>();
  private @Nullable List<String> quotedColumns = List.of();
  private int index = 1;
  private boolean isInput;

  private CopyParser(QueryText source) {
    this.source = source;
    this.tokens = ScannedToken.scanTokens(source.sql());
  }

  /** Parses {@code source}, whose first token is COPY. */
  static Statement parseCopy(QueryText source) {
    return new CopyParser(source).parseStatement();
  }

  private Statement parseStatement() {
    if (acceptToken("(")) {
      return parseCopyOut(extractQuery());
    }
    List<String> table = parseNames(".");
    List<String> columns = List.of();
    if (acceptToken("(")) {
      columns = parseNames(",");
      expectToken(")");
    }
    if (acceptToken("from")) {
      return parseCopyIn(table, columns);
    }
    return parseCopyOut(
        new QueryText(
            "SELECT %s FROM %s"
                .formatted(
                    columns.isEmpty() ? "*" : quoteNames(columns, ", "), quoteNames(table, ".")),
            source.offset()));
  }

  private Statement parseCopyOut(QueryText query) {
    expectToken("to");
    if (!acceptToken("stdout")) {
      throw QueryException.createUnsupported("COPY to a target other than STDOUT");
    }
    parseOptions();
    return new Statement.CopyOut(query, buildOptions());
  }

  private Statement parseCopyIn(List<String> table, List<String> columns) {
    if (!acceptToken("stdin")) {
      throw QueryException.createUnsupported("COPY from a source other than STDIN");
    }
    isInput = true;
    parseOptions();
    return new Statement.CopyIn(table, columns, buildOptions(), options.get(KEY_OPTION_NAME));
  }

  private void parseOptions() {
    acceptToken("with");
    if (acceptToken("(")) {
      do {
        parseOption(takeToken().getText());
      } while (acceptToken(","));
      expectToken(")");
    } else {
      while (hasToken()) {
        parseLegacyOption(takeToken().getText());
      }
    }
    if (hasToken()) {
      throw createSyntaxError();
    }
  }

  private QueryText extractQuery() {
    int start = tokens.get(index).getStartIndex();
    for (int depth = 1; depth > 0; takeToken()) {
      depth += matchesToken("(") ? 1 : matchesToken(")") ? -1 : 0;
    }
    return new QueryText(
        source.sql().substring(start, tokens.get(index - 1).getStartIndex()),
        source.offset() + source.sql().codePointCount(0, start));
  }

  private void parseOption(String name) {
    if (!name.equals("force_quote")) {
      putOption(
          name,
          name.equals("header") && (matchesToken(",") || matchesToken(")")) ? "true" : takeValue());
      return;
    }
    putOption(name, "");
    boolean hasParentheses = acceptToken("(");
    quotedColumns = acceptToken("*") ? null : parseNames(",");
    if (hasParentheses) {
      expectToken(")");
    }
  }

  /** Parses the form without parentheses, such as {@code CSV HEADER DELIMITER AS ';'}. */
  private void parseLegacyOption(String word) {
    switch (word) {
      case "binary", "csv" -> putOption("format", word);
      case "header" -> putOption(word, "true");
      case "force" -> {
        expectToken("quote");
        parseOption("force_quote");
      }
      default -> {
        acceptToken("as");
        putOption(word, takeValue());
      }
    }
  }

  private void putOption(String name, String value) {
    if ((isInput && name.equals("force_quote"))
        || !(OPTION_NAMES.contains(name) || (isInput && name.equals(KEY_OPTION_NAME)))) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "COPY %s option \"%s\" not recognized".formatted(isInput ? "FROM" : "TO", name));
    } else if (options.put(name, value) != null) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "COPY option \"%s\" is repeated".formatted(name));
    }
  }

  private CopyOptions buildOptions() {
    Format format =
        Format.valueOf(
            readKeyword("format", "TEXT", "CSV", "BINARY", "ARROW", "ARROW_FILE", "PARQUET"));
    readKeyword("encoding", "UTF8", "UTF-8", "UNICODE");
    boolean hasHeader =
        Set.of("TRUE", "ON", "1")
            .contains(readKeyword("header", "FALSE", "OFF", "0", "TRUE", "ON", "1"));
    boolean isCsv = format == Format.CSV;
    for (String name : options.keySet()) {
      boolean needsText =
          name.equals("delimiter") || name.equals("null") || (name.equals("header") && hasHeader);
      if ((CSV_OPTION_NAMES.contains(name) && !isCsv) || (needsText && !format.isTextual())) {
        throw QueryException.createUnsupported(
            "COPY option \"%s\" in format %s".formatted(name, format));
      }
    }
    char quote = readCharacter("quote", '"');
    char delimiter = readCharacter("delimiter", isCsv ? ',' : '\t');
    checkOption(
        "delimiter",
        isCsv ? delimiter != quote : !String.valueOf(delimiter).matches("[\\\\.a-z0-9]"),
        isCsv ? "differ from the quote" : "not be a backslash, period, lowercase letter or digit");
    String nullText = options.getOrDefault("null", isCsv ? "" : "\\N");
    String reserved = "\r\n" + delimiter + (isCsv ? String.valueOf(quote) : "");
    checkOption(
        "null",
        nullText.length() <= 1024
            && nullText.chars().allMatch(character -> reserved.indexOf(character) < 0),
        "have at most 1024 characters, and no line break, delimiter or quote");
    return new CopyOptions(
        format,
        hasHeader,
        delimiter,
        nullText,
        quote,
        readCharacter("escape", quote),
        quotedColumns);
  }

  /** Returns the option's value, which is one of {@code choices} and by default the first. */
  private String readKeyword(String name, String... choices) {
    String value = options.getOrDefault(name, choices[0]).toUpperCase(Locale.ROOT);
    checkOption(name, List.of(choices).contains(value), "be one of " + String.join(", ", choices));
    return value;
  }

  private char readCharacter(String name, char defaultValue) {
    String value = options.getOrDefault(name, String.valueOf(defaultValue));
    checkOption(
        name,
        value.matches("[\\p{ASCII}&&[^\r\n]]"),
        "be a one-byte character other than a line break");
    return value.charAt(0);
  }

  private static void checkOption(String name, boolean isValid, String requirement) {
    if (!isValid) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY option \"%s\" must %s".formatted(name, requirement));
    }
  }

  private List<String> parseNames(String separator) {
    List<String> names = new ArrayList<>();
    do {
      names.add(takeValue());
    } while (acceptToken(separator));
    return names;
  }

  private static String quoteNames(List<String> names, String separator) {
    return names.stream()
        .map(name -> '"' + name.replace("\"", "\"\"") + '"')
        .collect(Collectors.joining(separator));
  }

  private String takeValue() {
    if (matchesToken(",") || matchesToken("(") || matchesToken(")")) {
      throw createSyntaxError();
    }
    return takeToken().getText();
  }

  private boolean hasToken() {
    return index < tokens.size() - 1;
  }

  private ScannedToken takeToken() {
    if (!hasToken()) {
      throw createSyntaxError();
    }
    return tokens.get(index++);
  }

  private boolean matchesToken(String text) {
    ScannedToken token = tokens.get(index);
    return token.getType() != SqlParser.STRING
        && token.getType() != SqlParser.QUOTED_IDENTIFIER
        && token.getText().equals(text);
  }

  private boolean acceptToken(String text) {
    boolean isMatch = matchesToken(text);
    index += isMatch ? 1 : 0;
    return isMatch;
  }

  private void expectToken(String text) {
    if (!acceptToken(text)) {
      throw createSyntaxError();
    }
  }

  private QueryException createSyntaxError() {
    return ParserRunner.createSyntaxError(source.sql(), tokens.get(index));
  }
}
