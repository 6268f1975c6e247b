package io.sluice.function.comparison;

import io.sluice.plan.FunctionNames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A comparison operator, as the outcomes of a three-way comparison that satisfy it. */
public enum Comparison {
  EQUAL(FunctionNames.EQUAL, 0b010),
  NOT_EQUAL(FunctionNames.NOT_EQUAL, 0b101),
  LESS(FunctionNames.LESS, 0b001),
  LESS_OR_EQUAL(FunctionNames.LESS_OR_EQUAL, 0b011),
  GREATER(FunctionNames.GREATER, 0b100),
  GREATER_OR_EQUAL(FunctionNames.GREATER_OR_EQUAL, 0b110);

  private final String symbol;

  /** From the lowest bit: less, equal, greater. */
  private final int outcomes;

  Comparison(String symbol, int outcomes) {
    this.symbol = symbol;
    this.outcomes = outcomes;
  }

  public static @Nullable Comparison findBySymbol(String symbol) {
    return Arrays.stream(values())
        .filter(each -> each.symbol.equals(symbol))
        .findAny()
        .orElse(null);
  }

  String getSymbol() {
    return symbol;
  }

  boolean isEquality() {
    return this == EQUAL || this == NOT_EQUAL;
  }

  /** Returns 1 if the sign of {@code order} satisfies the operator, and otherwise 0. */
  public long testOrder(int order) {
    return (outcomes >> (Integer.signum(order) + 1)) & 1;
  }
}
