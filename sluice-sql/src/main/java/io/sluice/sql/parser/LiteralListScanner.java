package io.sluice.sql.parser;

import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.parser.SqlScanner.TokenKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a list of strings, signed numbers and NULLs, which generated filters make very long. */
final class LiteralListScanner {
  private LiteralListScanner() {}

  /**
   * Returns the elements after the current token, and leaves {@code scanner} before the closing
   * bracket. Returns null, and consumes nothing, unless they are several literals.
   *
   * @param firstIndex the number of literals before the list
   */
  static @Nullable List<ExpressionNode> scanList(SqlScanner scanner, int firstIndex) {
    int listStart = scanner.getEnd();
    List<ExpressionNode> elements = new ArrayList<>();
    int literalIndex = firstIndex;
    while (scanElement(scanner, literalIndex) instanceof ExpressionNode element) {
      literalIndex += countLiterals(List.of(element));
      elements.add(element);
      int elementEnd = scanner.getEnd();
      scanner.scanSignificantToken();
      if (elements.size() > 1 && (scanner.matchesToken(")") || scanner.matchesToken("]"))) {
        scanner.resumeAfter(elementEnd);
        return elements;
      }
      if (!scanner.matchesToken(",")) {
        break;
      }
    }
    scanner.resumeAfter(listStart);
    return null;
  }

  /** Returns the number of string and number tokens in {@code elements}. */
  static int countLiterals(List<ExpressionNode> elements) {
    return (int)
        elements.stream()
            .filter(element -> !(element instanceof ExpressionNode.NullLiteral))
            .count();
  }

  private static @Nullable ExpressionNode scanElement(SqlScanner scanner, int index) {
    TokenKind kind = scanner.scanSignificantToken();
    int position = scanner.getStart() + 1;
    if (kind == TokenKind.WORD && Identifiers.foldCase(scanner.getTokenText()).equals("null")) {
      PlanningBudget.chargeMemory(PlanningBudget.NODE_BYTES);
      return new ExpressionNode.NullLiteral(position);
    }
    boolean isNegative = scanner.matchesToken("-");
    if (isNegative) {
      kind = scanner.scanSignificantToken();
    }
    if (kind != TokenKind.NUMBER && kind != TokenKind.STRING) {
      return null;
    }
    boolean isNumeric = kind == TokenKind.NUMBER;
    String text = isNumeric ? scanner.getTokenText() : scanner.decodeString();
    PlanningBudget.chargeMemory(PlanningBudget.NODE_BYTES + text.length());
    Literal literal = new Literal(text, isNumeric, index, scanner.getStart() + 1);
    return isNegative ? new ExpressionNode.OperatorCall("-", List.of(literal), position) : literal;
  }
}
