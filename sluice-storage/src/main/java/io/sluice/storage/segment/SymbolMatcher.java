package io.sluice.storage.segment;

import static io.sluice.storage.segment.SymbolTable.ESCAPE_CODE;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Collects the symbols of a {@link SymbolTable}, and finds the longest one at a position. */
final class SymbolMatcher {
  private static final int SLOT_BITS = 11;
  private static final int SLOT_COUNT = 1 << SLOT_BITS;
  private static final short ESCAPE_MATCH = createMatch(1, ESCAPE_CODE);

  private final long[] words = new long[ESCAPE_CODE];
  private final byte[] lengths = new byte[ESCAPE_CODE];
  private int symbolCount;

  // A match is a symbol's length above its code. Symbols of 3 bytes or more are hashed by their
  // first 3. A slot holds one of them, or 0.
  private final long[] longWords = new long[SLOT_COUNT];
  private final short[] longMatches = new short[SLOT_COUNT];

  // The longest match within each sequence of two bytes, and within each byte.
  private final short[] pairMatches = new short[1 << Short.SIZE];
  private final short[] byteMatches = new short[1 << Byte.SIZE];

  SymbolMatcher() {
    indexShortSymbols();
  }

  static int getLength(int match) {
    return match >>> Byte.SIZE;
  }

  static boolean isEscape(int match) {
    return match == ESCAPE_MATCH;
  }

  void clear() {
    symbolCount = 0;
    Arrays.fill(longMatches, (short) 0);
  }

  boolean isFull() {
    return symbolCount == ESCAPE_CODE;
  }

  /** Adds a new symbol, unless another one has its slot. */
  void offerSymbol(long word, int length) {
    if (length > 2) {
      int slot = getSlot(word);
      if (longMatches[slot] != 0) {
        return;
      }
      longMatches[slot] = createMatch(length, symbolCount);
      longWords[slot] = word;
    }
    words[symbolCount] = word;
    lengths[symbolCount++] = (byte) length;
  }

  /** Makes {@link #findMatch} use the offered symbols of 1 and 2 bytes. */
  void indexShortSymbols() {
    Arrays.fill(byteMatches, ESCAPE_MATCH);
    indexSymbols(1, byteMatches);
    for (int start = 0; start < pairMatches.length; start += byteMatches.length) {
      System.arraycopy(byteMatches, 0, pairMatches, start, byteMatches.length);
    }
    indexSymbols(2, pairMatches);
  }

  SymbolTable createTable() {
    return new SymbolTable(Arrays.copyOf(words, symbolCount), Arrays.copyOf(lengths, symbolCount));
  }

  /**
   * Returns the match of the longest symbol that starts {@code word} and has at most {@code
   * maxLength} bytes.
   */
  int findMatch(long word, int maxLength) {
    int slot = getSlot(word);
    int longMatch = longMatches[slot];
    int length = getLength(longMatch);
    if (SymbolTable.truncateWord(word, length) == longWords[slot]
        && length > 0
        && length <= maxLength) {
      return longMatch;
    }
    return maxLength > 1 ? pairMatches[(int) word & 0xFFFF] : byteMatches[(int) word & 0xFF];
  }

  /**
   * Appends the codes of {@code source[start, end)}. {@code output} has room for twice the bytes.
   */
  void compressBytes(byte[] source, int start, int end, ByteBuffer output) {
    byte[] target = output.array();
    int next = output.arrayOffset() + output.position();
    for (int index = start; index < end; ) {
      int match = findMatch(SymbolTable.readWord(source, index), end - index);
      target[next++] = (byte) match;
      if (isEscape(match)) {
        target[next++] = source[index];
      }
      index += getLength(match);
    }
    output.position(next - output.arrayOffset());
  }

  private void indexSymbols(int length, short[] matches) {
    for (int code = 0; code < symbolCount; code++) {
      if (lengths[code] == length) {
        matches[(int) words[code]] = createMatch(length, code);
      }
    }
  }

  private static short createMatch(int length, int code) {
    return (short) ((length << Byte.SIZE) | code);
  }

  private static int getSlot(long word) {
    return (((int) word & 0xFFFFFF) * 0x9E3779B1) >>> (Integer.SIZE - SLOT_BITS);
  }
}
