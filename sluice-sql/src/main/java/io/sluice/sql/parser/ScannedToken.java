package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.parser.SqlScanner.TokenKind;
import io.sluice.sql.parser.grammar.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/** A token for the ANTLR parser. Its text is its value: names are folded and quotes removed. */
final class ScannedToken extends CommonToken {
  private static final long serialVersionUID = 1;
  private static final Map<String, Integer> TYPES_BY_SPELLING = indexVocabulary();

  private final int literalIndex;
  private transient List<ExpressionNode> elements = List.of();

  private ScannedToken(int type, String value, SqlScanner scanner, int literalIndex) {
    super(type, value);
    this.literalIndex = literalIndex;
    setStartIndex(scanner.getStart());
    setStopIndex(scanner.getEnd() - 1);
  }

  /**
   * Returns all tokens of {@code sql}, the last of which is EOF. The list of an IN or ARRAY that
   * has only literals is one token, which needs no parse tree.
   */
  static List<ScannedToken> scanTokens(String sql) {
    SqlScanner scanner = new SqlScanner(sql);
    List<ScannedToken> tokens = new ArrayList<>();
    int literalCount = 0;
    int depth = 0;

    TokenKind kind;
    do {
      kind = scanner.scanSignificantToken();
      String value = decodeValue(kind, scanner);
      if (kind == TokenKind.PUNCTUATION) {
        depth += "([".contains(value) ? 1 : ")]".contains(value) ? -1 : 0;
        NestingLimit.PARENTHESES.checkDepth(depth, scanner.getStart() + 1);
      }
      int literalIndex = kind == TokenKind.STRING || kind == TokenKind.NUMBER ? literalCount++ : -1;
      PlanningBudget.chargeMemory(PlanningBudget.NODE_BYTES);
      tokens.add(new ScannedToken(findType(kind, value), value, scanner, literalIndex));
      if (startsList(tokens)
          && LiteralListScanner.scanList(scanner, literalCount)
              instanceof List<ExpressionNode> elements) {
        ScannedToken list = new ScannedToken(SqlParser.LITERAL_LIST, "", scanner, -1);
        list.elements = elements;
        list.setStartIndex(elements.getFirst().position() - 1);
        tokens.add(list);
        literalCount += LiteralListScanner.countLiterals(elements);
      }
      if (tokens.size() > SqlParsing.MAX_TOKEN_COUNT) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "statement has more tokens than the limit of " + SqlParsing.MAX_TOKEN_COUNT);
      }
    } while (kind != TokenKind.END);
    return tokens;
  }

  private static boolean startsList(List<ScannedToken> tokens) {
    int keywordType = tokens.size() < 2 ? Token.EOF : tokens.get(tokens.size() - 2).getType();
    return (keywordType == SqlParser.IN && tokens.getLast().hasSymbol("("))
        || (keywordType == SqlParser.ARRAY && tokens.getLast().hasSymbol("["));
  }

  private boolean hasSymbol(String symbol) {
    return Objects.equals(TYPES_BY_SPELLING.get(symbol), getType());
  }

  /** Returns the elements of a LITERAL_LIST token. */
  List<ExpressionNode> getElements() {
    return elements;
  }

  static List<String> listKeywords() {
    return TYPES_BY_SPELLING.keySet().stream()
        .filter(spelling -> Character.isLetter(spelling.charAt(0)))
        .sorted()
        .toList();
  }

  /** Converts a STRING or NUMBER token. */
  static Literal createLiteral(Token token) {
    return new Literal(
        token.getText(),
        token.getType() == SqlParser.NUMBER,
        ((ScannedToken) token).literalIndex,
        token.getStartIndex() + 1);
  }

  private static String decodeValue(TokenKind kind, SqlScanner scanner) {
    String text = scanner.getTokenText();
    return switch (kind) {
      case WORD -> Identifiers.foldCase(text);
      case QUOTED_IDENTIFIER -> text.substring(1, text.length() - 1).replace("\"\"", "\"");
      case STRING -> scanner.decodeString();
      default -> text;
    };
  }

  private static int findType(TokenKind kind, String value) {
    return switch (kind) {
      case WORD -> TYPES_BY_SPELLING.getOrDefault(value, SqlParser.IDENTIFIER);
      case OPERATOR -> TYPES_BY_SPELLING.getOrDefault(value, SqlParser.OPERATOR_SYMBOL);
      case PUNCTUATION -> TYPES_BY_SPELLING.getOrDefault(value, SqlParser.UNKNOWN_SYMBOL);
      case QUOTED_IDENTIFIER -> SqlParser.QUOTED_IDENTIFIER;
      case STRING -> SqlParser.STRING;
      case NUMBER -> SqlParser.NUMBER;
      case PLACEHOLDER -> SqlParser.PLACEHOLDER;
      case COMMENT, END -> Token.EOF;
    };
  }

  private static Map<String, Integer> indexVocabulary() {
    Map<String, Integer> types = new HashMap<>();
    for (int type = 1; type <= SqlParser.VOCABULARY.getMaxTokenType(); type++) {
      String quotedSymbol = SqlParser.VOCABULARY.getLiteralName(type);
      if (quotedSymbol != null) {
        types.put(quotedSymbol.substring(1, quotedSymbol.length() - 1), type);
      } else if (type > SqlParser.UNKNOWN_SYMBOL) {
        types.put(SqlParser.VOCABULARY.getSymbolicName(type).toLowerCase(Locale.ROOT), type);
      }
    }
    return Map.copyOf(types);
  }
}
