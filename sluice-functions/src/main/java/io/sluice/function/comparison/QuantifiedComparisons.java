package io.sluice.function.comparison;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowFunction;
import io.sluice.function.kernel.RowKernel;
import io.sluice.function.regex.Regex;
import io.sluice.function.string.LikePattern;
import io.sluice.function.string.RegexFunctions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;

/** {@code value operator ANY (array)} and {@code ALL (array)}, named like {@code any =}. */
public final class QuantifiedComparisons {
  /** Tests argument 0 against one non-NULL element. */
  @FunctionalInterface
  private interface ElementTest {
    boolean testElement(Row row, FlatVector elements, int index);
  }

  private QuantifiedComparisons() {}

  public static void registerFunctions(Registry registry) {
    for (Comparison comparison : Comparison.values()) {
      ElementTest test =
          (row, elements, index) ->
              comparison.testOrder(
                      ValueOrder.compareRows(
                          row.getType(0), row.getVector(0), row.getPosition(0), elements, index))
                  != 0;
      for (boolean all : new boolean[] {false, true}) {
        RowFunction general = row -> quantifyRow(row, all, test);
        boolean membership = comparison == (all ? Comparison.NOT_EQUAL : Comparison.EQUAL);
        Kernel kernel =
            call ->
                membership && call.isScalar(1)
                    ? testMembership(call, all)
                    : RowKernel.applyFunction(call, general);
        registry.addOverload(
            (all ? "all " : "any ") + comparison.getSymbol() + "(T, T[]) bool",
            null,
            new Implementation.Scalar(() -> kernel, false, false));
      }
    }
    for (boolean negated : new boolean[] {false, true}) {
      addPatternTests(
          registry,
          negated ? List.of("not like", "!~~") : List.of("like", "~~"),
          createLikeTest(false, negated));
      addPatternTests(
          registry,
          negated ? List.of("not ilike", "!~~*") : List.of("ilike", "~~*"),
          createLikeTest(true, negated));
      addPatternTests(registry, List.of(negated ? "!~" : "~"), createRegexTest("", negated));
      addPatternTests(registry, List.of(negated ? "!~*" : "~*"), createRegexTest("i", negated));
    }
  }

  private static void addPatternTests(Registry registry, List<String> names, ElementTest test) {
    for (String name : names) {
      registry.addNonStrictFunction(
          "any " + name + "(text, text[]) bool", row -> quantifyRow(row, false, test));
      registry.addNonStrictFunction(
          "all " + name + "(text, text[]) bool", row -> quantifyRow(row, true, test));
    }
  }

  private static ElementTest createLikeTest(boolean ignoresCase, boolean negated) {
    return (row, elements, index) -> {
      LikePattern pattern =
          getPattern(
              row,
              elements,
              index,
              LikePattern.class,
              text -> new LikePattern(text, "\\", ignoresCase, row));
      row.getCall().chargeWork(pattern.estimateWork(row.getLength(0)));
      return pattern.matches(row.getData(0), row.getStart(0), row.getEnd(0)) != negated;
    };
  }

  private static ElementTest createRegexTest(String flags, boolean negated) {
    return (row, elements, index) ->
        RegexFunctions.matchText(
                row,
                getPattern(
                    row,
                    elements,
                    index,
                    Regex.class,
                    text -> RegexFunctions.compileRegex(row, text, flags)))
            != negated;
  }

  private static <T> T getPattern(
      Row row, FlatVector elements, int index, Class<T> type, Function<String, T> compiler) {
    Object[] patterns =
        row.getPrepared(1, 1, Object[].class, _ -> new Object[elements.getRowCount()]);
    if (patterns[index] == null) {
      patterns[index] =
          compiler.apply(
              new String(row.copyBytes((BytesVector) elements, index), StandardCharsets.UTF_8));
    }
    // Each pattern reads the text again.
    row.getCall().chargeWork(index == 0 ? 0 : row.getLength(0) / 4);
    return type.cast(patterns[index]);
  }

  private static FlatVector testMembership(Invocation call, boolean negated) {
    if (call.getVector(1).isNull(0)) {
      return call.createNullResult();
    }
    Int64Vector result = call.startInt64Result();
    ValueSet.getArraySet(call.getRow(), 1).testRows(call.getColumn(0), result);
    long[] values = result.getValues();
    for (int row = 0; negated && row < call.getRowCount(); row++) {
      values[row] ^= 1;
    }
    return result;
  }

  private static void quantifyRow(Row row, boolean all, ElementTest test) {
    FlatVector elements = row.getElements(1);
    row.getCall().chargeWork(elements.getRowCount());
    boolean unknown = row.isNull(1);
    for (int index = 0; index < elements.getRowCount(); index++) {
      if (row.isNull(0) || elements.isNull(index)) {
        unknown = true;
      } else if (test.testElement(row, elements, index) != all) {
        row.returnBoolean(!all);
        return;
      }
    }
    if (unknown) {
      row.returnNull();
    } else {
      row.returnBoolean(all);
    }
  }
}
