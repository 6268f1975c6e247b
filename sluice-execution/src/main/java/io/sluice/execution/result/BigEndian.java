package io.sluice.execution.result;

import io.sluice.columnar.text.TextBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Integers in the byte order of the PostgreSQL protocol. */
final class BigEndian {
  private static final int NULL_LENGTH = -1;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  static int readInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  static void appendShort(TextBuffer target, int value) {
    target.appendByte(value >> 8);
    target.appendByte(value);
  }

  static void appendInt(TextBuffer target, int value) {
    int offset = target.getLength();
    INT.set(target.reserveBytes(Integer.BYTES), offset, value);
    target.setLength(offset + Integer.BYTES);
  }

  static void appendLong(TextBuffer target, long value) {
    appendInt(target, (int) (value >> 32));
    appendInt(target, (int) value);
  }

  /** Appends a length field, which means NULL until it is filled, and returns its offset. */
  static int reserveLength(TextBuffer target) {
    appendInt(target, NULL_LENGTH);
    return target.getLength() - Integer.BYTES;
  }

  /** Sets the length field at {@code offset} to {@code addend} plus the bytes that follow it. */
  static void fillLength(TextBuffer target, int offset, int addend) {
    INT.set(target.getBytes(), offset, target.getLength() - offset - Integer.BYTES + addend);
  }
}
