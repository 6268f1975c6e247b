package io.sluice.columnar.text;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads PostgreSQL's text input of every type. */
public final class TextParser {
  /** The white space that PostgreSQL skips in hexadecimal and Base64 data. */
  public static final String ENCODING_SPACES = " \t\n\r";

  private static final int MAX_NUMBER_LENGTH = 2_000;
  private static final Pattern RADIX_NUMBER =
      Pattern.compile("(?i)([+-]?)0(?:x((?:_?\\p{XDigit})++)|o((?:_?[0-7])++)|b((?:_?[01])++))");
  private static final Pattern DIGIT_SEPARATOR = Pattern.compile("(?<=\\d)_(?=\\d)");

  private TextParser() {}

  /**
   * Parses {@code text} as {@code type}. A timestamp without an offset is local to {@code zone}.
   *
   * @throws QueryException of class 22 if the text is invalid or the value is out of range
   */
  public static Value parseValue(DataType type, String text, ZoneId zone) {
    return switch (type.kind()) {
      case TEXT, UNKNOWN -> {
        if (type.equals(DataType.UNPADDED_CHARACTER) && text.endsWith(" ")) {
          throw QueryException.createUnsupported(
              "combining character(n) with an untyped parameter that has trailing spaces");
        }
        yield Value.fromText(type.isBlankPadded() ? removePadding(text) : text);
      }
      case BOOLEAN -> Value.fromBoolean(parseBoolean(text));
      case SMALLINT, INTEGER, BIGINT -> Value.fromLong(parseInteger(type, text));
      case REAL, DOUBLE -> Value.fromDouble(parseFloatingPoint(type, text));
      case DECIMAL -> Decimals.fromBigDecimal(parseDecimal(text), type);
      case NUMERIC -> Numerics.encodeValue(parseNumeric(text));
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          Value.fromLong(TimestampParser.parseTemporal(type, text, zone));
      case INTERVAL -> IntervalParser.parseInterval(text);
      case UUID -> parseUuid(text);
      case BYTEA -> new Value.Bytes(parseBytea(text));
      case JSON -> {
        Value value = Value.fromText(text);
        new JsonScanner().validateDocument(value.toBytes(), 0, value.toBytes().length);
        yield value;
      }
      case JSONB -> Value.fromText(JsonTree.formatJsonb(JsonTree.parseJson(text)));
      case TIMETZ, REGCLASS, REGTYPE, REGNAMESPACE ->
          throw QueryException.createUnsupported("input of type " + type);
      case ARRAY -> ArrayParser.parseArray(type, text, zone);
    };
  }

