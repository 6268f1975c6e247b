package io.sluice.columnar;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One immutable scalar in a physical {@link Layout}, for literals, parameters and statistics. Like
 * a vector, it carries no type. Equality is bitwise.
 */
public sealed interface Value {

  /** SQL NULL of any type. */
  record Null() implements Value {}

  /** A value in {@link Layout#INT64}. */
  record Int64(long value) implements Value {}

  /** A value in {@link Layout#INT128}. */
  record Int128(long high, long low) implements Value {}

  /** A value in {@link Layout#BYTES}. Nobody may modify {@code bytes}. */
  record Bytes(byte[] bytes) implements Value {
    @Override
    public boolean equals(Object other) {
      return other instanceof Bytes that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
      return toText();
    }
  }

  static Value fromLong(long value) {
    return new Int64(value);
  }

  static Value fromBoolean(boolean value) {
    return value ? Values.TRUE : Values.FALSE;
  }

  static Value fromDouble(double value) {
    return new Int64(Double.doubleToRawLongBits(value));
  }

  static Value fromText(String text) {
    return new Bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the value of the DECIMAL {@code type} whose digits are {@code unscaled}. */
  static Value fromUnscaled(BigInteger unscaled, DataType type) {
    return type.getLayout() == Layout.INT64
        ? new Int64(unscaled.longValueExact())
        : new Int128(unscaled.shiftRight(Long.SIZE).longValueExact(), unscaled.longValue());
  }

  default boolean isNull() {
    return this instanceof Null;
  }

  default long toLong() {
    return ((Int64) this).value();
  }

  default double toDouble() {
    return Double.longBitsToDouble(toLong());
  }

  default byte[] toBytes() {
    return ((Bytes) this).bytes();
  }

  default String toText() {
    return new String(toBytes(), StandardCharsets.UTF_8);
  }

  /** Returns an integer, or the digits of a DECIMAL, in either layout. */
  default BigInteger toUnscaled() {
    if (this instanceof Int128(long high, long low)) {
      return BigInteger.valueOf(low < 0 ? high + 1 : high)
          .shiftLeft(Long.SIZE)
          .add(BigInteger.valueOf(low));
    }
    return BigInteger.valueOf(toLong());
  }
}
