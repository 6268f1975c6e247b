package io.sluice.function.number;

import io.sluice.columnar.TypeKind;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.TemplateText;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** {@code to_char} for numbers. An instance formats one value. */
public final class NumberTemplateFormatter {
  private final NumberTemplate template;
  private final boolean negative;
  private final boolean padded;
  private final int scale;

  /** The digits of the magnitude with its point, or # for each digit if they do not fit. */
  private final String digits;

  /** The template's digit positions before the first of {@link #digits}. */
  private final int leadingCount;

  /** With FM, the index in {@link #digits} after which zeros are omitted; otherwise -1. */
  private final int lastSignificant;

  private final StringBuilder text = new StringBuilder();
  private boolean signPending;
  private boolean afterDigit;

  private NumberTemplateFormatter(NumberTemplate template, BigDecimal number, boolean negative) {
    this.template = template;
    this.negative = negative;
    padded = !template.hasKeyword("FM");
    scale = number.scale();
    String plain = number.abs().toPlainString();
    int spareCount =
        template.integerDigitCount() - (scale > 0 ? plain.indexOf('.') : plain.length());
    digits =
        spareCount >= 0
            ? plain
            : "#".repeat(template.integerDigitCount()) + "." + "#".repeat(scale);
    leadingCount = Math.max(spareCount, 0);
    lastSignificant =
        padded || !template.hasKeyword(".") || !digits.contains(".") ? -1 : findLastSignificant();
    signPending =
        !template.hasKeyword("MI")
            && !template.hasKeyword("SG")
            && (negative || padded || template.hasKeyword("S") || template.hasKeyword("PL"));
  }

  public static void registerFunctions(Registry registry) {
    for (String type : List.of("numeric", "int4", "int8", "float8", "float4")) {
      registry.addRowFunction(
          "to_char(" + type + ", text) text", NumberTemplateFormatter::formatRow);
    }
  }

  private static void formatRow(Row row) {
    NumberTemplate template = NumberTemplate.getTemplate(row);
    boolean floatingPoint = row.getType(0).isFloatingPoint();
    BigDecimal number =
        floatingPoint
            ? roundFloatingPoint(row, template)
            : row.getDecimal(0)
                .movePointRight(template.shift())
                .setScale(template.fractionDigitCount(), RoundingMode.HALF_UP);
    boolean negative = floatingPoint ? row.getLong(0) < 0 : number.signum() < 0;
    row.returnText(new NumberTemplateFormatter(template, number, negative).formatTokens());
  }

  /** The fraction ends with the last digit that the type guarantees. */
  private static BigDecimal roundFloatingPoint(Row row, NumberTemplate template) {
    boolean real = row.getType(0).kind() == TypeKind.REAL;
    double product = row.getDouble(0) * StrictMath.pow(10, template.shift());
    double value = real ? (float) product : product;
    if (!Double.isFinite(value)) {
      throw QueryException.createUnsupported("to_char of " + value);
    }
    BigDecimal number = new BigDecimal(value);
    int maxScale = (real ? 6 : 15) - number.setScale(0, RoundingMode.HALF_EVEN).precision();
    return number.setScale(
        Math.clamp(maxScale, 0, template.fractionDigitCount()), RoundingMode.HALF_EVEN);
  }

  private int findLastSignificant() {
    int index = digits.length() - 1;
    while (digits.charAt(index) == '0' && index + leadingCount > template.lastZero() + 1) {
      index--;
    }
    return index;
  }

  private String formatTokens() {
    int lastPosition =
        template.integerDigitCount()
            + scale
            + (template.hasKeyword(".") ? 1 : 0)
            - (signPending || leadingCount > 0 ? 1 : 2);
    int position = 0;
    for (String token : template.tokens()) {
      if (!NumberTemplate.isDigit(token) && !token.equals(".")) {
        text.append(formatSymbol(token));
        continue;
      }
      if (!appendPosition(position, token)) {
        break;
      }
      if (position++ == lastPosition
          && (lastSignificant < 0 || lastSignificant != position - leadingCount)) {
        text.append(getTrailingSign());
      }
    }
    return text.toString();
  }

  /** Returns false if the number has no digit for {@code position}, which ends the text. */
  private boolean appendPosition(int position, String token) {
    int index = position - leadingCount;
    boolean zeroFilled = template.firstZero() >= 0 && position >= template.firstZero();
    boolean optionalZero = index <= 0 && template.firstZero() < 0 && digits.startsWith("0.");
    boolean blank = (index < 0 && !zeroFilled) || (optionalZero && lastSignificant != 1);
    afterDigit = false;
    if (blank) {
      text.append(getPadding());
      return true;
    }
    if (signPending) {
      text.append(getLeadingSign());
      signPending = false;
    }
    if (lastSignificant >= 0 && index > lastSignificant && !token.equals("0")) {
      return true;
    }
    if (index >= digits.length()) {
      return false;
    }
    char character = index < 0 ? '0' : digits.charAt(index);
    text.append(character);
    afterDigit = character != '.' && !optionalZero;
    return true;
  }

  private String formatSymbol(String token) {
    return switch (token) {
      case "," -> afterDigit ? "," : getPadding();
      case "L" -> " ";
      case "MI" -> negative ? "-" : getPadding();
      case "PL" -> negative ? getPadding() : "+";
      case "SG" -> getSign();
      case "TH", "th" -> formatOrdinalSuffix(token);
      case "FM", "B", "C", "SP", "S", "PR", "V" -> "";
      default -> token.substring(1);
    };
  }

  private String formatOrdinalSuffix(String token) {
    if (negative || template.hasKeyword(".")) {
      return "";
    }
    if (template.integerDigitCount() == 0) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "a number template with \"%s\" needs a digit position".formatted(token));
    }
    return digits.contains(".")
        ? ""
        : TemplateText.getOrdinalSuffix(
            Long.parseLong(digits.substring(Math.max(digits.length() - 2, 0))), token);
  }

  private String getLeadingSign() {
    if (template.hasKeyword("S")) {
      return isSignTrailing() ? "" : getSign();
    }
    return !negative ? getPadding() : template.hasKeyword("PR") ? "<" : "-";
  }

  private String getTrailingSign() {
    if (template.hasKeyword("PR")) {
      return negative ? ">" : getPadding();
    }
    return template.hasKeyword("S") && isSignTrailing() ? getSign() : "";
  }

  /** Returns whether S follows all integer digits, none of which follows V. */
  private boolean isSignTrailing() {
    return template.tokens().stream()
                .takeWhile(token -> !token.equals("S"))
                .filter(NumberTemplate::isDigit)
                .count()
            >= template.integerDigitCount()
        && template.shift() == 0;
  }

  private String getSign() {
    return negative ? "-" : "+";
  }

  private String getPadding() {
    return padded ? " " : "";
  }
}
