package io.sluice.columnar.text;

import io.sluice.columnar.LittleEndian;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Walks JSON text in place and validates what it passes. Positions are byte offsets. A streaming
 * parser would cost more to create than a short document costs to scan. Not thread-safe.
 */
public final class JsonScanner {
  private static final int MAX_DEPTH = 500;

  /** Words with 1, and with the sign bit, in each byte. */
  private static final long ONES = 0x0101010101010101L;

  private static final long SIGNS = 0x8080808080808080L;

  private byte[] data = {};
  private int end;
  private int position;
  private boolean inObject;
  private boolean beforeFirstItem;
  private int keyStart;
  private int keyEnd;
  private int valueStart;
  private int valueEnd;

  /**
   * Throws 22P02 unless {@code data[start, end)} is one JSON value, which becomes the current one.
   */
  public void validateDocument(byte[] data, int start, int end) {
    setText(data, end);
    valueStart = skipWhitespace(start);
    valueEnd = skipValue(valueStart, 0);
    expectEnd(valueEnd);
  }

  /**
   * Starts on the document {@code data[start, end)}.
   *
   * @return <code>'{'</code> or {@code '['} if {@link #advanceItem} now lists members or elements;
   *     otherwise the first byte of the scalar, which is then the current value
   */
  public int openDocument(byte[] data, int start, int end) {
    setText(data, end);
    valueStart = skipWhitespace(start);
    int first = peekByte(valueStart);
    if (first != '{' && first != '[') {
      validateDocument(data, start, end);
      return first;
    }
    position = valueStart + 1;
    inObject = first == '{';
    beforeFirstItem = true;
    return first;
  }

  /** Moves to the next member or element, or returns false at the end of the document. */
  public boolean advanceItem() {
    int index = skipWhitespace(position);
    if (peekByte(index) == (inObject ? '}' : ']')) {
      expectEnd(index + 1);
      return false;
    }
    index = beforeFirstItem ? index : skipDelimiter(index, ',');
    beforeFirstItem = false;
    if (inObject) {
      keyStart = index;
      keyEnd = skipString(index);
      index = skipDelimiter(skipWhitespace(keyEnd), ':');
    }
    valueStart = index;
    valueEnd = skipValue(index, 1);
    position = valueEnd;
    return true;
  }

  /**
   * Validates a document, and returns whether it is an object with the UTF-8 text {@code key}. The
   * value of the last such member becomes the current one.
   */
  public boolean findMember(byte[] data, int start, int end, byte[] key) {
    int container = openDocument(data, start, end);
    int memberStart = -1;
    int memberEnd = -1;
    while ((container == '{' || container == '[') && advanceItem()) {
      if (container == '{' && hasKey(key)) {
        memberStart = valueStart;
        memberEnd = valueEnd;
      }
    }
    valueStart = memberStart;
    valueEnd = memberEnd;
    return memberStart >= 0;
  }

  public int getValueStart() {
    return valueStart;
  }

  public int getValueEnd() {
    return valueEnd;
  }

  public int getKeyStart() {
    return keyStart;
  }

  public int getKeyEnd() {
    return keyEnd;
  }

  /** Returns the decoded key of the current member. */
  public String getKey() {
    return (String) JsonTree.parseJson(data, keyStart, keyEnd - keyStart);
  }

  /** Returns the decoded key of the current member of a map, which may contain U+0000. */
  public String getStoredKey() {
    return JsonTree.parseStoredString(data, keyStart, keyEnd - keyStart);
  }

  /** Returns whether the key of the current member is the UTF-8 text {@code name}. */
  public boolean hasKey(byte[] name) {
    int extraLength = keyEnd - keyStart - 2 - name.length;
    if (extraLength == 0) {
      return Arrays.equals(data, keyStart + 1, keyEnd - 1, name, 0, name.length)
          && !hasEscape(data, keyStart, keyEnd);
    }
    return extraLength > 0
        && hasEscape(data, keyStart, keyEnd)
        && getStoredKey().equals(new String(name, StandardCharsets.UTF_8));
  }

  /**
   * Returns the position after the string at {@code start}, in a document that ends at {@code
   * documentEnd}.
   */
  public int findStringEnd(byte[] document, int start, int documentEnd) {
    setText(document, documentEnd);
    return skipString(start);
  }

  public static boolean hasEscape(byte[] data, int start, int end) {
    int index = start;
    for (; index < end && index <= data.length - Long.BYTES; index += Long.BYTES) {
      long flags = flagBytesBelow(LittleEndian.readLong(data, index) ^ ('\\' * ONES), 1);
      if (flags != 0) {
        return index + Long.numberOfTrailingZeros(flags) / Byte.SIZE < end;
      }
    }
    while (index < end && data[index] != '\\') {
      index++;
    }
    return index < end;
  }

  /**
   * Validates the value at {@code start}, inside {@code depth} containers of a document that ends
   * at {@code end}. Returns the value's end.
   */
  int skipValue(byte[] data, int start, int end, int depth) {
    setText(data, end);
    return skipValue(start, depth);
  }

  private void setText(byte[] data, int end) {
    this.data = data;
    this.end = end;
  }

