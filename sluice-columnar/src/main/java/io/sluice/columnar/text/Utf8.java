package io.sluice.columnar.text;

import io.sluice.columnar.LittleEndian;

/** Character positions in UTF-8 bytes. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private Utf8() {}

  public static boolean isAscii(byte[] data, int start, int end) {
    long bits = 0;
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      bits |= LittleEndian.readLong(data, index);
    }
    for (; index < end; index++) {
      bits |= data[index];
    }
    return (bits & HIGH_BITS) == 0;
  }

  public static int countCharacters(byte[] data, int start, int end) {
    int count = end - start;
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      long word = LittleEndian.readLong(data, index);
      count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }
    for (; index < end; index++) {
      count -= isContinuation(data[index]) ? 1 : 0;
    }
    return count;
  }

  /** Returns the code point at {@code offset}, which is before {@code end}. */
  public static int decodeCharacter(byte[] data, int offset, int end) {
    int first = data[offset];
    if (first >= 0) {
      return first;
    }
    int length = Math.min(Integer.numberOfLeadingZeros(~first << 24), 4);
    int character = first & (0x7F >> length);
    for (int index = offset + 1; index < Math.min(offset + length, end); index++) {
      character = (character << 6) | (data[index] & 0x3F);
    }
    // Malformed bytes must not decode to ASCII, which callers take to be one byte long.
    return character < 0x80 ? 0xFFFD : character;
  }

  /** Returns the offset {@code count} characters after {@code start}, at most {@code end}. */
  public static int skipCharacters(byte[] data, int start, int end, long count) {
    if (count >= end - start) {
      return end;
    }
    if (count > 1 && isAscii(data, start, start + (int) count)) {
      return start + (int) count;
    }
    int index = start;
    for (long remaining = count; remaining > 0 && index < end; remaining--) {
      do {
        index++;
      } while (index < end && isContinuation(data[index]));
    }
    return index;
  }

  /** Returns the offset {@code count} characters before {@code end}, at least {@code start}. */
  public static int skipCharactersBackward(byte[] data, int start, int end, long count) {
    int index = end;
    for (long remaining = count; remaining > 0 && index > start; remaining--) {
      do {
        index--;
      } while (index > start && isContinuation(data[index]));
    }
    return index;
  }

  /** Appends the text with each character mapped to upper or lower case. */
  public static void appendConverted(
      byte[] data, int start, int end, boolean uppercase, TextBuffer target) {
    if (isAscii(data, start, end)) {
      int offset = target.getLength();
      convertAscii(data, start, end, uppercase, target.reserveBytes(end - start), offset);
      target.setLength(offset + end - start);
      return;
    }
    for (int index = start; index < end; index = skipCharacters(data, index, end, 1)) {
      int character = decodeCharacter(data, index, end);
      appendCharacter(
          uppercase ? Character.toUpperCase(character) : Character.toLowerCase(character), target);
    }
  }

  /** Appends the UTF-8 bytes of the code point {@code character}. */
  public static void appendCharacter(int character, TextBuffer target) {
    if (character < 0x80) {
      target.appendByte(character);
      return;
    }
    int continuationCount = character < 0x800 ? 1 : character < 0x1_0000 ? 2 : 3;
    target.appendByte(0xFF80 >> continuationCount | character >> (6 * continuationCount));
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      target.appendByte(0x80 | ((character >> shift) & 0x3F));
    }
  }

  /** Converts the case of ASCII text, eight bytes at a time. */
  public static void convertAscii(
      byte[] data, int start, int end, boolean uppercase, byte[] target, int offset) {
    int first = uppercase ? 'a' : 'A';
    long toFirst = (0x80L - first) * (HIGH_BITS >>> 7);
    long pastLast = (0x80L - first - 26) * (HIGH_BITS >>> 7);
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      long word = LittleEndian.readLong(data, index);
      long letters = (word + toFirst) & ~(word + pastLast) & HIGH_BITS;
      LittleEndian.writeLong(target, offset + index - start, word ^ (letters >>> 2));
    }
    for (; index < end; index++) {
      int character = data[index];
      target[offset + index - start] =
          (byte) (character >= first && character < first + 26 ? character ^ 0x20 : character);
    }
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
