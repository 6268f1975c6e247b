package io.sluice.function.kernel;

import io.sluice.columnar.DataType;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.Utf8;
import io.sluice.columnar.time.Dates;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** The functions with which the binder applies what a {@link DataType} does not represent. */
public final class TypeModifiers {
  /** Rounds a time, timestamp or interval to a number of fractional digits. */
  public static final String ROUND_SECONDS = "cast.precision";

  /** Applies a precision above that of a decimal, and a scale, to a {@code numeric}. */
  public static final String TO_WIDE_NUMERIC = "cast.numeric";

  public static final String TO_NAME = "cast.name";
  public static final String TO_BYTE = "cast.char";
  public static final String TO_OID = "cast.oid";

  /** Before the name of a type that computes as another one: the identity that declares it. */
  public static final String DECLARE_PREFIX = "cast.";

  /** The text of a value within a map or struct, which no session setting affects. */
  public static final String FORMAT_STORED = "stored.text";

  /** Returns a string that is combined with {@code character(n)}, unless it ends in a space. */
  public static final String REQUIRE_UNPADDED = "text.unpadded";

  public static final int MAX_NAME_BYTES = 63;

  private TypeModifiers() {}

  public static void registerFunctions(Registry registry) {
    for (String type : List.of("timestamp", "timestamptz")) {
      registry.addRowFunction(
          ROUND_SECONDS + "(%s, int4) %s".formatted(type, type),
          row -> row.returnLong(Dates.roundTimestamp(row.getLong(0), row.getInt(1))));
    }
    registry.addRowFunction(
        ROUND_SECONDS + "(time, int4) time",
        row -> row.returnLong(Dates.roundMicros(row.getLong(0), row.getInt(1))));
    registry.addRowFunction(
        ROUND_SECONDS + "(interval, int4) interval",
        row ->
            row.returnWords(
                row.getHighWord(0), Dates.roundMicros(row.getLowWord(0), row.getInt(1))));
    registry.addRowFunction(
        FORMAT_STORED + "(any) text",
        row -> row.returnText(TextFormatter.formatStoredValue(row.getType(0), row.getValue(0))));
    for (String signature :
        List.of(
            "regclass(int8) int8",
            "regtype(int8) int8",
            "regnamespace(int8) int8",
            "timetz(time) time")) {
      registry.addOverload(DECLARE_PREFIX + signature, null, new Implementation.Identity());
    }
    registry.addRowFunction(
        TO_WIDE_NUMERIC + "(numeric, int4, int4) numeric", TypeModifiers::roundNumeric);
    registry.addRowFunction(TO_NAME + "(text) text", TypeModifiers::truncateName);
    registry.addRowFunction(
        TO_NAME + "(text[]) text[]",
        row -> row.returnElementResults(new RowKernel(TypeModifiers::truncateName)));
    registry.addRowFunction(TO_BYTE + "(text) text", row -> returnByte(row, parseByte(row)));
    registry.addRowFunction(
        TO_BYTE + "(int4) text", row -> returnByte(row, narrowInteger(row.getInt(0))));
    registry.addRowFunction(
        TO_OID + "(int4) int8", row -> row.returnLong(Integer.toUnsignedLong(row.getInt(0))));
    registry.addRowFunction(
        TO_OID + "(int8, int8) int8",
        row -> row.returnLong(narrowOid(row.getLong(0), row.getLong(1))));

    registry.addRowFunction(REQUIRE_UNPADDED + "(text) text", TypeModifiers::requireUnpadded);
    registry.addRowFunction(
        REQUIRE_UNPADDED + "(text[]) text[]",
        row -> row.returnElementResults(new RowKernel(TypeModifiers::requireUnpadded)));
  }

  private static void roundNumeric(Row row) {
    BigDecimal rounded = row.getDecimal(0).setScale(row.getInt(2), RoundingMode.HALF_UP);
    if (rounded.precision() > row.getInt(1)) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric field overflow: a value of type numeric(%d,%d) must round to an absolute value less than 10^%d"
              .formatted(row.getInt(1), row.getInt(2), row.getInt(1) - row.getInt(2)));
    }
    row.returnDecimal(rounded);
  }

  private static void requireUnpadded(Row row) {
    if (row.getLength(0) > 0 && row.getData(0)[row.getEnd(0) - 1] == ' ') {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "trailing spaces are not supported where character(n) is combined with another string"
              + " type or length; cast the operands to one type");
    }
    row.returnBytes(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  private static void truncateName(Row row) {
    int start = row.getStart(0);
    row.returnBytes(
        row.getData(0),
        start,
        row.getLength(0) <= MAX_NAME_BYTES
            ? row.getEnd(0)
            : Utf8.skipCharactersBackward(row.getData(0), start, start + MAX_NAME_BYTES + 1, 1));
  }

  private static byte parseByte(Row row) {
    if (row.getLength(0) == 4 && row.getText(0).matches("\\\\[0-7]{3}")) {
      return (byte) Integer.parseInt(row.getText(0).substring(1), 8);
    }
    return row.getLength(0) == 0 ? 0 : row.getData(0)[row.getStart(0)];
  }

  private static void returnByte(Row row, byte value) {
    row.returnText(
        value < 0 ? "\\%03o".formatted(value) : value == 0 ? "" : Character.toString(value));
  }

  private static long narrowOid(long value, long minimum) {
    if (value < minimum || value >= 1L << Integer.SIZE) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value %d is out of range for type oid".formatted(value));
    }
    return Integer.toUnsignedLong((int) value);
  }

  private static byte narrowInteger(int value) {
    if (value != (byte) value) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value %d is out of range for type \"char\"".formatted(value));
    }
    return (byte) value;
  }
}
