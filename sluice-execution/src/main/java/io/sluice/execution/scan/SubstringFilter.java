package io.sluice.execution.scan;

import io.sluice.columnar.DataType;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.segment.Substring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes rows that cannot satisfy a disjunction of LIKE tests, because they lack a literal part of
 * each pattern. The residual filter tests the others.
 */
final class SubstringFilter {
  private static final Set<String> CASE_FUNCTIONS = Set.of("lower", "upper");
  private static final Set<DataType> TEXT_TYPES =
      Set.of(DataType.TEXT, DataType.JSON, DataType.JSONB);
  private static final int MAX_TEST_COUNT = 3;

  /** The flags of a block, and the transitions of one search. */
  private static final int BYTES_PER_TEST = 12 << 10;

  /** The characters that the conversion to {@code jsonb} may add, remove or reorder tokens at. */
  private static final String JSON_SEPARATORS = "{}[],:\" \t\n\r\\";

  /**
   * One LIKE of the scan column at {@code position}.
   *
   * @param isCanonicalized whether the pattern applies to the {@code jsonb} text of the column
   */
  record PatternTest(
      int position,
      boolean ignoresCase,
      boolean isCanonicalized,
      CompiledExpression pattern,
      @Nullable CompiledExpression escape) {}

  private final List<PatternTest> tests;
  private final QueryContext query;
  private final MemoryAccount memory;
  private final UsedPaths usedPaths = new UsedPaths();

  /** Null until it is needed, and empty if a pattern has no literal part. */
  private @Nullable List<Substring> substrings;

  SubstringFilter(List<PatternTest> tests, QueryContext query, MemoryAccount memory) {
    this.tests = tests;
    this.query = query;
    this.memory = memory;
  }

  /** Returns the disjuncts of {@code conjunct} if all are such tests, and else none. */
  static List<PatternTest> compileTests(Expression conjunct) {
    List<PatternTest> tests = new ArrayList<>();
    for (Expression disjunct : Expressions.splitDisjuncts(conjunct)) {
      if (tests.size() == MAX_TEST_COUNT
          || !(disjunct instanceof Call call && compileTest(call) instanceof PatternTest test)) {
        return List.of();
      }
      tests.add(test);
    }
    return tests;
  }

  private static @Nullable PatternTest compileTest(Call call) {
    boolean ignoresCase = call.name().equals("ilike");
    if (!(ignoresCase || call.name().equals(FunctionNames.LIKE))
        || Expressions.isVolatile(call)
        || !call.arguments().stream().skip(1).allMatch(Expressions::isRowIndependent)) {
      return null;
    }
    Expression text = call.getArgument(0);
    if (text instanceof Call conversion && CASE_FUNCTIONS.contains(conversion.name())) {
      text = conversion.getArgument(0);
      ignoresCase = true;
    }
    boolean isCanonicalized = false;
    while (text instanceof Call cast
        && cast.name().equals(FunctionNames.CAST)
        && TEXT_TYPES.contains(cast.type())) {
      isCanonicalized |= cast.type().equals(DataType.JSONB);
      text = cast.getArgument(0);
    }
    return text instanceof Expression.ColumnReference column && TEXT_TYPES.contains(column.type())
        ? new PatternTest(
            column.index(),
            ignoresCase,
            isCanonicalized,
            ExpressionCompiler.compile(call.getArgument(1)),
            call.arguments().size() > 2 ? ExpressionCompiler.compile(call.getArgument(2)) : null)
        : null;
  }

  /** Adds the filter for one run, if all tested {@code columns} can be searched. */
  void collectFilter(EncodedColumn[] columns, List<RowFilter> filters) {
    if (substrings == null) {
      memory.reserve((long) BYTES_PER_TEST * tests.size());
      substrings = evaluateSubstrings();
    }
    Substring.Search[] searches = new Substring.Search[substrings.size()];
    for (int index = 0; index < searches.length; index++) {
      Substring.Search search =
          columns[tests.get(index).position()].createSearch(substrings.get(index));
      if (search == null) {
        return;
      }
      searches[index] = search;
      if (tests.get(index).isCanonicalized()) {
        usedPaths.recordUse(FastPath.STORED_DOCUMENT_SEARCHES);
      }
    }
    if (searches.length > 0) {
      usedPaths.recordUse(FastPath.STORED_SUBSTRING_SEARCHES);
      filters.add(selection -> retainCandidates(searches, selection));
    }
  }

  private static void retainCandidates(Substring.Search[] searches, RowSelection selection) {
    int[] flags = selection.getScratch();
    Arrays.fill(flags, 0, selection.getRowCount(), 0);
    for (Substring.Search search : searches) {
      search.markCandidates(selection, flags);
    }
    selection.retainIndexes(
        flags, RowKernels.listNegativeRows(flags, selection.getRowCount(), flags));
  }

  private List<Substring> evaluateSubstrings() {
    List<Substring> results = new ArrayList<>();
    for (PatternTest test : tests) {
      byte[] literal = evaluateLiteral(test);
      if (literal.length == 0) {
        return List.of();
      }
      Substring substring = new Substring(literal, test.ignoresCase());
      if (test.isCanonicalized()) {
        // An escape sequence can stand for any character.
        substring.addCandidateByte('\\');
      }
      results.add(substring);
    }
    return results;
  }

  private byte[] evaluateLiteral(PatternTest test) {
    try {
      Value escape =
          test.escape() instanceof CompiledExpression operand
              ? operand.evaluateConstant(query)
              : new Value.Bytes(new byte[] {'\\'});
      return test.pattern().evaluateConstant(query) instanceof Value.Bytes(byte[] pattern)
              && escape instanceof Value.Bytes(byte[] escapeBytes)
              && escapeBytes.length == 1
          ? findLongestLiteral(pattern, escapeBytes[0], test)
          : new byte[0];
    } catch (QueryException _) {
      // The residual filter raises the error if a row reaches the pattern.
      return new byte[0];
    }
  }

  /**
   * Returns the longest part of {@code pattern} without a special character, or none if the pattern
   * may be invalid. For canonicalized text, the part lies within one token that is not a number,
   * because numbers are rewritten.
   */
  private static byte[] findLongestLiteral(byte[] pattern, byte escape, PatternTest test) {
    int bestStart = 0;
    int bestEnd = 0;
    boolean mayBeNumber = test.isCanonicalized();
    for (int start = 0, index = 0;
        index < pattern.length && pattern[pattern.length - 1] != escape;
        index++) {
      byte value = pattern[index];
      if (value == '%'
          || value == '_'
          || value == escape
          || (test.ignoresCase() && value < 0)
          || (test.isCanonicalized() && JSON_SEPARATORS.indexOf(value) >= 0)) {
        start = index + 1;
        mayBeNumber = test.isCanonicalized();
        continue;
      }
      mayBeNumber &= value == '-' || value == '.' || (value >= '0' && value <= '9');
      if (!mayBeNumber && index - start >= bestEnd - bestStart) {
        bestStart = start;
        bestEnd = index + 1;
      }
    }
    return Arrays.copyOfRange(pattern, bestStart, bestEnd);
  }
}
