package io.sluice.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes standard, escape ({@code E'...'}) and dollar-quoted string tokens. */
final class StringLiterals {
  private final String text;
  private final int tokenStart;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private int index;

  private StringLiterals(String text, int tokenStart, int contentStart) {
    this.text = text;
    this.tokenStart = tokenStart;
    this.index = contentStart;
  }

  /** Returns the value of the well-formed string token from {@code start} to {@code end}. */
  static String decodeToken(String text, int start, int end) {
    char first = text.charAt(start);
    if (first == '$') {
      int tagLength = text.indexOf('$', start + 1) + 1 - start;
      return text.substring(start + tagLength, end - tagLength);
    }
    if (first == '\'' && text.indexOf('\'', start + 1) == end - 1) {
      return text.substring(start + 1, end - 1);
    }
    return new StringLiterals(text, start, text.indexOf('\'', start) + 1)
        .decodeContent(end - 1, first == 'e' || first == 'E');
  }

  /**
   * Returns the index of the quote with which a string goes on after a quote that ends before
   * {@code index}: a doubled quote, or one after white space with a line break. Returns -1 if the
   * string has ended.
   */
  static int findContinuation(String text, int index) {
    boolean hasLineBreak = false;
    for (int next = index; next < text.length(); next++) {
      char character = text.charAt(next);
      if (character == '\n' || character == '\r') {
        hasLineBreak = true;
      } else if (character != ' ' && character != '\t') {
        return character == '\'' && (hasLineBreak || next == index) ? next : -1;
      }
    }
    return -1;
  }

  private String decodeContent(int contentEnd, boolean hasEscapes) {
    while (index < contentEnd) {
      int codePoint = readCodePoint();
      if (codePoint == '\'') {
        int quoteIndex = findContinuation(text, index);
        if (quoteIndex == index) {
          bytes.write('\'');
        }
        index = quoteIndex + 1;
      } else if (codePoint == '\\' && hasEscapes) {
        decodeEscape();
      } else {
        writeCodePoint(codePoint);
      }
    }
    try {
      String value = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
      if (value.indexOf('\0') >= 0) {
        throw new CharacterCodingException();
      }
      return value;
    } catch (CharacterCodingException e) {
      throw new QueryException(
              SqlState.CHARACTER_NOT_IN_REPERTOIRE,
              "invalid byte sequence for encoding \"UTF8\"",
              e)
          .withPosition(tokenStart + 1);
    }
  }

  private void decodeEscape() {
    if (Character.digit(text.charAt(index), 8) >= 0) {
      bytes.write((int) readNumber(8, 1, 3));
      return;
    }
    int escape = readCodePoint();
    if (escape == 'x' && Character.digit(text.charAt(index), 16) >= 0) {
      bytes.write((int) readNumber(16, 1, 2));
      return;
    }
    writeCodePoint(
        switch (escape) {
          case 'b' -> '\b';
          case 'f' -> '\f';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'v' -> 0x0B;
          case 'u' -> readUnicodeEscape(4);
          case 'U' -> readUnicodeEscape(8);
          default -> escape;
        });
  }

  private int readUnicodeEscape(int digitCount) {
    long value = readNumber(16, digitCount, digitCount);
    if (digitCount == 4
        && Character.isHighSurrogate((char) value)
        && text.startsWith("\\u", index)) {
      index += 2;
      char low = (char) readNumber(16, 4, 4);
      value = Character.isLowSurrogate(low) ? Character.toCodePoint((char) value, low) : value;
    }
    if (value > Character.MAX_CODE_POINT || Character.getType((int) value) == Character.SURROGATE) {
      throw createEscapeError();
    }
    return (int) value;
  }

  private long readNumber(int radix, int minDigitCount, int maxDigitCount) {
    int firstIndex = index;
    while (index - firstIndex < maxDigitCount && Character.digit(text.charAt(index), radix) >= 0) {
      index++;
    }
    if (index - firstIndex < minDigitCount) {
      throw createEscapeError();
    }
    return Long.parseLong(text, firstIndex, index, radix);
  }

  private int readCodePoint() {
    int codePoint = text.codePointAt(index);
    index += Character.charCount(codePoint);
    return codePoint;
  }

  private void writeCodePoint(int codePoint) {
    if (codePoint < 0x80) {
      bytes.write(codePoint);
    } else {
      bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
    }
  }

  private QueryException createEscapeError() {
    return new QueryException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape")
        .withPosition(tokenStart + 1);
  }
}
