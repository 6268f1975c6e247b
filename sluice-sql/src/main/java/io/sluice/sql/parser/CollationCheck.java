package io.sluice.sql.parser;

import io.sluice.sql.parser.grammar.SqlParser;
import io.sluice.sql.parser.grammar.SqlParser.BinaryComparisonContext;
import io.sluice.sql.parser.grammar.SqlParser.CollateContext;
import io.sluice.sql.parser.grammar.SqlParser.FunctionCallContext;
import io.sluice.sql.parser.grammar.SqlParser.SortItemContext;
import io.sluice.sql.parser.grammar.SqlParser.SubstringContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;

/**
 * Finds the uses of the C collation that could change a result. In PostgreSQL it also limits case
 * folding and character classes to ASCII, and it follows its value through expressions and
 * subqueries. Values have no collation here. One instance serves one statement.
 */
final class CollationCheck {
  private static final Pattern CLASSIFYING_FUNCTION =
      Pattern.compile("lower|upper|initcap|casefold|substring|regexp_.*");
  private static final Pattern CLASSIFYING_OPERATOR = Pattern.compile("!?(~\\*?|~~\\*)");

  private boolean isStatementChecked;

  /** Returns whether the collation of {@code context} can reach a call that classifies letters. */
  boolean canChangeResult(CollateContext context) {
    if (isStatementChecked || isOnlyCompared(context)) {
      return false;
    }
    isStatementChecked = true;
    ParserRuleContext root = context;
    while (!(root instanceof SqlParser.StatementContext) && root.getParent() != null) {
      root = root.getParent();
    }
    return hasClassifyingCall(root);
  }

  /** Returns whether a sort key or a comparison takes the value of {@code context} as it is. */
  private static boolean isOnlyCompared(CollateContext context) {
    ParserRuleContext consumer = context.getParent();
    while (isWrapper(consumer)) {
      consumer = consumer.getParent();
    }
    return switch (consumer) {
      // An ordered-set aggregate returns its key, with the collation.
      case SortItemContext item ->
          !(item.getParent().getParent() instanceof FunctionCallContext call
              && call.withinGroup != null);
      case BinaryComparisonContext _, SqlParser.BetweenContext _, SqlParser.InContext _ -> true;
      case SqlParser.PredicatedContext operand ->
          operand.predicate() instanceof SqlParser.BetweenContext
              || operand.predicate() instanceof SqlParser.InContext;
      // Its only direct list of expressions is that of DISTINCT ON.
      case SqlParser.SelectContext _ -> true;
      default -> false;
    };
  }

  private static boolean isWrapper(ParserRuleContext node) {
    return switch (node) {
      case SqlParser.PredicatedContext operand -> operand.predicate() == null;
      case SqlParser.PrimaryOperandContext _,
          SqlParser.ExpressionListContext _,
          SqlParser.ParenthesizedContext _ ->
          true;
      default -> false;
    };
  }

  private static boolean hasClassifyingCall(ParseTree root) {
    Deque<ParseTree> pendingNodes = new ArrayDeque<>();
    pendingNodes.push(root);
    while (!pendingNodes.isEmpty()) {
      ParseTree node = pendingNodes.pop();
      if (isClassifying(node)) {
        return true;
      }
      for (int index = 0; index < node.getChildCount(); index++) {
        pendingNodes.push(node.getChild(index));
      }
    }
    return false;
  }

  private static boolean isClassifying(ParseTree node) {
    return switch (node) {
      case FunctionCallContext call ->
          call.qualifiedName() != null
              && CLASSIFYING_FUNCTION
                  .matcher(ExpressionBuilder.buildSystemName(call.qualifiedName()))
                  .matches();
      case SubstringContext _ -> true;
      case TerminalNode token ->
          switch (token.getSymbol().getType()) {
            case SqlParser.ILIKE, SqlParser.SIMILAR -> true;
            case SqlParser.OPERATOR_SYMBOL ->
                CLASSIFYING_OPERATOR.matcher(token.getText()).matches();
            default -> false;
          };
      default -> false;
    };
  }
}
