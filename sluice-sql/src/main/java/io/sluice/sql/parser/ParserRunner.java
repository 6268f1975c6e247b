package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.parser.grammar.SqlParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/**
 * Runs the generated parser: first with the fast SLL prediction, and with full LL prediction only
 * if that fails. ANTLR memoizes predictions without bound, so the memo is replaced when it is full.
 */
final class ParserRunner {
  private static final int MAX_PREDICTION_STATE_COUNT = 8_000;
  private static final int MAX_QUOTED_TOKEN_LENGTH = 64;

  /** A token's nodes in the parse tree and in the syntax tree. */
  private static final int NODES_PER_TOKEN = 2;

  static final Pattern JSON_FUNCTIONS =
      Pattern.compile("json(_(object|array)(agg)?|_exists|_query|_value|_table|_serialize)?");

  private static volatile PredictionMemo memo = new PredictionMemo();

  private ParserRunner() {}

  static <T> T parseRule(String sql, Function<SqlParser, T> rule) {
    List<ScannedToken> tokens = ScannedToken.scanTokens(sql);
    PlanningBudget.chargeMemory((long) NODES_PER_TOKEN * PlanningBudget.NODE_BYTES * tokens.size());
    try {
      try {
        return rule.apply(createParser(tokens, PredictionMode.SLL));
      } catch (ParseCancellationException _) {
        return rule.apply(createParser(tokens, PredictionMode.LL));
      }
    } catch (ParseCancellationException e) {
      if (e.getCause() instanceof RecognitionException cause) {
        rejectJsonSyntax(sql, tokens, cause.getOffendingToken());
        throw createSyntaxError(sql, cause.getOffendingToken());
      }
      throw e;
    } catch (StackOverflowError e) {
      throw new QueryException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", e);
    } finally {
      if (memo.countStates() > MAX_PREDICTION_STATE_COUNT) {
        memo = new PredictionMemo();
      }
    }
  }

  /**
   * Throws 0A000 if {@code offending} is in a call of an SQL/JSON function, whose clauses the
   * grammar lacks.
   */
  private static void rejectJsonSyntax(String sql, List<ScannedToken> tokens, Token offending) {
    List<ScannedToken> callees = new ArrayList<>();
    for (int index = 1;
        index < tokens.size() && tokens.get(index).getStartIndex() < offending.getStartIndex();
        index++) {
      char first = sql.charAt(tokens.get(index).getStartIndex());
      if (first == '(') {
        callees.add(tokens.get(index - 1));
      } else if (first == ')' && !callees.isEmpty()) {
        callees.removeLast();
      }
    }
    if (!callees.isEmpty()
        && callees.getLast().getType() == SqlParser.IDENTIFIER
        && JSON_FUNCTIONS.matcher(callees.getLast().getText()).matches()) {
      throw QueryException.createUnsupported("SQL/JSON syntax in " + callees.getLast().getText())
          .withPosition(offending.getStartIndex() + 1);
    }
  }

  private static SqlParser createParser(List<ScannedToken> tokens, PredictionMode mode) {
    SqlParser parser =
        new SqlParser(
            new CommonTokenStream(new ListTokenSource(tokens)) {
              @Override
              public void consume() {
                PlanningBudget.checkDeadline();
                super.consume();
              }
            }) {
          private int depth;

          @Override
          public void enterRecursionRule(
              ParserRuleContext context, int state, int ruleIndex, int precedence) {
            NestingLimit.SYNTAX.checkDepth(++depth, getCurrentToken().getStartIndex() + 1);
            super.enterRecursionRule(context, state, ruleIndex, precedence);
          }

          @Override
          public void unrollRecursionContexts(ParserRuleContext parent) {
            depth--;
            super.unrollRecursionContexts(parent);
          }
        };
    PredictionMemo current = memo;
    parser.setInterpreter(
        new ParserATNSimulator(parser, SqlParser._ATN, current.decisions, current.contexts));
    parser.getInterpreter().setPredictionMode(mode);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    return parser;
  }

  static QueryException createSyntaxError(String sql, Token token) {
    int start = token.getStartIndex();
    int end = Math.min(token.getStopIndex() + 1, start + MAX_QUOTED_TOKEN_LENGTH);
    String location =
        token.getType() == Token.EOF
            ? "end of input"
            : "or near \"" + sql.substring(start, end) + "\"";
    return new QueryException(SqlState.SYNTAX_ERROR, "syntax error at " + location)
        .withPosition(start + 1);
  }

  private static final class PredictionMemo {
    final DFA[] decisions = new DFA[SqlParser._ATN.getNumberOfDecisions()];
    final PredictionContextCache contexts = new PredictionContextCache();

    PredictionMemo() {
      Arrays.setAll(decisions, index -> new DFA(SqlParser._ATN.getDecisionState(index), index));
    }

    int countStates() {
      int stateCount = 0;
      for (DFA decision : decisions) {
        stateCount += decision.states.size();
      }
      return stateCount;
    }
  }
}
