package io.sluice.sql.cache;

import io.sluice.columnar.VectorHasher;
import io.sluice.sql.parser.SqlScanner;
import io.sluice.sql.parser.SqlScanner.TokenKind;

/**
 * A statement's shape as monitoring shows it: without comments, and with {@code ?} for each literal
 * or placeholder, or for a list of them. Texts with one {@link StatementShape} have one template.
 *
 * @param id a hash of all tokens, which ignores spacing and the case of unquoted words
 * @param text the start of the template
 */
public record StatementTemplate(long id, String text) {
  private static final int MAX_TEXT_LENGTH = 1000;

  /** Scans {@code sql}, which must be lexically valid. */
  public static StatementTemplate scanTemplate(String sql) {
    SqlScanner scanner = new SqlScanner(sql);
    Builder builder = new Builder();
    boolean followsValue = false;
    boolean hasPendingComma = false;
    int previousEnd = 0;
    for (TokenKind kind = scanner.scanSignificantToken();
        kind != TokenKind.END;
        kind = scanner.scanSignificantToken()) {
      boolean isValue =
          kind == TokenKind.NUMBER || kind == TokenKind.STRING || kind == TokenKind.PLACEHOLDER;
      if (followsValue && !hasPendingComma && sql.charAt(scanner.getStart()) == ',') {
        hasPendingComma = true;
      } else if (hasPendingComma && isValue) {
        hasPendingComma = false;
      } else {
        if (hasPendingComma) {
          builder.appendToken(",", false, false);
        }
        builder.appendToken(
            isValue ? "?" : scanner.getTokenText(),
            kind == TokenKind.WORD,
            scanner.getStart() > previousEnd);
        hasPendingComma = false;
        followsValue = isValue;
      }
      previousEnd = scanner.getEnd();
    }
    return new StatementTemplate(builder.hash, builder.text.toString());
  }

  private static final class Builder {
    private final StringBuilder text = new StringBuilder();
    private long hash;

    void appendToken(String token, boolean ignoresCase, boolean followsSpace) {
      if (followsSpace && !text.isEmpty() && text.length() < MAX_TEXT_LENGTH) {
        text.append(' ');
      }
      for (int index = 0; index < token.length(); index++) {
        char character = token.charAt(index);
        hash = 131 * hash + (ignoresCase ? Character.toLowerCase(character) : character);
        if (text.length() < MAX_TEXT_LENGTH
            || Character.isHighSurrogate(text.charAt(text.length() - 1))) {
          text.append(character < ' ' ? ' ' : character);
        }
      }
      hash = VectorHasher.hashLong(hash);
    }
  }
}
