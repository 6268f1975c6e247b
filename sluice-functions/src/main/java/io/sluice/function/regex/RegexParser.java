package io.sluice.function.regex;

import io.sluice.function.regex.RegexNode.Assertion;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions, without back references and lookaround. */
final class RegexParser {
  private static final int MAX_REPEAT_COUNT = 255;
  private static final int MAX_GROUP_DEPTH = 100;
  private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,9})(,(\\d{0,9}))?}");
  private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("\\(\\?([a-z]+)\\)");
  private static final String CONTROL_ESCAPES = "abBefnrtv0";
  private static final String CONTROL_CHARACTERS = "\007\b\\\033\f\n\r\t\013\0";

  private final String source;
  private int position;
  private int groupCount;
  private boolean ignoresCase;
  private boolean excludesNewline;
  private boolean anchorsAtLines;

  /** Creates a parser with PostgreSQL's single-letter {@code flags}. */
  RegexParser(String source, String flags) {
    this.source = source;
    flags.chars().filter(flag -> flag != 'g').forEach(this::applyFlag);
    Matcher options = EMBEDDED_OPTIONS.matcher(source);
    if (options.lookingAt()) {
      options.group(1).chars().forEach(this::applyFlag);
      position = options.end();
    }
  }

  static QueryException createSyntaxError(String detail) {
    return new QueryException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + detail);
  }

  RegexNode parsePattern() {
    RegexNode root = parseAlternatives(0);
    requireSyntax(position == source.length(), "parentheses () not balanced");
    return root;
  }

  int getGroupCount() {
    return groupCount;
  }

  private void applyFlag(int flag) {
    switch (flag) {
      case 'i', 'c' -> ignoresCase = flag == 'i';
      case 'n', 'm', 's', 'p', 'w' -> {
        excludesNewline = flag != 's' && flag != 'w';
        anchorsAtLines = flag != 's' && flag != 'p';
      }
      case 't' -> {}
      case 'b', 'e', 'q', 'x' ->
          throw QueryException.createUnsupported("regular expression option " + (char) flag);
      default ->
          throw new QueryException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid regular expression option: \"" + (char) flag + "\"");
    }
  }

  private RegexNode parseAlternatives(int depth) {
    requireSyntax(depth <= MAX_GROUP_DEPTH, "groups exceed max_depth=" + MAX_GROUP_DEPTH);
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> items = new ArrayList<>();
      while (position < source.length() && "|)".indexOf(source.charAt(position)) < 0) {
        items.add(parseQuantifier(parseAtom(depth)));
      }
      branches.add(new RegexNode.Sequence(items));
    } while (skipText("|"));
    return branches.size() == 1 ? branches.getFirst() : new RegexNode.Alternatives(branches);
  }

  private RegexNode parseQuantifier(RegexNode operand) {
    int minimum;
    int maximum;
    Matcher bound = BOUND.matcher(source).region(position, source.length());
    if (skipText("*") || skipText("+") || skipText("?")) {
      minimum = source.charAt(position - 1) == '+' ? 1 : 0;
      maximum = source.charAt(position - 1) == '?' ? 1 : -1;
    } else if (bound.lookingAt()) {
      minimum = Integer.parseInt(bound.group(1));
      maximum =
          bound.group(2) == null
              ? minimum
              : bound.group(3).isEmpty() ? -1 : Integer.parseInt(bound.group(3));
      requireSyntax(
          Math.max(minimum, maximum) <= MAX_REPEAT_COUNT && (maximum < 0 || minimum <= maximum),
          "invalid repetition count " + bound.group());
      position = bound.end();
    } else {
      return operand;
    }
    requireSyntax(!(operand instanceof Assertion), "quantifier operand invalid");
    return new RegexNode.Repetition(
        operand, minimum, maximum, !skipText("?"), minimum == maximum && bound.group(2) == null);
  }

  private RegexNode parseAtom(int depth) {
    if (skipText("[[:<:]]") || skipText("[[:>:]]")) {
      return source.charAt(position - 4) == '<' ? Assertion.WORD_START : Assertion.WORD_END;
    }
    int character = readCharacter();
    return switch (character) {
      case '(' -> parseGroup(depth);
      case '[' -> parseBracket();
      case '.' -> complementSet(_ -> false);
      case '^' -> anchorsAtLines ? Assertion.LINE_START : Assertion.TEXT_START;
      case '$' -> anchorsAtLines ? Assertion.LINE_END : Assertion.TEXT_END;
      case '\\' -> parseEscape();
      case '*', '+', '?' -> throw createSyntaxError("quantifier operand invalid");
      default -> createLiteral(character);
    };
  }

  private RegexNode parseGroup(int depth) {
    if (Stream.of("?=", "?!", "?<=", "?<!")
        .anyMatch(prefix -> source.startsWith(prefix, position))) {
      throw QueryException.createUnsupported("lookahead or lookbehind in a regular expression");
    }
    int number = skipText("?:") ? 0 : ++groupCount;
    RegexNode content = parseAlternatives(depth + 1);
    requireSyntax(skipText(")"), "parentheses () not balanced");
    return number == 0 ? content : new RegexNode.Group(number, content);
  }

  private RegexNode parseEscape() {
    int assertionIndex =
        position < source.length() ? "AZmMyY".indexOf(source.charAt(position)) : -1;
    if (assertionIndex >= 0) {
      position++;
      return List.of(
              Assertion.TEXT_START,
              Assertion.TEXT_END,
              Assertion.WORD_START,
              Assertion.WORD_END,
              Assertion.WORD_BOUNDARY,
              Assertion.NOT_WORD_BOUNDARY)
          .get(assertionIndex);
    }
    IntPredicate shorthand = parseShorthand();
    if (shorthand != null) {
      return new RegexNode.Characters(shorthand);
    }
    int character = parseEscapedCharacter();
    return createLiteral(character);
  }

  /** Reads the letter of a class such as {@code \d}, or returns null if none follows. */
  private @Nullable IntPredicate parseShorthand() {
    int index = position < source.length() ? "dswDSW".indexOf(source.charAt(position)) : -1;
    if (index < 0) {
      return null;
    }
    position++;
    IntPredicate members = getNamedClass(List.of("digit", "space", "word").get(index % 3));
    return index < 3 ? members : members.negate();
  }

  private int parseEscapedCharacter() {
    requireSyntax(position < source.length(), "the pattern ends with a backslash");
    int character = readCharacter();
    if (character >= '1' && character <= '9') {
      throw QueryException.createUnsupported("back reference in a regular expression");
    }
    if (character == 'x' || character == 'u' || character == 'U') {
      int start = position;
      int maxDigitCount = character == 'u' ? 4 : 8;
      int end = Math.min(source.length(), start + maxDigitCount);
      while (position < end && HexFormat.isHexDigit(source.charAt(position))) {
        position++;
      }
      long codePoint = HexFormat.fromHexDigitsToLong(source, start, position);
      requireSyntax(
          (character == 'x' ? position > start : position - start == maxDigitCount)
              && codePoint < Integer.MAX_VALUE,
          "invalid escape sequence");
      return (int) codePoint;
    }
    int controlIndex = CONTROL_ESCAPES.indexOf(character);
    requireSyntax(
        controlIndex >= 0 || character > 0x7F || !Character.isLetter(character),
        "invalid escape sequence");
    return controlIndex >= 0 ? CONTROL_CHARACTERS.charAt(controlIndex) : character;
  }

  private RegexNode parseBracket() {
    boolean negated = skipText("^");
    CharacterRanges ranges = new CharacterRanges();
    Map<String, IntPredicate> classes = new HashMap<>();
    do {
      int start = position;
      IntPredicate named = parseBracketPart(ranges);
      if (named != null) {
        classes.put(source.substring(start, position), named);
      }
    } while (!skipText("]"));
    IntPredicate members = foldCase(classes.values().stream().reduce(ranges, IntPredicate::or));
    return negated ? complementSet(members) : new RegexNode.Characters(members);
  }

  /** Returns a named class, or adds a range to {@code ranges} and returns null. */
  private @Nullable IntPredicate parseBracketPart(CharacterRanges ranges) {
    if (skipText("[:")) {
      int end = source.indexOf(":]", position);
      requireSyntax(end >= 0, "brackets [] not balanced");
      IntPredicate members = getNamedClass(source.substring(position, end));
      position = end + 2;
      return members;
    }
    if (skipText("[.") || skipText("[=")) {
      throw QueryException.createUnsupported("collating element in a regular expression");
    }
    boolean escaped = skipText("\\");
    IntPredicate shorthand = escaped ? parseShorthand() : null;
    if (shorthand != null) {
      return shorthand;
    }
    int first = escaped ? parseEscapedCharacter() : readCharacter();
    boolean range = !source.startsWith("-]", position) && skipText("-");
    int last = !range ? first : skipText("\\") ? parseEscapedCharacter() : readCharacter();
    requireSyntax(first <= last, "invalid character range");
    ranges.addRange(first, last);
    return null;
  }

  private IntPredicate getNamedClass(String name) {
    return switch (name) {
      case "alpha" -> Character::isLetter;
      case "digit" -> character -> character >= '0' && character <= '9';
      case "alnum" -> getNamedClass("alpha").or(getNamedClass("digit"));
      case "word" -> Assertion::isWordCharacter;
      case "upper" -> ignoresCase ? Character::isLetter : Character::isUpperCase;
      case "lower" -> ignoresCase ? Character::isLetter : Character::isLowerCase;
      case "space" ->
          character -> (character >= '\t' && character <= '\r') || Character.isSpaceChar(character);
      case "blank" -> character -> character == ' ' || character == '\t';
      case "xdigit" -> HexFormat::isHexDigit;
      case "cntrl" -> Character::isISOControl;
      case "ascii" -> character -> character <= 0x7F;
      case "print" -> getNamedClass("cntrl").negate();
      case "graph" -> getNamedClass("print").and(getNamedClass("space").negate());
      case "punct" ->
          getNamedClass("graph").and(character -> !Character.isLetterOrDigit(character));
      default -> throw createSyntaxError("invalid character class " + name);
    };
  }

  private RegexNode createLiteral(int character) {
    return new RegexNode.Characters(
        foldCase(candidate -> candidate == character),
        ignoresCase
            ? List.of(character, Character.toLowerCase(character), Character.toUpperCase(character))
            : List.of(character));
  }

  private IntPredicate foldCase(IntPredicate members) {
    return ignoresCase
        ? character ->
            members.test(character)
                || (members.test(Character.toLowerCase(character))
                    && Character.toUpperCase(Character.toLowerCase(character)) == character)
                || (members.test(Character.toUpperCase(character))
                    && Character.toLowerCase(Character.toUpperCase(character)) == character)
        : members;
  }

  private RegexNode complementSet(IntPredicate members) {
    return new RegexNode.Characters(
        (excludesNewline ? members.or(character -> character == '\n') : members).negate());
  }

  private int readCharacter() {
    requireSyntax(position < source.length(), "brackets [] not balanced");
    int character = source.codePointAt(position);
    position += Character.charCount(character);
    return character;
  }

  private boolean skipText(String text) {
    boolean found = source.startsWith(text, position);
    position += found ? text.length() : 0;
    return found;
  }

  private static void requireSyntax(boolean condition, String detail) {
    if (!condition) {
      throw createSyntaxError(detail);
    }
  }
}
