package io.sluice.columnar.text;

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
    moveTo(data, start, end);
    skipValue(0);
    valueEnd = position;
    expectEnd();
  }

  /**
   * Starts on the document {@code data[start, end)}.
   *
   * @return <code>'{'</code> or {@code '['} if {@link #advanceItem} now lists members or elements;
   *     otherwise the first byte of the scalar, which is then the current value
   */
  public int openDocument(byte[] data, int start, int end) {
    moveTo(data, start, end);
    int first = peekByte();
    if (first != '{' && first != '[') {
      validateDocument(data, start, end);
      return first;
    }
    position++;
    inObject = first == '{';
    beforeFirstItem = true;
    return first;
  }

  /** Moves to the next member or element, or returns false at the end of the document. */
  public boolean advanceItem() {
    if (!startItem(inObject, beforeFirstItem)) {
      expectEnd();
      return false;
    }
    beforeFirstItem = false;
    if (inObject) {
      keyStart = position;
      keyEnd = skipKey();
    }
    valueStart = position;
    skipValue(1);
    valueEnd = position;
    return true;
  }

  public int getValueStart() {
    return valueStart;
  }

  public int getValueEnd() {
    return valueEnd;
  }

  /** Returns the decoded key of the current member. */
  public String getKey() {
    return (String) JsonTree.parseJson(data, keyStart, keyEnd - keyStart);
  }

  /** Returns whether the key of the current member is the UTF-8 text {@code name[start, end)}. */
  public boolean hasKey(byte[] name, int start, int end) {
    int extraLength = keyEnd - keyStart - 2 - (end - start);
    if (extraLength == 0) {
      return data[keyEnd - 2] == (start < end ? name[end - 1] : '"')
          && Arrays.equals(data, keyStart + 1, keyEnd - 1, name, start, end)
          && !hasEscape(data, keyStart, keyEnd);
    }
    return extraLength > 0
        && hasEscape(data, keyStart, keyEnd)
        && getKey().equals(new String(name, start, end - start, StandardCharsets.UTF_8));
  }

  public static boolean hasEscape(byte[] data, int start, int end) {
    for (int index = start; index < end; index++) {
      if (data[index] == '\\') {
        return true;
      }
    }
    return false;
  }

  private void moveTo(byte[] data, int start, int end) {
    this.data = data;
    this.end = end;
    position = start;
    skipWhitespace();
    valueStart = position;
  }

  /** Consumes the delimiter before an item and returns true, or consumes the closing bracket. */
  private boolean startItem(boolean object, boolean first) {
    skipWhitespace();
    if (peekByte() == (object ? '}' : ']')) {
      position++;
      return false;
    }
    if (!first) {
      expectByte(',');
      skipWhitespace();
    }
    return true;
  }

  /** Moves to the value of a member, and returns the end of its key. */
  private int skipKey() {
    skipString();
    int stringEnd = position;
    skipWhitespace();
    expectByte(':');
    skipWhitespace();
    return stringEnd;
  }

  private void skipValue(int depth) {
    switch (peekByte()) {
      case '"' -> skipString();
      case '{', '[' -> skipContainer(depth + 1);
      case 't' -> skipWord("true");
      case 'f' -> skipWord("false");
      case 'n' -> skipWord("null");
      default -> skipNumber();
    }
  }

  private void skipContainer(int depth) {
    if (depth > MAX_DEPTH) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX, "JSON nesting exceeds max_depth=" + MAX_DEPTH);
    }
    boolean object = data[position++] == '{';
    for (boolean first = true; startItem(object, first); first = false) {
      if (object) {
        skipKey();
      }
      skipValue(depth);
    }
  }

  private void skipString() {
    expectByte('"');
    while (true) {
      byte[] bytes = data;
      int index = position;
      while (index < end
          && bytes[index] != '"'
          && bytes[index] != '\\'
          && (bytes[index] & 0xE0) != 0) {
        index++;
      }
      position = index;
      if (peekByte() != '\\') {
        expectByte('"');
        return;
      }
      position++;
      requireSyntax("\"\\/bfnrtu".indexOf(peekByte()) >= 0);
      for (int digitCount = bytes[position++] == 'u' ? 4 : 0; digitCount > 0; digitCount--) {
        requireSyntax(HexFormat.isHexDigit(peekByte()));
        position++;
      }
    }
  }

  private void skipNumber() {
    skipByte('-');
    if (!skipByte('0')) {
      skipDigits();
    }
    if (skipByte('.')) {
      skipDigits();
    }
    if (skipByte('e') || skipByte('E')) {
      position += peekByte() == '+' || peekByte() == '-' ? 1 : 0;
      skipDigits();
    }
  }

  private void skipDigits() {
    requireSyntax(TextParser.isDigit(peekByte()));
    while (TextParser.isDigit(peekByte())) {
      position++;
    }
  }

  private void skipWord(String word) {
    for (int index = 0; index < word.length(); index++) {
      expectByte(word.charAt(index));
    }
  }

  private void skipWhitespace() {
    for (int next = peekByte();
        next <= ' ' && (next == ' ' || next == '\n' || next == '\t' || next == '\r');
        next = peekByte()) {
      position++;
    }
  }

  private boolean skipByte(int expected) {
    boolean found = peekByte() == expected;
    position += found ? 1 : 0;
    return found;
  }

  private void expectByte(int expected) {
    requireSyntax(peekByte() == expected);
    position++;
  }

  private void expectEnd() {
    skipWhitespace();
    requireSyntax(position == end);
  }

  private int peekByte() {
    return position < end ? data[position] : 0;
  }

  private void requireSyntax(boolean condition) {
    if (!condition) {
      throw createSyntaxError();
    }
  }

  private QueryException createSyntaxError() {
    String rest = new String(data, position, Math.min(end - position, 20), StandardCharsets.UTF_8);
    return JsonTree.createSyntaxError(
        rest.isEmpty() ? "the input ended unexpectedly" : "unexpected \"" + rest + "\"");
  }
}
