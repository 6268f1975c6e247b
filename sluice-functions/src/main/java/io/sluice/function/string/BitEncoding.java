package io.sluice.function.string;

import io.sluice.columnar.text.TextBuffer;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.plan.FunctionNames;
import java.nio.ByteBuffer;

/** Converts between a value of any type and the bytes of its representation. */
public final class BitEncoding {
  private BitEncoding() {}

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction(
        FunctionNames.ENCODE_BITS + "(any) bytea",
        row -> {
          appendBits(row, 0, row.startBuffer());
          row.returnBuffer();
        });
    registry.addNonStrictFunction(
        FunctionNames.DECODE_BITS + "(bytea, T) T",
        row -> {
          if (row.isNull(0)) {
            row.returnNull();
          } else {
            returnDecoded(row, row.getData(0), row.getStart(0), row.getEnd(0));
          }
        });
  }

  static void appendBits(Row row, int index, TextBuffer target) {
    switch (row.getType(index).getLayout()) {
      case INT64 -> appendWord(row.getLong(index), target);
      case INT128 -> {
        appendWord(row.getHighWord(index), target);
        appendWord(row.getLowWord(index), target);
      }
      case BYTES -> row.appendArgument(index, target);
    }
  }

  /** Appends {@code word} with its most significant byte first. */
  static void appendWord(long word, TextBuffer target) {
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      target.appendByte((byte) (word >>> shift));
    }
  }

  static void returnDecoded(Row row, byte[] data, int start, int end) {
    ByteBuffer bits = ByteBuffer.wrap(data, start, end - start);
    switch (row.getCall().getResultType().getLayout()) {
      case INT64 -> row.returnLong(bits.getLong());
      case INT128 -> row.returnWords(bits.getLong(), bits.getLong());
      case BYTES -> row.returnBytes(data, start, end);
    }
  }
}
