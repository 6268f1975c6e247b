package io.sluice.function.jsonpath;

import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextParser;
import io.sluice.function.jsonpath.PathNode.Access;
import io.sluice.function.jsonpath.PathNode.Accessor;
import io.sluice.function.jsonpath.PathNode.Arithmetic;
import io.sluice.function.jsonpath.PathNode.Comparison;
import io.sluice.function.jsonpath.PathNode.Condition;
import io.sluice.function.jsonpath.PathNode.Context;
import io.sluice.function.jsonpath.PathNode.Descendants;
import io.sluice.function.jsonpath.PathNode.Elements;
import io.sluice.function.jsonpath.PathNode.Exists;
import io.sluice.function.jsonpath.PathNode.Filter;
import io.sluice.function.jsonpath.PathNode.IsUnknown;
import io.sluice.function.jsonpath.PathNode.Literal;
import io.sluice.function.jsonpath.PathNode.Logical;
import io.sluice.function.jsonpath.PathNode.Members;
import io.sluice.function.jsonpath.PathNode.Method;
import io.sluice.function.jsonpath.PathNode.Not;
import io.sluice.function.jsonpath.PathNode.Range;
import io.sluice.function.jsonpath.PathNode.RegexMatch;
import io.sluice.function.jsonpath.PathNode.Sign;
import io.sluice.function.jsonpath.PathNode.Variable;
import io.sluice.function.regex.Regex;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A recursive-descent parser of paths. An instance parses one. */
final class PathParser {
  /** Bounds the depth of the tree, and so the stack of parsing and evaluation. */
  private static final int MAX_TOKEN_COUNT = 500;

  private static final Pattern TOKEN =
      Pattern.compile(
          "\\s*+(?<token>(?<string>\"(?:[^\"\\\\]++|\\\\.)*+\")"
              + "|(?<number>(?:(?:0|[1-9]\\d*+)(?:\\.\\d*+)?+|\\.\\d++)(?:[eE][+-]?\\d++)?+(?!\\w))"
              + "|(?<word>[a-zA-Z_\\P{ASCII}][\\w\\P{ASCII}]*+)|\\$[\\w\\P{ASCII}]*+|[=!<>]=|<>|&&|\\|\\||\\*\\*|.?)",
          Pattern.DOTALL);
  private static final Pattern NON_JSON_TEXT =
      Pattern.compile("\\\\.|[\\x00-\\x1f]", Pattern.DOTALL);
  private static final Set<String> COMPARISONS = Set.of("==", "!=", "<>", "<", "<=", ">", ">=");
  private static final Pattern MISSING_METHODS =
      Pattern.compile("keyvalue|decimal|date|datetime|time(stamp)?(_tz)?");

  private final String source;
  private final Matcher matcher;
  private final BiFunction<String, String, Regex> regexCompiler;
  private String token = "";
  private int tokenCount;
  private int filterDepth;
  private int subscriptDepth;

  PathParser(String source, BiFunction<String, String, Regex> regexCompiler) {
    this.source = source;
    this.matcher = TOKEN.matcher(source);
    this.regexCompiler = regexCompiler;
    takeToken();
  }

  /** Returns whether the mode is strict. */
  boolean parseMode() {
    return !skipToken("lax") && skipToken("strict");
  }

  PathNode parsePath() {
    PathNode root = parseLogical(false);
    requireSyntax(token.isEmpty());
    return root;
  }

  private PathNode parseLogical(boolean conjunction) {
    Supplier<PathNode> operand = () -> conjunction ? parseCondition() : parseLogical(true);
    PathNode left = operand.get();
    while (skipToken(conjunction ? "&&" : "||")) {
      left = new Logical(conjunction, requireCondition(left), requireCondition(operand.get()));
    }
    return left;
  }

  private PathNode parseCondition() {
    if (skipToken("!")) {
      return new Not(
          requireCondition(
              token.equalsIgnoreCase("exists") ? parseCondition() : parseParenthesized()));
    }
    if (skipToken("exists")) {
      return new Exists(requireExpression(parseParenthesized()));
    }
    PathNode left = parseArithmetic(true);
    if (left instanceof Condition condition) {
      if (!skipToken("is")) {
        return left;
      }
      expectToken("unknown");
      return new IsUnknown(condition);
    }
    if (skipToken("starts")) {
      expectToken("with");
      requireSyntax(token.length() > 1 && (token.startsWith("\"") || token.startsWith("$")));
      return new Comparison("starts", left, parsePrimary());
    }
    if (skipToken("like_regex")) {
      return new RegexMatch(
          left, compileRegex(parseString(), skipToken("flag") ? parseString() : ""));
    }
    return COMPARISONS.contains(token)
        ? new Comparison(takeToken(), left, parseExpression())
        : left;
  }

  /** Converts XQuery's flags. */
  private Regex compileRegex(String pattern, String flags) {
    requireSyntax(flags.matches("[ismqx]*"));
    String options = flags.contains("i") ? "i" : "";
    if (flags.contains("q")) {
      return regexCompiler.apply(pattern.replaceAll("\\p{Punct}", "\\\\$0"), options);
    }
    String lineOption =
        flags.contains("s") ? (flags.contains("m") ? "w" : "s") : flags.contains("m") ? "n" : "p";
    return regexCompiler.apply(pattern, options + lineOption + (flags.contains("x") ? "x" : ""));
  }

  private PathNode parseExpression() {
    return requireExpression(parseArithmetic(true));
  }

