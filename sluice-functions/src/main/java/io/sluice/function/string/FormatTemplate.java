package io.sluice.function.string;

import io.sluice.columnar.DataType;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextParser;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parsed first argument of {@code format}. */
final class FormatTemplate {
  private static final Pattern SPECIFIER =
      Pattern.compile(
          "%(?:(\\d{1,6})\\$)?(-*+)(\\*(?:(\\d{1,6})\\$)?|\\d{0,9})(.?)", Pattern.DOTALL);
  private static final int BYTES_PER_SPECIFIER = 128;
  private static final int NO_ARGUMENT = -1;

  /** A conversion with the literal text before it. */
  private static final class Specifier {
    byte[] prefix = {};
    String conversion = "";
    int argumentIndex;
    int widthIndex = NO_ARGUMENT;
    int width;
    boolean alignsLeft;
  }

  private final List<Specifier> specifiers = new ArrayList<>();
  private final byte[] suffix;

  private FormatTemplate(Row row) {
    String template = row.getText(0);
    row.reservePreparedObjects(row.getLength(0));
    StringBuilder literal = new StringBuilder();
    int argumentIndex = 0;
    int copiedEnd = 0;
    for (Matcher matcher = SPECIFIER.matcher(template); matcher.find(); copiedEnd = matcher.end()) {
      literal.append(template, copiedEnd, matcher.start());
      if (matcher.group().equals("%%")) {
        literal.append('%');
        continue;
      }
      row.reservePreparedObjects(BYTES_PER_SPECIFIER);
      Specifier specifier = new Specifier();
      if (matcher.group(3).startsWith("*")) {
        argumentIndex = parseIndex(matcher.group(4), argumentIndex);
        specifier.widthIndex = argumentIndex;
      } else if (!matcher.group(3).isEmpty()) {
        specifier.width = Integer.parseInt(matcher.group(3));
      }
      argumentIndex = parseIndex(matcher.group(1), argumentIndex);
      specifier.argumentIndex = argumentIndex;
      specifier.alignsLeft = !matcher.group(2).isEmpty();
      specifier.conversion = matcher.group(5);
      specifier.prefix = literal.toString().getBytes(StandardCharsets.UTF_8);
      literal.setLength(0);
      specifiers.add(specifier);
    }
    literal.append(template, copiedEnd, template.length());
    this.suffix = literal.toString().getBytes(StandardCharsets.UTF_8);
  }

  static void formatText(Row row) {
    if (row.isNull(0)) {
      row.returnNull();
      return;
    }
    FormatTemplate template = row.getPrepared(0, 0, FormatTemplate.class, FormatTemplate::new);
    TextBuffer buffer = row.startBuffer();
    for (Specifier specifier : template.specifiers) {
      buffer.appendBytes(specifier.prefix, 0, specifier.prefix.length);
      appendArgument(row, specifier, buffer);
    }
    buffer.appendBytes(template.suffix, 0, template.suffix.length);
    row.returnBuffer();
  }

  private static int parseIndex(@Nullable String digits, int previousIndex) {
    return digits == null ? previousIndex + 1 : Integer.parseInt(digits);
  }

  private static void appendArgument(Row row, Specifier specifier, TextBuffer buffer) {
    long width =
        specifier.widthIndex == NO_ARGUMENT
            ? specifier.width
            : readWidth(row, specifier.widthIndex, buffer);
    int index = checkIndex(row, specifier.argumentIndex);
    if (width == 0 && specifier.conversion.equals("s")) {
      if (!row.isNull(index)) {
        row.formatArgument(index, buffer);
      }
      return;
    }
    String value =
        convertText(QuotingFunctions.formatArgument(row, index, buffer), specifier.conversion);
    boolean alignsLeft = specifier.alignsLeft || width < 0;
    width = Math.abs(width);
    row.checkResultSize(width);
    row.reserveObjects(10L * Math.max(width, value.length()));
    String padding = " ".repeat(Math.max(0, (int) width - value.codePointCount(0, value.length())));
    buffer.appendText(alignsLeft ? value + padding : padding + value);
    row.checkResultSize(buffer.getLength());
  }

  private static int checkIndex(Row row, int index) {
    if (index < 1 || index >= row.getArgumentCount()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "format() has no argument " + index);
    }
    return index;
  }

  private static long readWidth(Row row, int index, TextBuffer buffer) {
    String text = QuotingFunctions.formatArgument(row, checkIndex(row, index), buffer);
    return text == null
        ? 0
        : TextParser.parseValue(DataType.INTEGER, text, ZoneOffset.UTC).toLong();
  }

  private static String convertText(@Nullable String value, String conversion) {
    return switch (conversion) {
      case "s" -> Objects.requireNonNullElse(value, "");
      case "L" -> QuotingFunctions.quoteLiteral(value);
      case "I" -> {
        if (value == null) {
          throw new QueryException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield QuotingFunctions.quoteIdentifier(value);
      }
      default ->
          throw new QueryException(
              SqlState.INVALID_PARAMETER_VALUE,
              "unrecognized format() type specifier \"" + conversion + "\"");
    };
  }
}