  /** Parses a value of {@link DataType#NUMERIC}, whose exponent may not make it much longer. */
  public static BigDecimal parseNumeric(String text) {
    if (trimSpaces(text).length() > MAX_NUMBER_LENGTH) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "input for type numeric has character_count=%d, above the limit of %d"
              .formatted(text.length(), MAX_NUMBER_LENGTH));
    }
    return Numerics.checkRange(parseDecimal(text), MAX_NUMBER_LENGTH);
  }

  /** Parses a numeric literal and keeps its scale. */
  public static BigDecimal parseDecimal(String text) {
    String number = normalizeDigits(trimSpaces(text));
    if (!isNumber(number)) {
      if (parseNonFinite(number) != null) {
        throw QueryException.createUnsupported("numeric value \"" + number + "\"");
      }
      throw createSyntaxError("numeric", text);
    }
    try {
      return new BigDecimal(number);
    } catch (NumberFormatException _) {
      throw createSyntaxError("numeric", text);
    }
  }

  static QueryException createSyntaxError(Object type, String text) {
    return new QueryException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type %s: \"%s\"".formatted(type, text));
  }

  private static String removePadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  private static boolean parseBoolean(String text) {
    String word = trimSpaces(text).toLowerCase(Locale.ROOT);
    if (!word.isEmpty()) {
      if ("true".startsWith(word) || "yes".startsWith(word) || word.matches("on|1")) {
        return true;
      }
      if ("false".startsWith(word) || "no".startsWith(word) || word.matches("off?|0")) {
        return false;
      }
    }
    throw createSyntaxError(DataType.BOOLEAN, text);
  }

  private static long parseInteger(DataType type, String text) {
    String number = normalizeDigits(trimSpaces(text));
    int start = number.startsWith("-") || number.startsWith("+") ? 1 : 0;
    boolean valid = number.length() > start;
    for (int index = start; index < number.length(); index++) {
      valid &= isDigit(number.charAt(index));
    }
    if (!valid) {
      throw createSyntaxError(type, text);
    }
    try {
      return switch (type.kind()) {
        case SMALLINT -> Short.parseShort(number);
        case INTEGER -> Integer.parseInt(number);
        default -> Long.parseLong(number);
      };
    } catch (NumberFormatException _) {
      throw createRangeError(type, text);
    }
  }

  /** Converts a number with a radix prefix or with underscores to plain decimal digits. */
  private static String normalizeDigits(String number) {
    if (number.length() > MAX_NUMBER_LENGTH || isNumber(number)) {
      return number;
    }
    Matcher matcher = RADIX_NUMBER.matcher(number);
    if (!matcher.matches()) {
      return DIGIT_SEPARATOR.matcher(number).replaceAll("");
    }
    int radix = matcher.group(2) != null ? 16 : matcher.group(3) != null ? 8 : 2;
    return matcher.group(1)
        + new BigInteger(number.substring(matcher.end(1) + 2).replace("_", ""), radix);
  }

  private static double parseFloatingPoint(DataType type, String text) {
    String number = trimSpaces(text);
    if (!isNumber(number)) {
      Double nonFinite = parseNonFinite(number);
      if (nonFinite == null) {
        throw createSyntaxError(type, text);
      }
      return nonFinite;
    }
    try {
      double value =
          type.kind() == TypeKind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
      if (Double.isInfinite(value) || (value == 0 && new BigDecimal(number).signum() != 0)) {
        throw createRangeError(type, text);
      }
      return value;
    } catch (NumberFormatException _) {
      throw createSyntaxError(type, text);
    }
  }

  /** Excludes what Java accepts and PostgreSQL does not: suffixes and non-ASCII digits. */
  private static boolean isNumber(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (!isDigit(character) && "+-.eE".indexOf(character) < 0) {
        return false;
      }
    }
    return text.length() <= MAX_NUMBER_LENGTH;
  }

  /** Parses an ISO 8601 offset from UTC, such as {@code +02} or {@code -05:30}. */
  public static ZoneOffset parseOffset(String text) {
    return TimestampParser.parseOffset(text);
  }

  /** Returns whether {@code character} is whitespace in the C locale. */
  public static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  /** Removes the ASCII whitespace at both ends of {@code text}. */
  static String trimSpaces(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  public static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static @Nullable Double parseNonFinite(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan", "+nan", "-nan" -> Double.NaN;
      case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
      case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  private static Value parseUuid(String text) {
    String groups =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    long high = 0;
    long low = 0;
    int digitCount = 0;
    for (int index = 0; index < groups.length(); index++) {
      char character = groups.charAt(index);
      if (HexFormat.isHexDigit(character)) {
        high = (high << 4) | (low >>> 60);
        low = (low << 4) | HexFormat.fromHexDigit(character);
        digitCount++;
      } else if (character != '-'
          || digitCount % 4 != 0
          || digitCount % 32 == 0
          || groups.charAt(index - 1) == '-') {
        // One hyphen may separate any two groups of four digits.
        throw createSyntaxError(DataType.UUID, text);
      }
    }
    if (digitCount != 32) {
      throw createSyntaxError(DataType.UUID, text);
    }
    return new Value.Int128(high, low);
  }

  private static byte[] parseBytea(String text) {
    try {
      return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscapedBytes(text);
    } catch (IllegalArgumentException _) {
      throw createSyntaxError(DataType.BYTEA, text);
    }
  }

  /**
   * Parses pairs of hexadecimal digits, which white space may separate.
   *
   * @throws IllegalArgumentException if {@code text} has anything else
   */
  public static byte[] parseHex(String text) {
    byte[] bytes = new byte[text.length() / 2];
    int length = 0;
    for (int index = 0; index < text.length(); index++) {
      if (ENCODING_SPACES.indexOf(text.charAt(index)) >= 0) {
        continue;
      }
      int highDigit = HexFormat.fromHexDigit(text.charAt(index));
      if (++index == text.length()) {
        throw new IllegalArgumentException("odd number of digits");
      }
      bytes[length++] = (byte) ((highDigit << 4) | HexFormat.fromHexDigit(text.charAt(index)));
    }
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  /** Parses the escape format of {@code bytea}. */
  public static byte[] parseEscapedBytes(String text) {
    try {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      int length = 0;
      for (int index = 0; index < bytes.length; index++) {
        if (bytes[index] != '\\' || bytes[++index] == '\\') {
          bytes[length++] = bytes[index];
        } else if (bytes[index] == '+') {
          throw createSyntaxError(DataType.BYTEA, text);
        } else {
          String octal = new String(bytes, index, 3, StandardCharsets.UTF_8);
          bytes[length++] = (byte) Objects.checkIndex(Integer.parseUnsignedInt(octal, 8), 256);
          index += 2;
        }
      }
      return Arrays.copyOf(bytes, length);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw createSyntaxError(DataType.BYTEA, text);
    }
  }

  private static QueryException createRangeError(DataType type, String text) {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"%s\" is out of range for type %s".formatted(text, type));
  }
}