  private PathNode parseArithmetic(boolean additive) {
    Supplier<PathNode> operand = () -> additive ? parseArithmetic(false) : parseSigned();
    PathNode left = operand.get();
    while (token.length() == 1 && (additive ? "+-" : "*/%").contains(token)) {
      left =
          new Arithmetic(
              takeToken().charAt(0), requireExpression(left), requireExpression(operand.get()));
    }
    return left;
  }

  private PathNode parseSigned() {
    if (token.equals("-") || token.equals("+")) {
      return new Sign(takeToken().equals("-"), requireExpression(parseSigned()));
    }
    PathNode node = parsePrimary();
    while (token.length() == 1 && ".[?".contains(token)) {
      node =
          new Access(
              node,
              switch (takeToken()) {
                case "." -> parseMember();
                case "[" -> parseElements();
                default -> parseFilter();
              });
    }
    return node;
  }

  private PathNode parsePrimary() {
    if (token.equals("(")) {
      return parseParenthesized();
    }
    if (skipToken("$")) {
      return token.startsWith("\"") ? new Variable(parseString()) : Context.ROOT;
    }
    if (token.startsWith("$")) {
      return new Variable(takeToken().substring(1));
    }
    if (filterDepth > 0 && skipToken("@")) {
      return Context.CURRENT;
    }
    if (subscriptDepth > 0 && skipToken("last")) {
      return Context.LAST;
    }
    if (matcher.group("number") != null) {
      return new Literal(JsonTree.parseJson(TextParser.parseDecimal(takeToken()).toString()));
    }
    return new Literal(
        List.of("true", "false", "null").contains(token)
            ? JsonTree.parseJson(takeToken())
            : parseString());
  }

  private Accessor parseMember() {
    if (skipToken("*")) {
      return new Members(null);
    }
    if (skipToken("**")) {
      return parseDescendants();
    }
    if (matcher.group("word") == null) {
      return new Members(parseString());
    }
    String name = takeToken();
    if (!skipToken("(")) {
      return new Members(name);
    }
    if (MISSING_METHODS.matcher(name).matches()) {
      throw QueryException.createUnsupported("the jsonpath method ." + name + "()");
    }
    expectToken(")");
    return new Method(
        Stream.of(ItemMethod.values())
            .filter(method -> method.name().equalsIgnoreCase(name))
            .findFirst()
            .orElseThrow(this::createSyntaxError));
  }

  private Accessor parseDescendants() {
    if (!skipToken("{")) {
      return new Descendants(0, Integer.MAX_VALUE);
    }
    int minLevel = parseLevel();
    int maxLevel = skipToken("to") ? parseLevel() : minLevel;
    expectToken("}");
    return new Descendants(minLevel, maxLevel);
  }

  private int parseLevel() {
    if (skipToken("last")) {
      return Integer.MAX_VALUE;
    }
    requireSyntax(token.matches("\\d{1,9}"));
    return Integer.parseInt(takeToken());
  }

  private Accessor parseElements() {
    List<Range> ranges = new ArrayList<>();
    if (!skipToken("*")) {
      subscriptDepth++;
      do {
        ranges.add(new Range(parseExpression(), skipToken("to") ? parseExpression() : null));
      } while (skipToken(","));
      subscriptDepth--;
    }
    expectToken("]");
    return new Elements(ranges);
  }

  private Accessor parseFilter() {
    filterDepth++;
    Condition condition = requireCondition(parseParenthesized());
    filterDepth--;
    return new Filter(condition);
  }

  private PathNode parseParenthesized() {
    expectToken("(");
    PathNode content = parseLogical(false);
    expectToken(")");
    return content;
  }

  /**
   * Of JavaScript's escapes, those of JSON are supported. Any other character stands for itself.
   */
  private String parseString() {
    requireSyntax(matcher.group("string") != null);
    String json =
        NON_JSON_TEXT
            .matcher(takeToken())
            .replaceAll(match -> Matcher.quoteReplacement(convertEscape(match.group())));
    return (String) JsonTree.parseJson(json);
  }

  private static String convertEscape(String text) {
    char last = text.charAt(text.length() - 1);
    if (last < ' ' || last == 'v') {
      return "\\u%04x".formatted(last == 'v' ? 0x0B : (int) last);
    }
    return last == 'x' ? "\\u00" : "\"\\bfnrtu".indexOf(last) >= 0 ? text : text.substring(1);
  }

  /** Returns the current token, and moves to the next. The last one is empty. */
  private String takeToken() {
    String taken = token;
    if (++tokenCount > MAX_TOKEN_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX, "jsonpath exceeds max_token_count=" + MAX_TOKEN_COUNT);
    }
    requireSyntax(matcher.find());
    token = matcher.group("token");
    return taken;
  }

  private boolean skipToken(String expected) {
    boolean found = token.equalsIgnoreCase(expected);
    if (found) {
      takeToken();
    }
    return found;
  }

  private void expectToken(String expected) {
    requireSyntax(skipToken(expected));
  }

  private Condition requireCondition(PathNode node) {
    requireSyntax(node instanceof Condition);
    return (Condition) node;
  }

  private PathNode requireExpression(PathNode node) {
    requireSyntax(!(node instanceof Condition));
    return node;
  }

  private void requireSyntax(boolean condition) {
    if (!condition) {
      throw createSyntaxError();
    }
  }

  private QueryException createSyntaxError() {
    return new QueryException(
        SqlState.SYNTAX_ERROR,
        "syntax error at or near \"%.40s\" of jsonpath \"%.200s\"".formatted(token, source));
  }
}
