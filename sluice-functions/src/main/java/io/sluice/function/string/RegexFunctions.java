package io.sluice.function.string;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.Utf8;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.SetFunction;
import io.sluice.function.regex.Regex;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.function.Function;

/**
 * Operators and functions whose first argument is text and whose second is a regular expression.
 */
public final class RegexFunctions {
  private RegexFunctions() {}

  public static void registerFunctions(Registry registry) {
    addOperator(registry, "~", "", false);
    addOperator(registry, "~*", "i", false);
    addOperator(registry, "!~", "", true);
    addOperator(registry, "!~*", "i", true);
    Function<Row, Regex> similarCompiler =
        row ->
            compileRegex(
                row,
                Regex.convertSimilarPattern(
                    row.getText(1), LikePattern.parseEscape(row.getText(2, "\\"))),
                "");
    registry.addRowFunction(
        "similar_to(text, text, text?) bool",
        row ->
            row.returnBoolean(matchText(row, row.getPrepared(1, 2, Regex.class, similarCompiler))));
    registry.addRowFunction(
        "regexp_like(text, text, text?) bool",
        row -> row.returnBoolean(matchText(row, getRegex(row, 2))));
    registry.addRowFunction(
        "substring(text, text) text", row -> findSubstring(row, getRegex(row, 2)));
    registry.addRowFunction(
        "substring(text, text, text) text",
        row -> findSubstring(row, row.getPrepared(1, 2, Regex.class, similarCompiler)));
    registry.addRowFunction(
        "regexp_substr(text, text, int4?, int4?, text?, int4?) text",
        RegexFunctions::findOccurrenceText);
    registry.addRowFunction(
        "regexp_instr(text, text, int4?, int4?, int4?, text?, int4?) int4",
        RegexFunctions::findPosition);
    registry.addRowFunction(
        "regexp_count(text, text, int4?, text?) int4", RegexFunctions::countMatches);
    registry.addRowFunction(
        "regexp_replace(text, text, text, int4, int4?, text?) text",
        RegexFunctions::replaceOccurrences);
    registry.addRowFunction("regexp_match(text, text, text?) text[]", RegexFunctions::findGroups);
    registry.addSetFunction(
        "regexp_matches(text, text, text?) text[]", RegexFunctions::generateMatches);
    registry.addRowFunction(
        "regexp_replace(text, text, text, text?) text", RegexFunctions::replaceMatches);
    registry.addRowFunction(
        "regexp_split_to_array(text, text, text?) text[]", row -> row.returnArray(splitText(row)));
    registry.addSetFunction(
        "regexp_split_to_table(text, text, text?) text",
        row -> SetFunction.copyRows(splitText(row)));
  }

  public static Regex compileRegex(Row row, String pattern, String flags) {
    return new Regex(pattern, flags, row.getCall()::chargeWork, row::reservePreparedObjects);
  }