  private int skipValue(int start, int depth) {
    return switch (peekByte(start)) {
      case '"' -> skipString(start);
      case '{', '[' -> skipContainer(start, depth + 1);
      case 't' -> skipWord(start, "true");
      case 'f' -> skipWord(start, "false");
      case 'n' -> skipWord(start, "null");
      default -> skipNumber(start);
    };
  }

  private int skipContainer(int start, int depth) {
    if (depth > MAX_DEPTH) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX, "JSON nesting exceeds max_depth=" + MAX_DEPTH);
    }
    boolean object = data[start] == '{';
    int index = skipWhitespace(start + 1);
    for (boolean first = true; peekByte(index) != (object ? '}' : ']'); first = false) {
      index = first ? index : skipDelimiter(index, ',');
      if (object) {
        index = skipDelimiter(skipWhitespace(skipString(index)), ':');
      }
      index = skipWhitespace(skipValue(index, depth));
    }
    return index + 1;
  }

  private int skipString(int start) {
    int index = skipPlainCharacters(expectByte(start, '"'));
    while (peekByte(index) == '\\') {
      index = skipPlainCharacters(skipEscape(index + 1));
    }
    return expectByte(index, '"');
  }

  /** Returns the position of the next quote, backslash or control character, or the end. */
  private int skipPlainCharacters(int start) {
    byte[] bytes = data;
    int index = start;
    for (; index < end && index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      long flags = flagSpecialCharacters(LittleEndian.readLong(bytes, index));
      if (flags != 0) {
        return Math.min(end, index + Long.numberOfTrailingZeros(flags) / Byte.SIZE);
      }
    }
    while (index < end
        && bytes[index] != '"'
        && bytes[index] != '\\'
        && (bytes[index] & 0xE0) != 0) {
      index++;
    }
    return Math.min(end, index);
  }

  private int skipEscape(int start) {
    requireSyntax("\"\\/bfnrtu".indexOf(peekByte(start)) >= 0, start);
    int escapeEnd = start + (data[start] == 'u' ? 5 : 1);
    for (int index = start + 1; index < escapeEnd; index++) {
      requireSyntax(HexFormat.isHexDigit(peekByte(index)), index);
    }
    return escapeEnd;
  }

  private int skipNumber(int start) {
    int index = peekByte(start) == '-' ? start + 1 : start;
    index = peekByte(index) == '0' ? index + 1 : skipDigits(index);
    if (peekByte(index) == '.') {
      index = skipDigits(index + 1);
    }
    if (peekByte(index) == 'e' || peekByte(index) == 'E') {
      index =
          skipDigits(
              peekByte(index + 1) == '+' || peekByte(index + 1) == '-' ? index + 2 : index + 1);
    }
    return index;
  }

  private int skipDigits(int start) {
    requireSyntax(TextParser.isDigit(peekByte(start)), start);
    int index = start;
    for (; index < end && index <= data.length - Long.BYTES; index += Long.BYTES) {
      long flags = flagNonDigits(LittleEndian.readLong(data, index));
      if (flags != 0) {
        return Math.min(end, index + Long.numberOfTrailingZeros(flags) / Byte.SIZE);
      }
    }
    while (TextParser.isDigit(peekByte(index))) {
      index++;
    }
    return Math.min(end, index);
  }

  private int skipWord(int start, String word) {
    for (int index = 0; index < word.length(); index++) {
      expectByte(start + index, word.charAt(index));
    }
    return start + word.length();
  }

  private int skipWhitespace(int start) {
    int index = start;
    for (int next = peekByte(index);
        next <= ' ' && (next == ' ' || next == '\n' || next == '\t' || next == '\r');
        next = peekByte(index)) {
      index++;
    }
    return index;
  }

  /** Skips {@code delimiter} and the whitespace after it. */
  private int skipDelimiter(int start, int delimiter) {
    return skipWhitespace(expectByte(start, delimiter));
  }

  private int expectByte(int index, int expected) {
    requireSyntax(peekByte(index) == expected, index);
    return index + 1;
  }

  private void expectEnd(int start) {
    int index = skipWhitespace(start);
    requireSyntax(index == end, index);
  }

  private int peekByte(int index) {
    return index < end ? data[index] : 0;
  }

  private void requireSyntax(boolean condition, int index) {
    if (!condition) {
      throw createSyntaxError(index);
    }
  }

  private QueryException createSyntaxError(int index) {
    String rest = new String(data, index, Math.min(end - index, 20), StandardCharsets.UTF_8);
    return JsonTree.createSyntaxError(
        rest.isEmpty() ? "the input ended unexpectedly" : "unexpected \"" + rest + "\"");
  }

  /** The flag functions return a word whose lowest set bit is in the first byte that qualifies. */
  private static long flagBytesBelow(long word, int limit) {
    return (word - limit * ONES) & ~word & SIGNS;
  }

  /** Flags quotes, backslashes and control characters. */
  private static long flagSpecialCharacters(long word) {
    // Flipping one bit turns a quote into a space, and keeps control characters below that.
    return flagBytesBelow(word ^ (('"' ^ ' ') * ONES), ' ' + 1)
        | flagBytesBelow(word ^ ('\\' * ONES), 1);
  }

  private static long flagNonDigits(long word) {
    long offsets = word ^ ('0' * ONES);
    return (offsets | (offsets + (0x80 - 10) * ONES)) & SIGNS;
  }
}
