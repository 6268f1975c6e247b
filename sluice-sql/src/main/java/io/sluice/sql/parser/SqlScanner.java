package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/**
 * Splits text into tokens by PostgreSQL's lexical rules, in one pass and without allocating. Error
 * positions are one-based indexes of UTF-16 code units.
 */
public final class SqlScanner {
  /** The longest statement text, in UTF-16 code units. */
  public static final int MAX_TEXT_LENGTH = 16 << 20;

  private static final int MAX_OPERATOR_LENGTH = 200;

  /** The lexical classes. A WORD is a keyword or an unquoted identifier. */
  public enum TokenKind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    PLACEHOLDER,
    OPERATOR,
    PUNCTUATION,
    COMMENT,
    END
  }

  private static final byte SPACE = 1;
  private static final byte LETTER = 2;
  private static final byte DIGIT = 4;
  private static final byte DOLLAR = 8;
  private static final byte SQL_OPERATOR = 16;
  private static final byte OTHER_OPERATOR = 32;
  private static final byte[] CHARACTER_CLASSES = new byte[128];

  static {
    assignClass(" \t\n\r\f\u000b", SPACE);
    assignClass("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_", LETTER);
    assignClass("0123456789", DIGIT);
    assignClass("$", DOLLAR);
    assignClass("+-*/<>=", SQL_OPERATOR);
    assignClass("~!@#%^&|`?", OTHER_OPERATOR);
  }

  private final String text;
  private int start;
  private int end;

  /** Starts before the first token of {@code text}, which must respect {@link #MAX_TEXT_LENGTH}. */
  public SqlScanner(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "statement text has %d characters, more than the limit of %d"
              .formatted(text.length(), MAX_TEXT_LENGTH));
    }
    int zeroIndex = text.indexOf('\0');
    if (zeroIndex >= 0) {
      throw new QueryException(
              SqlState.CHARACTER_NOT_IN_REPERTOIRE,
              "invalid byte sequence for encoding \"UTF8\": 0x00")
          .withPosition(zeroIndex + 1);
    }
    this.text = text;
  }

  /** Advances to the next token, which may be a comment. */
  public TokenKind scanToken() {
    start = skipCharacters(end, SPACE);
    char first = readCharacter(start);
    int characterClass = classifyCharacter(first);
    if (characterClass == LETTER) {
      return scanWord(first);
    }
    char second = readCharacter(start + 1);
    if (characterClass == DIGIT || (first == '.' && classifyCharacter(second) == DIGIT)) {
      return finishToken(TokenKind.NUMBER, findNumberEnd());
    }
    if (startsComment(start)) {
      return finishToken(TokenKind.COMMENT, findCommentEnd());
    }
    if (characterClass >= SQL_OPERATOR) {
      return finishToken(TokenKind.OPERATOR, findOperatorEnd());
    }
    return switch (first) {
      case '\0' -> finishToken(TokenKind.END, start);
      case '\'' -> finishToken(TokenKind.STRING, findStringEnd(start, false));
      case '"' -> finishToken(TokenKind.QUOTED_IDENTIFIER, findQuotedIdentifierEnd());
      case '$' -> scanDollar();
      case ':' ->
          finishToken(TokenKind.PUNCTUATION, start + (second == ':' || second == '=' ? 2 : 1));
      default -> finishToken(TokenKind.PUNCTUATION, start + 1);
    };
  }

  /** Advances to the next token that is not a comment. */
  public TokenKind scanSignificantToken() {
    TokenKind kind = scanToken();
    while (kind == TokenKind.COMMENT) {
      kind = scanToken();
    }
    return kind;
  }

  /** Returns the index of the current token's first character. */
  public int getStart() {
    return start;
  }

  /** Returns the index after the current token's last character. */
  public int getEnd() {
    return end;
  }

  /** Makes the next token the one that follows the index {@code tokenEnd}. */
  void resumeAfter(int tokenEnd) {
    end = tokenEnd;
  }

  /** Returns the current token as written. */
  public String getTokenText() {
    return text.substring(start, end);
  }

  /** Returns whether the current token is {@code expected}, ignoring case. */
  public boolean matchesToken(String expected) {
    return end - start == expected.length()
        && text.regionMatches(true, start, expected, 0, end - start);
  }

  /** Returns the value of the current token, which must be a STRING. */
  public String decodeString() {
    return StringLiterals.decodeToken(text, start, end);
  }

  private TokenKind scanWord(char first) {
    int wordEnd = skipCharacters(start + 1, LETTER | DIGIT | DOLLAR);
    if (wordEnd == start + 1) {
      char next = readCharacter(wordEnd);
      int prefix = first | 0x20;
      if (next == '\'' && (prefix == 'e' || prefix == 'n')) {
        int stringEnd = findStringEnd(wordEnd, prefix == 'e');
        // Such a literal has type character, which differs from text only in trailing spaces.
        if (prefix == 'n' && text.charAt(stringEnd - 2) == ' ') {
          throw QueryException.createUnsupported("an N'...' literal with trailing spaces")
              .withPosition(start + 1);
        }
        return finishToken(TokenKind.STRING, stringEnd);
      }
      if (next == '\'' && (prefix == 'b' || prefix == 'x')) {
        throw QueryException.createUnsupported("a bit string literal").withPosition(start + 1);
      }
      if (prefix == 'u' && (text.startsWith("&'", wordEnd) || text.startsWith("&\"", wordEnd))) {
        throw QueryException.createUnsupported("U& quoting").withPosition(start + 1);
      }
    }
    return finishToken(TokenKind.WORD, wordEnd);
  }

  private TokenKind scanDollar() {
    int digitsEnd = skipCharacters(start + 1, DIGIT);
    if (digitsEnd > start + 1) {
      return finishToken(TokenKind.PLACEHOLDER, digitsEnd);
    }
    int tagEnd = skipCharacters(start + 1, LETTER | DIGIT);
    if (readCharacter(tagEnd) != '$') {
      return finishToken(TokenKind.PUNCTUATION, start + 1);
    }
    String tag = text.substring(start, tagEnd + 1);
    int closingIndex = text.indexOf(tag, tagEnd + 1);
    if (closingIndex < 0) {
      throw createSyntaxError("unterminated dollar-quoted string");
    }
    return finishToken(TokenKind.STRING, closingIndex + tag.length());
  }

  private int findNumberEnd() {
    int index = skipCharacters(start, DIGIT);
    if (readCharacter(index) == '.') {
      index = skipCharacters(index + 1, DIGIT);
    }
    if ((readCharacter(index) | 0x20) == 'e') {
      char sign = readCharacter(index + 1);
      int exponentStart = index + (sign == '+' || sign == '-' ? 2 : 1);
      int exponentEnd = skipCharacters(exponentStart, DIGIT);
      index = exponentEnd > exponentStart ? exponentEnd : index;
    }
    if (classifyCharacter(readCharacter(index)) == LETTER) {
      boolean hasRadix =
          index == start + 1
              && readCharacter(start) == '0'
              && "xXoObB".indexOf(readCharacter(index)) >= 0;
      throw hasRadix || readCharacter(index) == '_'
          ? QueryException.createUnsupported("a number with underscores or a radix prefix")
              .withPosition(start + 1)
          : createSyntaxError("trailing junk after numeric literal");
    }
    return index;
  }

  private int findStringEnd(int quoteIndex, boolean hasEscapes) {
    int index = quoteIndex + 1;
    while (index < text.length()) {
      char character = text.charAt(index++);
      if (character == '\\' && hasEscapes) {
        index++;
      } else if (character == '\'') {
        int nextQuoteIndex = StringLiterals.findContinuation(text, index);
        if (nextQuoteIndex < 0) {
          return index;
        }
        index = nextQuoteIndex + 1;
      }
    }
    throw createSyntaxError("unterminated quoted string");
  }

  private int findQuotedIdentifierEnd() {
    int index = start;
    do {
      index = text.indexOf('"', index + 1) + 1;
      if (index == 0) {
        throw createSyntaxError("unterminated quoted identifier");
      }
    } while (readCharacter(index) == '"');
    if (index == start + 2) {
      throw createSyntaxError("zero-length delimited identifier");
    }
    return index;
  }

  private int findCommentEnd() {
    int index = start + 2;
    if (text.charAt(start) == '-') {
      while (index < text.length() && text.charAt(index) != '\n' && text.charAt(index) != '\r') {
        index++;
      }
      return index;
    }
    for (int depth = 1; depth > 0; ) {
      if (index >= text.length()) {
        throw createSyntaxError("unterminated /* comment");
      }
      int change = text.startsWith("/*", index) ? 1 : text.startsWith("*/", index) ? -1 : 0;
      depth += change;
      index += change == 0 ? 1 : 2;
    }
    return index;
  }

  /** An operator ends in + or - only if it has a character that no SQL operator has. */
  private int findOperatorEnd() {
    int index = start;
    int classes = 0;
    do {
      classes |= classifyCharacter(text.charAt(index++));
      if (index - start > MAX_OPERATOR_LENGTH) {
        throw createSyntaxError("operator too long");
      }
    } while (classifyCharacter(readCharacter(index)) >= SQL_OPERATOR && !startsComment(index));
    while (classes == SQL_OPERATOR
        && index > start + 1
        && (text.charAt(index - 1) == '+' || text.charAt(index - 1) == '-')) {
      index--;
    }
    return index;
  }

  private boolean startsComment(int index) {
    char first = readCharacter(index);
    return (first == '-' && readCharacter(index + 1) == '-')
        || (first == '/' && readCharacter(index + 1) == '*');
  }

  private TokenKind finishToken(TokenKind kind, int tokenEnd) {
    end = tokenEnd;
    return kind;
  }

  private int skipCharacters(int firstIndex, int classes) {
    int index = firstIndex;
    while (index < text.length() && (classifyCharacter(text.charAt(index)) & classes) != 0) {
      index++;
    }
    return index;
  }

  private char readCharacter(int index) {
    return index < text.length() ? text.charAt(index) : '\0';
  }

  private QueryException createSyntaxError(String message) {
    return new QueryException(SqlState.SYNTAX_ERROR, message).withPosition(start + 1);
  }

  private static int classifyCharacter(char character) {
    return character < CHARACTER_CLASSES.length ? CHARACTER_CLASSES[character] : LETTER;
  }

  private static void assignClass(String characters, byte characterClass) {
    characters.chars().forEach(character -> CHARACTER_CLASSES[character] = characterClass);
  }
}
