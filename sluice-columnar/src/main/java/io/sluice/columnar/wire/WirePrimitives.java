package io.sluice.columnar.wire;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Writes and reads the strings, lists and values of which messages and cache files consist. */
public final class WirePrimitives {
  private WirePrimitives() {}

  /**
   * Reads the number of elements that follow, and verifies it before a caller allocates for them.
   */
  public static int readCount(ByteBuf input) {
    int count = input.readInt();
    if (count < 0 || count > input.readableBytes()) {
      throw new IndexOutOfBoundsException(
          "element_count=%d is outside [0, %d]".formatted(count, input.readableBytes()));
    }
    return count;
  }

  public static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  public static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readCount(input)];
    input.readBytes(bytes);
    return bytes;
  }

  public static void writeText(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(StandardCharsets.UTF_8));
  }

  public static String readText(ByteBuf input) {
    return new String(readBytes(input), StandardCharsets.UTF_8);
  }

  /** Writes the part of {@code text} that differs from {@code previous}. */
  public static void writeTextSuffix(ByteBuf output, String previous, String text) {
    int length = 0;
    int maxLength = Math.min(Math.min(previous.length(), text.length()), Short.MAX_VALUE);
    while (length < maxLength
        && previous.charAt(length) == text.charAt(length)
        && !Character.isSurrogate(text.charAt(length))) {
      length++;
    }
    writeText(output.writeShort(length), text.substring(length));
  }

  public static String readTextSuffix(ByteBuf input, String previous) {
    return previous.substring(0, input.readShort()) + readText(input);
  }

  public static <T> void writeList(ByteBuf output, List<T> elements, Consumer<T> writer) {
    output.writeInt(elements.size());
    elements.forEach(writer);
  }

  public static <T> List<T> readList(ByteBuf input, Supplier<T> reader) {
    int count = readCount(input);
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(reader.get());
    }
    return elements;
  }

  public static void writeValue(ByteBuf output, Value value) {
    switch (value) {
      case Value.Null _ -> output.writeByte(0);
      case Value.Int64(long word) -> output.writeByte(1).writeLong(word);
      case Value.Int128(long high, long low) -> output.writeByte(2).writeLong(high).writeLong(low);
      case Value.Bytes(byte[] bytes) -> writeBytes(output.writeByte(3), bytes);
    }
  }

  public static Value readValue(ByteBuf input) {
    return switch (input.readByte()) {
      case 0 -> Values.NULL;
      case 1 -> new Value.Int64(input.readLong());
      case 2 -> new Value.Int128(input.readLong(), input.readLong());
      default -> new Value.Bytes(readBytes(input));
    };
  }
}