  public static boolean matchText(Row row, Regex regex) {
    return regex.matches(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  private static void addOperator(Registry registry, String symbol, String flags, boolean negated) {
    Function<Row, Regex> compiler = row -> compileRegex(row, row.getText(1), flags);
    registry.addRowFunction(
        symbol + "(text, text) bool",
        row ->
            row.returnBoolean(
                matchText(row, row.getPrepared(1, 1, Regex.class, compiler)) != negated));
  }

  private static Regex getRegex(Row row, int flagsIndex) {
    Regex regex = getRepeatableRegex(row, flagsIndex);
    if (regex.isGlobal()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the option \"g\" applies only to regexp_matches and regexp_replace");
    }
    return regex;
  }

  private static Regex getRepeatableRegex(Row row, int flagsIndex) {
    return row.getPrepared(
        1,
        flagsIndex,
        Regex.class,
        current -> compileRegex(current, current.getText(1), current.getText(flagsIndex, "")));
  }

  private static boolean findFirstMatch(Row row, Regex regex) {
    return regex.findFirst(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  private static void findSubstring(Row row, Regex regex) {
    if (findFirstMatch(row, regex)) {
      appendGroup(row, regex, Math.min(regex.getGroupCount(), 1), (BytesVector) row.getResult());
    } else {
      row.returnNull();
    }
  }

  /**
   * Finds match number {@code ordinal} from the one-based character in the optional argument {@code
   * startIndex}.
   */
  private static boolean findOccurrence(Row row, Regex regex, int startIndex, int ordinal) {
    int skippedCount = readOption(row, startIndex, "start", 1, 1) - 1;
    int from = Utf8.skipCharacters(row.getData(0), row.getStart(0), row.getEnd(0), skippedCount);
    boolean found =
        Utf8.countCharacters(row.getData(0), row.getStart(0), from) == skippedCount
            && regex.findFrom(row.getData(0), row.getStart(0), row.getEnd(0), from);
    for (int count = 1; found && count < ordinal; count++) {
      found = regex.findNext();
    }
    return found;
  }

  private static int readOption(Row row, int index, String name, int minimum, int defaultValue) {
    int value = row.getInt(index, defaultValue);
    if (value < minimum) {
      throw createOptionError(name, value);
    }
    return value;
  }

  private static QueryException createOptionError(String name, int value) {
    return new QueryException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"%s\": %d".formatted(name, value));
  }

  /** Returns the group that an optional argument selects, or -1 if the match does not have it. */
  private static int findGroup(Row row, Regex regex, int index) {
    int group = readOption(row, index, "subexpr", 0, 0);
    group = group == 1 && regex.getGroupCount() == 0 ? 0 : group;
    return findOccurrence(row, regex, 2, readOption(row, 3, "n", 1, 1))
            && group <= regex.getGroupCount()
            && regex.getStart(group) >= 0
        ? group
        : -1;
  }

  private static void findOccurrenceText(Row row) {
    Regex regex = getRegex(row, 4);
    int group = findGroup(row, regex, 5);
    if (group < 0) {
      row.returnNull();
    } else {
      appendGroup(row, regex, group, (BytesVector) row.getResult());
    }
  }

  private static void findPosition(Row row) {
    Regex regex = getRegex(row, 5);
    int group = findGroup(row, regex, 6);
    boolean findsEnd = readOption(row, 4, "endoption", 0, 0) > 0;
    if (row.getInt(4, 0) > 1) {
      throw createOptionError("endoption", row.getInt(4));
    }
    row.returnLong(
        group < 0
            ? 0
            : 1L
                + Utf8.countCharacters(
                    row.getData(0),
                    row.getStart(0),
                    findsEnd ? regex.getEnd(group) : regex.getStart(group)));
  }

  private static void countMatches(Row row) {
    Regex regex = getRegex(row, 3);
    int count = 0;
    for (boolean found = findOccurrence(row, regex, 2, 1); found; found = regex.findNext()) {
      count++;
    }
    row.returnLong(count);
  }

  private static void findGroups(Row row) {
    Regex regex = getRegex(row, 2);
    if (findFirstMatch(row, regex)) {
      row.returnArray(listGroups(row, regex));
    } else {
      row.returnNull();
    }
  }

  private static FlatVector listGroups(Row row, Regex regex) {
    BytesVector groups = (BytesVector) row.startElements();
    for (int group = Math.min(1, regex.getGroupCount()); group <= regex.getGroupCount(); group++) {
      appendGroup(row, regex, group, groups);
      row.checkResultSize(groups.getDataLength());
    }
    return groups;
  }

  private static void appendGroup(Row row, Regex regex, int group, BytesVector target) {
    if (regex.getStart(group) < 0) {
      target.appendNull();
    } else {
      target.appendBytes(
          row.getData(0), regex.getStart(group), regex.getEnd(group) - regex.getStart(group));
    }
  }

  private static SetFunction.Generator generateMatches(Row row) {
    Regex regex = getRepeatableRegex(row, 2);
    return new SetFunction.Generator() {
      private boolean found = findFirstMatch(row, regex);

      @Override
      public void appendValues(FlatVector target, int maxRowCount) {
        for (;
            found && target.getRowCount() < maxRowCount;
            found = regex.isGlobal() && regex.findNext()) {
          FlatVector groups = listGroups(row, regex);
          ArrayCodec.appendArray(groups, 0, groups.getRowCount(), (BytesVector) target);
        }
      }
    };
  }

  private static void replaceMatches(Row row) {
    Regex regex = getRepeatableRegex(row, 3);
    replaceFromMatch(row, regex, findFirstMatch(row, regex), regex.isGlobal());
  }

  /** Replaces the match that argument 4 numbers, or all of them if it is 0. */
  private static void replaceOccurrences(Row row) {
    Regex regex = getRepeatableRegex(row, 5);
    int ordinal = readOption(row, 4, "n", 0, 1);
    replaceFromMatch(row, regex, findOccurrence(row, regex, 3, ordinal), ordinal == 0);
  }

  private static void replaceFromMatch(
      Row row, Regex regex, boolean hasMatch, boolean replacesAll) {
    TextBuffer buffer = row.startBuffer();
    int copiedEnd = row.getStart(0);
    for (boolean found = hasMatch; found; found = replacesAll && regex.findNext()) {
      buffer.appendBytes(row.getData(0), copiedEnd, regex.getStart(0) - copiedEnd);
      appendReplacement(row, regex, buffer);
      copiedEnd = regex.getEnd(0);
    }
    buffer.appendBytes(row.getData(0), copiedEnd, row.getEnd(0) - copiedEnd);
    row.returnBuffer();
  }

  private static void appendReplacement(Row row, Regex regex, TextBuffer target) {
    byte[] replacement = row.getData(2);
    row.getCall().chargeWork(row.getLength(2));
    for (int index = row.getStart(2), end = row.getEnd(2); index < end; index++) {
      int escaped = replacement[index] == '\\' && index + 1 < end ? replacement[index + 1] : 0;
      int group = "&123456789".indexOf(escaped);
      if (group < 0) {
        target.appendByte(replacement[index]);
      } else if (group <= regex.getGroupCount() && regex.getStart(group) >= 0) {
        target.appendBytes(
            row.getData(0), regex.getStart(group), regex.getEnd(group) - regex.getStart(group));
        row.checkResultSize(target.getLength());
      }
      index += group >= 0 || escaped == '\\' ? 1 : 0;
    }
    row.checkResultSize(target.getLength());
  }

  /** An empty match at either end, or directly after the previous match, does not split. */
  private static FlatVector splitText(Row row) {
    Regex regex = getRegex(row, 2);
    BytesVector fields = (BytesVector) row.startElements();
    int fieldStart = row.getStart(0);
    for (boolean found = findFirstMatch(row, regex); found; found = regex.findNext()) {
      if (regex.getStart(0) < row.getEnd(0) && regex.getEnd(0) > fieldStart) {
        fields.appendBytes(row.getData(0), fieldStart, regex.getStart(0) - fieldStart);
        fieldStart = regex.getEnd(0);
      }
    }
    fields.appendBytes(row.getData(0), fieldStart, row.getEnd(0) - fieldStart);
    return fields;
  }
}
