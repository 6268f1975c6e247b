package io.sluice.execution.function;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The template of {@code to_char} for numbers: digits {@code 9} and {@code 0}, separators, the
 * prefix {@code FM}, the signs {@code S}, {@code MI} and {@code PR}, and literal text.
 */
final class NumberTemplate {
  private static final Pattern TOKEN =
      Pattern.compile(
          "\"[^\"]*+\"?|FM|MI|PR|PL|SG|RN|TH|EEEE|.", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  /** Keywords in upper case, and literal text after a double quote. */
  private final List<String> tokens = new ArrayList<>();

  private final boolean padded;
  private final int integerDigitCount;
  private final int fractionDigitCount;

  /** Positions among the digits. Zeros are written from the first to the last {@code 0}. */
  private final int firstZero;

  private final int lastZero;

  private NumberTemplate(String template) {
    StringBuilder digits = new StringBuilder();
    int point = -1;
    for (Matcher matcher = TOKEN.matcher(template); matcher.find(); ) {
      String token = matcher.group().toUpperCase(Locale.ROOT);
      switch (token) {
        case "9", "0" -> digits.append(token);
        case ".", "D" -> point = digits.length();
        case "FM", "MI", "PR", "S", ",", "G", "L" -> {}
        case "PL", "SG", "RN", "TH", "EEEE", "V" ->
            throw QueryException.createUnsupported("number template pattern " + token);
        default -> token = '"' + matcher.group().replace("\"", "");
      }
      tokens.add(token);
    }
    padded = !tokens.contains("FM");
    integerDigitCount = point < 0 ? digits.length() : point;
    fractionDigitCount = digits.length() - integerDigitCount;
    firstZero = digits.indexOf("0");
    lastZero = digits.lastIndexOf("0");
  }

  static void registerFunctions(Registry registry) {
    for (String type : List.of("numeric", "int4", "int8", "float8")) {
      registry.addRowFunction("to_char(" + type + ", text) text", NumberTemplate::formatRow);
    }
    registry.addRowFunction(
        "to_number(text, text) numeric", NumberTemplate::getParsedType, NumberTemplate::parseRow);
  }

  private static NumberTemplate getTemplate(Row row) {
    return row.getPrepared(
        1, 1, NumberTemplate.class, current -> new NumberTemplate(current.getText(1)));
  }

  private static void formatRow(Row row) {
    NumberTemplate template = getTemplate(row);
    int scale = template.fractionDigitCount;
    if (!row.getType(0).isFloatingPoint()) {
      row.returnText(
          template.formatNumber(row.getDecimal(0).setScale(scale, RoundingMode.HALF_UP)));
    } else if (Double.isFinite(row.getDouble(0))) {
      row.returnText(
          template.formatNumber(
              new BigDecimal(row.getDouble(0)).setScale(scale, RoundingMode.HALF_EVEN)));
    } else {
      throw QueryException.createUnsupported("to_char of " + row.getDouble(0));
    }
  }

  private static DataType getParsedType(
      List<DataType> types, IntFunction<@Nullable Value> literals) {
    return literals.apply(1) instanceof Value.Bytes template
        ? DecimalTypes.createType(
            DataType.MAX_DECIMAL_PRECISION,
            Math.min(
                new NumberTemplate(template.toText()).fractionDigitCount,
                DecimalTypes.QUOTIENT_SCALE))
        : DecimalTypes.UNCONSTRAINED;
  }

  /** Reads as many digits as the template has, and ignores separators and currency symbols. */
  private static void parseRow(Row row) {
    NumberTemplate template = getTemplate(row);
    String text = row.getText(0);
    String[] parts = text.replaceAll("[^0-9.]", "").split("\\.", -1);
    String integerDigits =
        parts[0].substring(0, Math.min(parts[0].length(), template.integerDigitCount));
    String fractionDigits =
        parts.length > 1
            ? parts[1].substring(0, Math.min(parts[1].length(), template.fractionDigitCount))
            : "";
    BigDecimal magnitude = TextParser.parseDecimal(integerDigits + "." + fractionDigits);
    row.returnDecimal(text.contains("-") || text.contains("<") ? magnitude.negate() : magnitude);
  }

  private String formatNumber(BigDecimal number) {
    String digits = listDigits(number);
    boolean negative = number.signum() < 0;
    StringBuilder text = new StringBuilder();
    int digitIndex = 0;
    boolean started = false;
    for (String token : tokens) {
      boolean isDigit = token.equals("9") || token.equals("0");
      boolean isPoint = token.equals(".") || token.equals("D");
      if (!started && (isPoint || (isDigit && digits.charAt(digitIndex) != ' '))) {
        started = true;
        text.append(getLeadingSign(negative));
      }
      if (isDigit) {
        char digit = digits.charAt(digitIndex++);
        text.append(digit == ' ' ? getPadding() : String.valueOf(digit));
        continue;
      }
      text.append(
          switch (token) {
            case ".", "D" -> ".";
            case ",", "G" -> started ? "," : getPadding();
            case "L" -> " ";
            case "MI" -> negative ? "-" : getPadding();
            case "PR" -> negative ? ">" : getPadding();
            case "S" -> digitIndex == 0 ? "" : negative ? "-" : "+";
            case "FM" -> "";
            default -> token.substring(1);
          });
    }
    return text.toString();
  }

  /** Returns a character for each digit position: a space if it is omitted, # on overflow. */
  private String listDigits(BigDecimal number) {
    int digitCount = integerDigitCount + fractionDigitCount;
    String significant = number.signum() == 0 ? "" : number.unscaledValue().abs().toString();
    if (significant.length() > digitCount) {
      return "#".repeat(digitCount);
    }
    char[] digits = ("0".repeat(digitCount - significant.length()) + significant).toCharArray();
    for (int index = digitCount - 1;
        !padded && index >= integerDigitCount && index > lastZero && digits[index] == '0';
        index--) {
      digits[index] = ' ';
    }
    boolean hasFraction = fractionDigitCount > 0 && digits[integerDigitCount] != ' ';
    int omissibleCount =
        Math.min(integerDigitCount - (hasFraction ? 0 : 1), firstZero < 0 ? digitCount : firstZero);
    for (int index = 0; index < omissibleCount && digits[index] == '0'; index++) {
      digits[index] = ' ';
    }
    return new String(digits);
  }

  private String getLeadingSign(boolean negative) {
    int signIndex = tokens.indexOf("S");
    if (signIndex >= 0) {
      boolean leading =
          tokens.subList(0, signIndex).stream()
              .noneMatch(token -> token.equals("9") || token.equals("0"));
      return !leading ? "" : negative ? "-" : "+";
    }
    if (tokens.contains("MI")) {
      return "";
    }
    return !negative ? getPadding() : tokens.contains("PR") ? "<" : "-";
  }

  private String getPadding() {
    return padded ? " " : "";
  }
}
