package io.sluice.execution.function;

import io.sluice.runtime.error.QueryException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Rewrites PostgreSQL's regular expression syntax, and SIMILAR TO patterns, into RE2's. */
final class RegexTranslator {
  private static final int MAX_REPEAT_COUNT = 255;
  private static final int MAX_GROUP_DEPTH = 100;
  private static final String WORD_CHARACTERS = "\\pL\\p{Nd}_";
  private static final Pattern REPETITION = Pattern.compile("\\{(\\d{1,9})(?:,(\\d{0,9}))?}");
  private static final Map<String, String> UNICODE_CLASSES =
      Map.of(
          "[:alpha:]",
          "\\pL",
          "[:alnum:]",
          "\\pL0-9",
          "[:upper:]",
          "\\p{Lu}",
          "[:lower:]",
          "\\p{Ll}",
          "[:word:]",
          WORD_CHARACTERS);

  private final String source;
  private final StringBuilder translation = new StringBuilder();

  /** The program sizes before each open group. */
  private final Deque<Long> groupStarts = new ArrayDeque<>();

  private int position;
  private long programSize;
  private long operandSize;
  private boolean greedy = true;

  RegexTranslator(String source) {
    this.source = source;
    while (position < source.length()) {
      translateToken();
    }
  }

  /** Returns the regular expression that is equivalent to a SIMILAR TO pattern. */
  static String convertSimilarPattern(String pattern, String escape) {
    int escapeCharacter = LikePattern.parseEscape(escape);
    StringBuilder regex = new StringBuilder("^(?:");
    boolean escaped = false;
    boolean inClass = false;
    for (int character : pattern.codePoints().toArray()) {
      String text = Character.toString(character);
      if (escaped || character == escapeCharacter) {
        regex.append(escaped ? "\\" + text : "");
        escaped = !escaped;
      } else if (inClass || character == '[') {
        regex.append(character == '\\' ? "\\\\" : text);
        inClass = character != ']' || regex.charAt(regex.length() - 2) == ':';
      } else {
        regex.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + text;
              default -> text;
            });
      }
    }
    return regex.append(")$").toString();
  }

  String getTranslation() {
    return translation.toString();
  }

  /** Returns an estimate of the compiled program's instruction count. */
  long getProgramSize() {
    return programSize;
  }

  /** Returns whether no quantifier prefers a short match, so that the longest match wins. */
  boolean isGreedy() {
    return greedy;
  }

  private void translateToken() {
    char character = source.charAt(position);
    switch (character) {
      case '\\' -> addOperand(translateEscape(false));
      case '[' -> addOperand(translateClass());
      case '(' -> openGroup();
      case ')' -> {
        translation.append(source.charAt(position++));
        operandSize = groupStarts.isEmpty() ? 1 : programSize - groupStarts.pop();
      }
      case '{' -> translateRepetition();
      case '*', '+', '?' -> {
        translation.append(source.charAt(position++));
        greedy &= !source.startsWith("?", position);
      }
      default -> addOperand(String.valueOf(source.charAt(position++)));
    }
  }

  private void addOperand(String text) {
    translation.append(text);
    operandSize = 1;
    programSize++;
  }

  private void openGroup() {
    if (Stream.of("(?=", "(?!", "(?<=", "(?<!")
        .anyMatch(prefix -> source.startsWith(prefix, position))) {
      throw QueryException.createUnsupported("lookahead or lookbehind in a regular expression");
    }
    if (groupStarts.size() == MAX_GROUP_DEPTH) {
      throw Regex.createSyntaxError("groups exceed max_depth=" + MAX_GROUP_DEPTH);
    }
    groupStarts.push(programSize++);
    translation.append(source.charAt(position++));
  }

  private void translateRepetition() {
    Matcher matcher = REPETITION.matcher(source).region(position, source.length());
    if (!matcher.lookingAt()) {
      position++;
      addOperand("\\{");
      return;
    }
    String upper = matcher.group(2);
    int count = Integer.parseInt(upper == null || upper.isEmpty() ? matcher.group(1) : upper);
    if (count > MAX_REPEAT_COUNT) {
      throw Regex.createSyntaxError(
          "repetition count=%d exceeds %d".formatted(count, MAX_REPEAT_COUNT));
    }
    programSize = Math.min(programSize + operandSize * count, Integer.MAX_VALUE);
    translation.append(matcher.group());
    position = matcher.end();
    greedy &= !source.startsWith("?", position);
  }

  private String translateClass() {
    if (source.startsWith("[[:<:]]", position) || source.startsWith("[[:>:]]", position)) {
      position += "[[:<:]]".length();
      return "\\b";
    }
    int start = position;
    position += source.startsWith("[^", position) ? 2 : 1;
    position += source.startsWith("]", position) ? 1 : 0;
    StringBuilder text = new StringBuilder(source.substring(start, position));
    while (position < source.length() && source.charAt(position) != ']') {
      int nameEnd = source.startsWith("[:", position) ? source.indexOf(":]", position + 2) : -1;
      if (nameEnd >= 0) {
        String name = source.substring(position, nameEnd + 2);
        text.append(UNICODE_CLASSES.getOrDefault(name, name));
        position = nameEnd + 2;
      } else {
        text.append(
            source.charAt(position) == '\\' ? translateEscape(true) : source.charAt(position++));
      }
    }
    return text + (position++ < source.length() ? "]" : "");
  }

  private String translateEscape(boolean inClass) {
    if (++position == source.length()) {
      throw Regex.createSyntaxError("the pattern ends with a backslash");
    }
    char character = source.charAt(position++);
    if (character >= '1' && character <= '9') {
      throw QueryException.createUnsupported("back reference in a regular expression");
    }
    return switch (character) {
      case 'y', 'm', 'M' -> "\\b";
      case 'Y' -> "\\B";
      case 'Z' -> "\\z";
      case 'b' -> "\\x08";
      case 'B' -> "\\\\";
      case 'e' -> "\\x1B";
      case 'w' -> inClass ? WORD_CHARACTERS : "[" + WORD_CHARACTERS + "]";
      case 'W' -> inClass ? "\\W" : "[^" + WORD_CHARACTERS + "]";
      case 'u', 'U' -> {
        int start = position;
        position = Math.min(position + (character == 'u' ? 4 : 8), source.length());
        yield "\\x{" + source.substring(start, position) + "}";
      }
      default -> character < 0x80 ? "\\" + character : String.valueOf(character);
    };
  }
}
