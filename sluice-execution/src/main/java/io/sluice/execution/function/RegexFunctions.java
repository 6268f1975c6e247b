package io.sluice.execution.function;

import com.google.re2j.Matcher;
import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import java.util.Objects;
import java.util.function.Function;

/**
 * Operators and functions whose first argument is text and whose second is a regular expression.
 */
final class RegexFunctions {
  private RegexFunctions() {}

  static void registerFunctions(Registry registry) {
    addOperator(registry, "~", "", false);
    addOperator(registry, "~*", "i", false);
    addOperator(registry, "!~", "", true);
    addOperator(registry, "!~*", "i", true);
    Function<Row, Regex> similarCompiler =
        row ->
            new Regex(
                RegexTranslator.convertSimilarPattern(row.getText(1), row.getText(2, "\\")), "");
    registry.addRowFunction(
        "similar_to(text, text, text?) bool",
        row ->
            row.returnBoolean(
                row.getPrepared(1, 2, Regex.class, similarCompiler).matchesArgument(row)));
    registry.addRowFunction(
        "regexp_like(text, text, text?) bool",
        row -> row.returnBoolean(getRegex(row, 2).matchesArgument(row)));
    registry.addRowFunction("substring(text, text) text", row -> findSubstring(row, true));
    registry.addRowFunction("regexp_substr(text, text) text", row -> findSubstring(row, false));
    registry.addRowFunction("regexp_instr(text, text) int4", RegexFunctions::findPosition);
    registry.addRowFunction("regexp_count(text, text) int4", RegexFunctions::countMatches);
    registry.addRowFunction("regexp_match(text, text, text?) text[]", RegexFunctions::findGroups);
    registry.addSetFunction(
        "regexp_matches(text, text, text?) text[]", RegexFunctions::generateMatches);
    registry.addRowFunction(
        "regexp_replace(text, text, text, text?) text", RegexFunctions::replaceMatches);
    registry.addRowFunction(
        "regexp_split_to_array(text, text, text?) text[]", row -> row.returnArray(splitText(row)));
    registry.addSetFunction(
        "regexp_split_to_table(text, text, text?) text",
        row -> ArrayFunctions.generateRows(splitText(row)));
  }

  private static void addOperator(Registry registry, String symbol, String flags, boolean negated) {
    Function<Row, Regex> compiler = row -> new Regex(row.getText(1), flags);
    registry.addRowFunction(
        symbol + "(text, text) bool",
        row ->
            row.returnBoolean(
                row.getPrepared(1, 1, Regex.class, compiler).matchesArgument(row) != negated));
  }

  private static Regex getRegex(Row row, int flagsIndex) {
    return row.getPrepared(
        1,
        flagsIndex,
        Regex.class,
        current -> new Regex(current.getText(1), current.getText(flagsIndex, "")));
  }

  private static void findSubstring(Row row, boolean prefersGroup) {
    Matcher matcher = getRegex(row, 2).createMatcher(row);
    row.returnText(
        matcher.find() ? matcher.group(prefersGroup && matcher.groupCount() > 0 ? 1 : 0) : null);
  }

  private static void findPosition(Row row) {
    Matcher matcher = getRegex(row, 2).createMatcher(row);
    row.returnLong(matcher.find() ? row.getText(0).codePointCount(0, matcher.start()) + 1L : 0);
  }

  private static void countMatches(Row row) {
    int count = 0;
    for (Matcher matcher = getRegex(row, 2).createMatcher(row); findNextMatch(row, matcher); ) {
      count++;
    }
    row.returnLong(count);
  }

  /** A search may read to the end of the text before it settles on a short match. */
  private static boolean findNextMatch(Row row, Matcher matcher) {
    row.getCall().chargeWork(1 + row.getLength(0) / 16);
    return matcher.find();
  }

  private static void findGroups(Row row) {
    Matcher matcher = getRegex(row, 2).createMatcher(row);
    if (matcher.find()) {
      row.returnArray(listGroups(row, matcher));
    } else {
      row.returnNull();
    }
  }

  private static FlatVector listGroups(Row row, Matcher matcher) {
    BytesVector groups = (BytesVector) row.startElements();
    for (int index = Math.min(1, matcher.groupCount()); index <= matcher.groupCount(); index++) {
      String group = matcher.group(index);
      groups.appendValue(group == null ? Values.NULL : Value.fromText(group));
    }
    return groups;
  }

  private static SetFunction.Generator generateMatches(Row row) {
    Regex regex = getRegex(row, 2);
    Matcher matcher = regex.createMatcher(row);
    return new SetFunction.Generator() {
      private boolean searches = true;

      @Override
      public boolean appendNext(FlatVector target) {
        if (!searches || !findNextMatch(row, matcher)) {
          return false;
        }
        searches = regex.isGlobal();
        FlatVector groups = listGroups(row, matcher);
        ArrayCodec.appendArray(groups, 0, groups.getRowCount(), (BytesVector) target);
        return true;
      }
    };
  }

  private static void replaceMatches(Row row) {
    Regex regex = getRegex(row, 3);
    Matcher matcher = regex.createMatcher(row);
    if (!matcher.find()) {
      row.returnArgument(0);
      return;
    }
    String text = row.getText(0);
    String replacement = row.getText(2);
    StringBuilder replaced = new StringBuilder();
    int copiedEnd = 0;
    do {
      replaced.append(text, copiedEnd, matcher.start());
      appendReplacement(row, replacement, matcher, replaced);
      copiedEnd = matcher.end();
    } while (regex.isGlobal() && findNextMatch(row, matcher));
    row.returnText(replaced.append(text, copiedEnd, text.length()).toString());
  }

  private static void appendReplacement(
      Row row, String replacement, Matcher matcher, StringBuilder target) {
    for (int index = 0; index < replacement.length(); index++) {
      char character = replacement.charAt(index);
      int group =
          character == '\\' && index + 1 < replacement.length()
              ? "&123456789".indexOf(replacement.charAt(index + 1))
              : -1;
      if (group >= 0) {
        target.append(
            group <= matcher.groupCount()
                ? Objects.requireNonNullElse(matcher.group(group), "")
                : "");
      } else {
        target.append(character);
      }
      index += group >= 0 || replacement.startsWith("\\\\", index) ? 1 : 0;
      row.checkResultSize(target.length());
    }
  }

  /** An empty match at either end, or directly after the previous match, does not split. */
  private static FlatVector splitText(Row row) {
    String text = row.getText(0);
    BytesVector fields = (BytesVector) row.startElements();
    int fieldStart = 0;
    for (Matcher matcher = getRegex(row, 2).createMatcher(row); findNextMatch(row, matcher); ) {
      if (matcher.start() < text.length() && matcher.end() > fieldStart) {
        fields.appendText(text.substring(fieldStart, matcher.start()));
        fieldStart = matcher.end();
      }
    }
    fields.appendText(text.substring(fieldStart));
    return fields;
  }
}
