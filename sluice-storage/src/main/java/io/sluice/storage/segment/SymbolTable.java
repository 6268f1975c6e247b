package io.sluice.storage.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Up to 255 byte strings of 1 to 8 bytes, for which one-byte codes stand. This is FSST, the Fast
 * Static Symbol Table. A string is compressed by taking the longest symbol at each position, so
 * equal strings have equal codes.
 */
final class SymbolTable {
  /** The byte after this code stands for itself. */
  static final int ESCAPE_CODE = 255;

  /** The little-endian bytes of each symbol, padded with zeros. */
  private final long[] words;

  private final byte[] lengths;

  SymbolTable(long[] words, byte[] lengths) {
    this.words = words;
    this.lengths = lengths;
  }

  static SymbolTable decode(ByteBuffer input) {
    byte[] lengths = new byte[Byte.toUnsignedInt(input.get())];
    input.get(lengths);
    long[] words = new long[lengths.length];
    Arrays.setAll(words, _ -> input.getLong());
    return new SymbolTable(words, lengths);
  }

  /** Returns the 8 bytes from {@code position} on, with zeros after the end of the array. */
  static long readWord(byte[] bytes, int position) {
    return position <= bytes.length - Long.BYTES
        ? BitPacking.readLong(bytes, position)
        : BitPacking.readLong(Arrays.copyOfRange(bytes, position, position + Long.BYTES), 0);
  }

  /** Returns the first {@code length} bytes of {@code word}, for a length of 1 to 8. */
  static long truncateWord(long word, int length) {
    return word & (-1L >>> (-Byte.SIZE * length));
  }

  void encode(ByteBuffer output) {
    output.put((byte) lengths.length).put(lengths);
    Arrays.stream(words).forEach(output::putLong);
  }

  boolean isEmpty() {
    return lengths.length == 0;
  }

  int getSymbolCount() {
    return lengths.length;
  }

  long getWord(int code) {
    return words[code];
  }

  int getLength(int code) {
    return lengths[code];
  }

  long getRetainedBytes() {
    return (Long.BYTES + 1L) * lengths.length;
  }

  /**
   * Fills {@code target[start, end)} with whole strings, whose codes start at {@code
   * codes[position]}. May overwrite 7 bytes after them.
   */
  void decompressCodes(byte[] codes, int position, byte[] target, int start, int end) {
    long[] symbolWords = words;
    byte[] symbolLengths = lengths;
    for (int next = start, index = position; next < end; ) {
      int code = codes[index++] & 0xFF;
      if (code < symbolWords.length) {
        BitPacking.writeLong(target, next, symbolWords[code]);
        next += symbolLengths[code];
      } else {
        target[next++] = codes[index++];
      }
    }
  }

  /**
   * Returns the codes of one string. It tests every symbol, and so needs no {@link SymbolMatcher}.
   */
  byte[] compressString(byte[] string) {
    byte[] codes = new byte[2 * string.length];
    int codeCount = 0;
    for (int position = 0; position < string.length; ) {
      long word = readWord(string, position);
      int bestCode = ESCAPE_CODE;
      int bestLength = 0;
      for (int code = 0; code < lengths.length; code++) {
        int length = lengths[code];
        if (truncateWord(word, length) == words[code]
            && length > bestLength
            && length <= string.length - position) {
          bestCode = code;
          bestLength = length;
        }
      }
      codes[codeCount++] = (byte) bestCode;
      if (bestCode == ESCAPE_CODE) {
        codes[codeCount++] = string[position++];
      }
      position += bestLength;
    }
    return Arrays.copyOf(codes, codeCount);
  }
}
