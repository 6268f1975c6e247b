package io.sluice.columnar.text;

import io.sluice.columnar.DataType;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import java.math.BigDecimal;
import java.math.MathContext;

/** Formats decimals, and floating-point numbers with the shortest digits that identify them. */
final class NumberFormatter {
  private static final int WORD_DIGITS = DataType.MAX_INT64_DECIMAL_PRECISION;
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int DOUBLE_PLAIN_DIGITS = 15;
  private static final int REAL_PLAIN_DIGITS = 6;

  private final StringBuilder javaText = new StringBuilder();
  private final MutableInt128 magnitude = new MutableInt128();

  void appendDouble(double value, TextBuffer target) {
    if (value != 0 && Math.abs(value) < 1e15 && value == Math.rint(value)) {
      target.appendLong((long) value);
      return;
    }
    javaText.setLength(0);
    // Java writes at least two digits, although one can identify a subnormal number.
    boolean subnormal = value != 0 && Math.abs(value) < Double.MIN_NORMAL;
    String oneDigit = subnormal ? new BigDecimal(value, new MathContext(1)).toString() : "";
    if (subnormal && Double.parseDouble(oneDigit) == value) {
      javaText.append(oneDigit);
    } else {
      javaText.append(value);
    }
    appendJavaText(value, DOUBLE_PLAIN_DIGITS, target);
  }

  void appendReal(double value, TextBuffer target) {
    javaText.setLength(0);
    javaText.append((float) value);
    appendJavaText(value, REAL_PLAIN_DIGITS, target);
  }

  void appendDecimal(long high, long low, int scale, TextBuffer target) {
    magnitude.set(high, low);
    if (high < 0) {
      target.appendByte('-');
      magnitude.negate();
    }
    if (scale > 0 && scale <= WORD_DIGITS && magnitude.fitsInLong()) {
      long unit = Decimals.getPowerOfTen(scale);
      target.appendPadded(magnitude.getLow() / unit, 1);
      target.appendByte('.');
      target.appendPadded(magnitude.getLow() % unit, scale);
    } else {
      appendMagnitude(scale + 1, target);
      insertPoint(scale, target);
    }
  }

  private void appendMagnitude(int minDigitCount, TextBuffer target) {
    if (magnitude.fitsInLong()) {
      target.appendPadded(magnitude.getLow(), minDigitCount);
      return;
    }
    long lastDigits = magnitude.divideMagnitude(Decimals.getPowerOfTen(WORD_DIGITS));
    appendMagnitude(minDigitCount - WORD_DIGITS, target);
    target.appendPadded(lastDigits, WORD_DIGITS);
  }

  /** Rewrites Java's digits in the notation of C's {@code %g}. */
  private void appendJavaText(double value, int maxPlainDigits, TextBuffer target) {
    if (!Double.isFinite(value)) {
      target.appendText(javaText.toString());
      return;
    }
    long digits = 0;
    int scale = 0;
    boolean afterPoint = false;
    for (int index = 0; index < javaText.length(); index++) {
      char character = javaText.charAt(index);
      if (character == '-') {
        target.appendByte('-');
      } else if (character == '.') {
        afterPoint = true;
      } else if (character == 'E') {
        scale -= Integer.parseInt(javaText, index + 1, javaText.length(), 10);
        break;
      } else {
        digits = 10 * digits + (character - '0');
        scale += afterPoint ? 1 : 0;
      }
    }
    if (digits == 0) {
      target.appendByte('0');
      return;
    }
    while (digits % 10 == 0) {
      digits /= 10;
      scale--;
    }
    int start = target.getLength();
    target.appendPadded(digits, 1);
    int digitCount = target.getLength() - start;
    int exponent = digitCount - 1 - scale;
    if (exponent < MIN_PLAIN_EXPONENT || exponent >= maxPlainDigits) {
      insertPoint(digitCount - 1, target);
      target.appendByte('e');
      target.appendByte(exponent < 0 ? '-' : '+');
      target.appendPadded(Math.abs(exponent), 2);
    } else if (scale < 0) {
      target.appendPadded(0, -scale);
    } else {
      if (exponent < 0) {
        target.setLength(start);
        target.appendPadded(digits, scale + 1);
      }
      insertPoint(scale, target);
    }
  }

  /** Inserts a decimal point before the last {@code scale} digits, unless there are none. */
  private static void insertPoint(int scale, TextBuffer target) {
    if (scale > 0) {
      int point = target.getLength() - scale;
      target.appendByte('.');
      byte[] bytes = target.getBytes();
      System.arraycopy(bytes, point, bytes, point + 1, scale);
      bytes[point] = '.';
    }
  }
}
