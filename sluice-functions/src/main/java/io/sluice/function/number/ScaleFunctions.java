package io.sluice.function.number;

import io.sluice.columnar.DataType;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.text.NumberFormatter;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextParser;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Functions of a decimal's display scale: the number of fractional digits that its text shows.
 * PostgreSQL stores one in each value. Here the binder derives it as a second expression.
 */
public final class ScaleFunctions {
  /** The display scale of a value as its type prints it. */
  public static final String SCALE = "scale";

  /** The display scale of the number in a text. */
  public static final String PARSE_SCALE = "text.scale";

  /** A decimal and its display scale as a jsonb number, which keeps both and compares by value. */
  public static final String TO_NUMBER = "numeric.jsonb";

  /** The numbers in an array of texts, as jsonb. */
  public static final String PARSE_NUMBERS = "text.numbers";

  /** A decimal and its display scale as one integer that sorts as the decimal does. */
  public static final String PACK_SCALE = "numeric.pack";

  public static final DataType PACKED_TYPE =
      DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, 0);

  /** The display scale in a result of {@link #PACK_SCALE}. */
  public static final String UNPACK_SCALE = "numeric.unpack";

  private static final int SCALE_BITS = 6;
  private static final long SCALE_MASK = (1 << SCALE_BITS) - 1;

  /** The high word at which a packed value saturates, so that it has at most 38 digits. */
  private static final long MAX_PACKED_HIGH_WORD = (1L << 56) - 1;

  private ScaleFunctions() {}

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction(
        SCALE + "(numeric) int4",
        row -> row.returnLong(formatDecimal(row, row.getType(0).padding())));
    registry.addRowFunction(
        "min_scale(numeric) int4", row -> row.returnLong(formatDecimal(row, 0)));
    registry.addRowFunction(
        "trim_scale(numeric) numeric",
        (types, _) -> types.getFirst().withPadding(0),
        row -> row.returnArgument(0));
    registry.addRowFunction(PARSE_SCALE + "(text) int4", row -> row.returnLong(parseScale(row)));
    registry.addRowFunction(
        TO_NUMBER + "(numeric, int4) jsonb",
        row -> {
          formatDecimal(row, getScaleArgument(row));
          row.returnBuffer();
        });
    registry.addRowFunction(
        PARSE_NUMBERS + "(text[]) jsonb[]",
        row -> row.returnElementResults(new RowKernel(ScaleFunctions::parseNumber)));
    registry.addRowFunction(
        PACK_SCALE + "(numeric, int4) numeric", (_, _) -> PACKED_TYPE, ScaleFunctions::packScale);
    registry.addRowFunction(
        UNPACK_SCALE + "(numeric) int4",
        row -> row.returnLong(row.getUnscaled(0).getLow() & SCALE_MASK));
  }

  /**
   * Writes the first argument to the row's buffer with at least {@code minScale} fractional digits,
   * and returns their number.
   */
  private static int formatDecimal(Row row, int minScale) {
    TextBuffer buffer = row.startBuffer();
    MutableInt128 unscaled = row.getUnscaled(0);
    return row.getPrepared(0, 0, NumberFormatter.class, _ -> new NumberFormatter(1))
        .appendDecimal(
            unscaled.getHigh(), unscaled.getLow(), row.getType(0).scale(), minScale, buffer);
  }

  private static int getScaleArgument(Row row) {
    return Math.clamp(row.getInt(1), 0, DataType.MAX_DECIMAL_PRECISION);
  }

  /** The text is a valid number or JSON's null. */
  private static int parseScale(Row row) {
    byte[] data = row.getData(0);
    boolean isFraction = false;
    int scale = 0;
    for (int index = row.getStart(0), end = row.getEnd(0); index < end; index++) {
      if (data[index] >= '0' && data[index] <= '9') {
        scale += isFraction ? 1 : 0;
      } else if (data[index] == 'e' || data[index] == 'E') {
        return clampScale(TextParser.parseDecimal(row.getText(0)).scale());
      } else {
        isFraction |= data[index] == '.';
      }
    }
    return clampScale(scale);
  }

  private static void parseNumber(Row row) {
    BigDecimal number = TextParser.parseDecimal(row.getText(0));
    // The conversion rejects a number whose plain form would be huge.
    BigDecimal rounded =
        new BigDecimal(
            Decimals.fromBigDecimal(number, DecimalTypes.UNPADDED).toUnscaled(),
            DecimalTypes.QUOTIENT_SCALE);
    row.returnText(
        rounded.setScale(clampScale(number.scale()), RoundingMode.UNNECESSARY).toPlainString());
  }

  private static int clampScale(int scale) {
    return Math.clamp(scale, 0, DecimalTypes.QUOTIENT_SCALE);
  }

  private static void packScale(Row row) {
    MutableInt128 unscaled = row.getUnscaled(0);
    long high = Math.clamp(unscaled.getHigh(), -MAX_PACKED_HIGH_WORD, MAX_PACKED_HIGH_WORD);
    row.returnWords(
        (high << SCALE_BITS) | (unscaled.getLow() >>> (Long.SIZE - SCALE_BITS)),
        (unscaled.getLow() << SCALE_BITS) | getScaleArgument(row));
  }
}
