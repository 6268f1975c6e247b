package io.sluice.function.jsonpath;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The methods of an item, such as {@code .size()}. */
enum ItemMethod {
  TYPE,
  SIZE,
  ABS,
  FLOOR,
  CEILING,
  DOUBLE,
  NUMBER,
  INTEGER,
  BIGINT,
  BOOLEAN,
  STRING;

  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  static String getTypeName(Object item) {
    return switch (item) {
      case Map<?, ?> _ -> "object";
      case List<?> _ -> "array";
      case String _ -> "string";
      case BigDecimal _ -> "number";
      case Boolean _ -> "boolean";
      default -> "null";
    };
  }

  Object convertItem(Object item) {
    try {
      return switch (this) {
        case TYPE -> getTypeName(item);
        case SIZE -> BigDecimal.valueOf(item instanceof List<?> elements ? elements.size() : 1);
        case ABS -> requireNumber(item).abs();
        case FLOOR -> requireNumber(item).setScale(0, RoundingMode.FLOOR);
        case CEILING -> requireNumber(item).setScale(0, RoundingMode.CEILING);
        case DOUBLE -> {
          double value = parseItem(item, DataType.DOUBLE).toDouble();
          if (!Double.isFinite(value)) {
            throw createError(item);
          }
          yield item instanceof String
              ? new BigDecimal(value, DOUBLE_DIGITS).stripTrailingZeros()
              : item;
        }
        case NUMBER ->
            item instanceof String text
                ? JsonTree.parseJson(TextParser.parseDecimal(text).toString())
                : requireNumber(item);
        case INTEGER, BIGINT ->
            BigDecimal.valueOf(
                parseItem(
                        item instanceof BigDecimal number
                            ? number.setScale(0, RoundingMode.HALF_UP)
                            : item,
                        this == INTEGER ? DataType.INTEGER : DataType.BIGINT)
                    .toLong());
        case BOOLEAN ->
            item instanceof Boolean
                ? item
                : parseItem(item, item instanceof String ? DataType.BOOLEAN : DataType.INTEGER)
                        .toLong()
                    != 0;
        case STRING -> item instanceof Boolean ? item.toString() : formatItem(item);
      };
    } catch (QueryException _) {
      throw createError(item);
    }
  }

  private Value parseItem(Object item, DataType type) {
    return TextParser.parseValue(type, formatItem(item), ZoneOffset.UTC);
  }

  private String formatItem(Object item) {
    return item instanceof String text ? text : requireNumber(item).toPlainString();
  }

  private BigDecimal requireNumber(Object item) {
    if (item instanceof BigDecimal number) {
      return number;
    }
    throw createError(item);
  }

  private ItemException createError(Object item) {
    String value =
        item instanceof String || item instanceof BigDecimal ? " \"%.40s\"".formatted(item) : "";
    return new ItemException(
        SqlState.NON_NUMERIC_SQL_JSON_ITEM,
        "method .%s() cannot be applied to the %s%s"
            .formatted(name().toLowerCase(Locale.ROOT), getTypeName(item), value));
  }
}
