package io.sluice.storage.segment;

import java.util.Arrays;

/**
 * Bytes that a {@link StringColumn} searches for without decompressing its rows, by the Shift-Or
 * algorithm.
 *
 * <p>Bit {@code 63 - i} of a <em>state</em> is clear if the text ends with the first {@code i + 1}
 * bytes of the substring, where any bytes follow its last. A <em>transition</em> advances a state
 * by a whole symbol, as {@code (state >>> transition) | transition}. Its lowest bits are the
 * symbol's length.
 */
public final class Substring {
  /** Only this many bytes are searched for, which leaves bits for a symbol and for its length. */
  private static final int MAX_LENGTH = 48;

  /** The transition of an escape code, and of bytes that make their row a candidate. */
  private static final long INTERRUPTION = 0;

  private static final int BYTE_VALUE_COUNT = 256;

  private final long[] byteTransitions = new long[BYTE_VALUE_COUNT];

  /** One of these bits is clear if the substring ends within the last symbol. */
  private final long matchBits;

  /**
   * @param bytes not empty, and ASCII if {@code ignoresCase}
   * @param ignoresCase whether to also find either case of each letter, and all characters beyond
   *     ASCII, since their other case may be ASCII
   */
  public Substring(byte[] bytes, boolean ignoresCase) {
    int length = Math.min(bytes.length, MAX_LENGTH);
    matchBits = 0xFFL << (Long.SIZE - Byte.SIZE - (length - 1));
    Arrays.fill(
        byteTransitions,
        0,
        ignoresCase ? BYTE_VALUE_COUNT / 2 : BYTE_VALUE_COUNT,
        (-1L << -length) | 1);
    for (int index = 0; index < length; index++) {
      int value = Byte.toUnsignedInt(bytes[index]);
      byteTransitions[ignoresCase ? Character.toLowerCase(value) : value] &=
          ~(Long.MIN_VALUE >>> index);
      byteTransitions[ignoresCase ? Character.toUpperCase(value) : value] &=
          ~(Long.MIN_VALUE >>> index);
    }
  }

  /** Also makes each row with the ASCII character {@code value} a candidate. */
  public void addCandidateByte(char value) {
    byteTransitions[value] = INTERRUPTION;
  }

  /** Returns the transition of each code of {@code symbols}. */
  long[] createTransitions(SymbolTable symbols) {
    long[] transitions = new long[BYTE_VALUE_COUNT];
    for (int code = 0; code < symbols.getSymbolCount(); code++) {
      long state = 0;
      boolean isInterrupted = false;
      for (int index = 0; index < symbols.getLength(code); index++) {
        long transition =
            byteTransitions[(int) (symbols.getWord(code) >>> (Byte.SIZE * index)) & 0xFF];
        isInterrupted |= transition == INTERRUPTION;
        state = (state >>> 1) | (transition & ~1L);
      }
      transitions[code] = isInterrupted ? INTERRUPTION : state | symbols.getLength(code);
    }
    return transitions;
  }

  /**
   * Returns the position in {@code codes[start, end)} at which the first candidate ends, or else
   * {@code end}.
   */
  int findCandidate(long[] transitions, byte[] codes, int start, int end) {
    long state = -1;
    long bits = matchBits;
    for (int position = start; position < end; position++) {
      for (; position < end; position++) {
        long transition = transitions[codes[position] & 0xFF];
        if (transition == INTERRUPTION) {
          break;
        }
        state = (state >>> transition) | transition;
        if ((~state & bits) != 0) {
          return position;
        }
      }
      if (position == end || codes[position] != (byte) SymbolTable.ESCAPE_CODE) {
        return position;
      }
      long transition = byteTransitions[codes[++position] & 0xFF];
      state = (state >>> 1) | transition;
      if (transition == INTERRUPTION || (~state & bits) != 0) {
        return position;
      }
    }
    return end;
  }

  /** The search for one substring in one column. */
  @FunctionalInterface
  public interface Search {
    /**
     * Sets {@code flags[index]} to -1 for each selected row that may have the substring. All are in
     * one block.
     */
    void markCandidates(RowSelection selection, int[] flags);
  }
}
