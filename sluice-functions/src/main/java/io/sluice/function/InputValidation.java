package io.sluice.function;

import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.ParsingMemory;
import io.sluice.columnar.text.TextParser;
import io.sluice.columnar.text.Utf8;
import io.sluice.columnar.time.Dates;
import io.sluice.function.json.JsonFunctions;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code pg_input_is_valid}, with which a query guards a cast of text. */
final class InputValidation {
  private static final Pattern TYPE_NAME =
      Pattern.compile(
          "(?:pg_catalog\\.)?([\\w ]+?) ?(?:\\( ?(\\d{1,8}) ?(?:, ?(\\d{1,4}) ?)?\\)([\\w ]*))?(\\[\\d*])?");

  private static final Pattern LONG_YEAR = Pattern.compile("(?<![\\d.])(\\d{6,7})-\\d");
  private static final int MAX_POSTGRES_YEAR = 5_874_897;

  /** A type, and the most characters that a value of a text type may have. */
  private record InputType(DataType type, int maxLength) {}

  private InputValidation() {}

  static void registerFunctions(Registry registry) {
    registry.addRowFunction(
        "pg_input_is_valid(text, text) bool", row -> row.returnBoolean(isValid(row)));
  }

  private static boolean isValid(Row row) {
    InputType input =
        row.getPrepared(1, 1, InputType.class, current -> parseType(current.getText(1)));
    String text = row.getText(0);
    try {
      if (input.type().kind() == TypeKind.JSONB) {
        JsonFunctions.getTree(row, 0);
        return true;
      }
      row.reserveObjects(
          input.type().kind() == TypeKind.ARRAY
              ? ParsingMemory.estimateBytes(input.type(), text)
              : 0);
      Value value = TextParser.parseValue(input.type(), text, row.getCall().getZone());
      return input.type().kind() != TypeKind.TEXT
          || Utf8.countCharacters(value.toBytes(), 0, value.toBytes().length) <= input.maxLength();
    } catch (QueryException exception) {
      // Input that PostgreSQL accepts and Sluice does not is an error, not invalid.
      if (!exception.getSqlState().getCode().startsWith("22")) {
        throw exception;
      }
      if (exceedsOnlyOwnLimits(input.type().getScalarType(), text, exception)) {
        throw QueryException.createUnsupported(
            "validation of a value beyond the range of Sluice (%s)"
                .formatted(exception.getMessage()));
      }
      return false;
    }
  }

  /** Returns whether {@code error} may stem from a range that is narrower than PostgreSQL's. */
  private static boolean exceedsOnlyOwnLimits(DataType type, String text, QueryException error) {
    return type.isDateOrTimestamp()
        ? error.getSqlState() == SqlState.DATETIME_FIELD_OVERFLOW
            && LONG_YEAR
                .matcher(text)
                .results()
                .mapToInt(year -> Integer.parseInt(year.group(1)))
                .anyMatch(year -> year > Dates.MAX_YEAR && year <= MAX_POSTGRES_YEAR)
        : type.kind() == TypeKind.NUMERIC
            && error.getSqlState() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE;
  }

  private static InputType parseType(String text) {
    Matcher matcher =
        TYPE_NAME.matcher(text.strip().toLowerCase(Locale.ROOT).replaceAll("\\s+", " "));
    String name =
        matcher.matches()
            ? matcher.group(1) + Objects.requireNonNullElse(matcher.group(4), "")
            : "";
    PostgresType base = PostgresType.findByName(name);
    if (base == null || base == PostgresType.OID) {
      throw base != null || name.isEmpty() || MissingFeatures.isType(name)
          ? QueryException.createUnsupported("validation of type " + text)
          : new QueryException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
    }
    int modifier =
        matcher.group(2) != null
            ? Integer.parseInt(matcher.group(2))
            : name.matches("char(acter)?") ? 1 : Integer.MAX_VALUE;
    int scale = matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
    boolean array = matcher.group(5) != null;
    DataType type = base.getDataType();
    if (modifier != Integer.MAX_VALUE) {
      if (type.isDecimal()
          && modifier >= Math.max(scale, 1)
          && modifier <= DataType.MAX_DECIMAL_PRECISION) {
        type = DataType.createDecimal(modifier, scale);
      } else if (type.kind() == TypeKind.TEXT && !array) {
        type = type.withPadding(modifier);
      } else if (!type.isDateOrTimestamp()) {
        throw QueryException.createUnsupported("validation of type " + text);
      }
    }
    return new InputType(array ? DataType.createArray(type) : type, modifier);
  }
}
