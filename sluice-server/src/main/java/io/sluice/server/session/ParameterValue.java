package io.sluice.server.session;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bound parameter. PostgreSQL's numeric parameters have no fixed scale, so a decimal gets the
 * type of its own digits and is never rounded.
 */
public record ParameterValue(DataType type, Value value) {
  /** Stands for numeric until a value is bound. */
  public static final DataType ANY_DECIMAL =
      DataType.createDecimal(DataType.MAX_INT64_DECIMAL_PRECISION, 0);

  private static final int MAX_DECIMAL_TEXT_LENGTH = 1000;

  /** Parses the text form of a value of {@code type}; null is SQL NULL. */
  public static ParameterValue parseText(DataType type, @Nullable String text, ZoneId timeZone) {
    if (text == null) {
      return new ParameterValue(type, Values.NULL);
    } else if (text.indexOf('\0') >= 0) {
      throw createEncodingError();
    } else if (type.kind() == TypeKind.DECIMAL) {
      return createDecimal(parseDecimal(text));
    } else if (type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.DECIMAL) {
      Value texts = TextParser.parseValue(DataType.createArray(DataType.TEXT), text, timeZone);
      List<ParameterValue> elements = new ArrayList<>();
      for (Value element : ArrayCodec.decodeArray(DataType.TEXT, texts)) {
        elements.add(parseText(ANY_DECIMAL, element.isNull() ? null : element.toText(), timeZone));
      }
      return createArray(ANY_DECIMAL, elements);
    }
    return new ParameterValue(type, TextParser.parseValue(type, text, timeZone));
  }

  public static ParameterValue createDecimal(BigDecimal number) {
    DataType type = chooseDecimalType(List.of(number));
    return new ParameterValue(type, convertDecimal(number, type));
  }

  /** Creates an array of {@code elementType}. Decimals get a scale that holds every element. */
  public static ParameterValue createArray(DataType elementType, List<ParameterValue> elements) {
    if (elementType.kind() != TypeKind.DECIMAL) {
      List<Value> values = elements.stream().map(ParameterValue::value).toList();
      return new ParameterValue(
          DataType.createArray(elementType), ArrayCodec.encodeArray(elementType, values));
    }
    DataType type =
        chooseDecimalType(
            elements.stream()
                .filter(element -> !element.value.isNull())
                .map(ParameterValue::toDecimal)
                .toList());
    List<Value> values =
        elements.stream()
            .map(e -> e.value.isNull() ? e.value : convertDecimal(e.toDecimal(), type))
            .toList();
    return new ParameterValue(DataType.createArray(type), ArrayCodec.encodeArray(type, values));
  }

  public static List<DataType> listTypes(List<ParameterValue> parameters) {
    return parameters.isEmpty() ? List.of() : parameters.stream().map(p -> p.type).toList();
  }

  public static List<Value> listValues(List<ParameterValue> parameters) {
    return parameters.isEmpty() ? List.of() : parameters.stream().map(p -> p.value).toList();
  }

  public static QueryException createEncodingError() {
    return new QueryException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
  }

  private BigDecimal toDecimal() {
    return new BigDecimal(value.toUnscaled(), type.scale());
  }

  private static BigDecimal parseDecimal(String text) {
    try {
      if (text.length() <= MAX_DECIMAL_TEXT_LENGTH) {
        return new BigDecimal(text.strip());
      }
    } catch (NumberFormatException _) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type numeric: \"" + text + "\"");
    }
    throw createPrecisionError(text.length());
  }

  private static DataType chooseDecimalType(List<BigDecimal> numbers) {
    long integerDigitCount = 0;
    int scale = 0;
    for (BigDecimal number : numbers) {
      integerDigitCount = Math.max(integerDigitCount, (long) number.precision() - number.scale());
      scale = Math.max(scale, number.scale());
    }
    long digitCount = integerDigitCount + scale;
    if (digitCount > DataType.MAX_DECIMAL_PRECISION) {
      throw createPrecisionError(digitCount);
    }
    // Only two precisions occur, so that few variants of a statement are planned.
    return DataType.createDecimal(
        digitCount <= DataType.MAX_INT64_DECIMAL_PRECISION
            ? DataType.MAX_INT64_DECIMAL_PRECISION
            : DataType.MAX_DECIMAL_PRECISION,
        scale);
  }

  private static Value convertDecimal(BigDecimal number, DataType type) {
    return Value.fromUnscaled(number.setScale(type.scale()).unscaledValue(), type);
  }

  private static QueryException createPrecisionError(long digitCount) {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "numeric parameter has %d digits; the limit is %d"
            .formatted(digitCount, DataType.MAX_DECIMAL_PRECISION));
  }
}
