package io.sluice.function.aggregate;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The aggregate functions. The SQL name of each is its name in lower case. */
public enum AggregateFunction {
  COUNT(Family.COUNT),
  APPROX_COUNT_DISTINCT(Family.CARDINALITY),
  /** The state of {@code approx_percentile}, in the form of {@link PercentileSketch}. */
  PERCENTILE_SKETCH(Family.SKETCH),
  SUM(Family.SUM),
  AVG(Family.SUM),
  UNROUNDED_SUM(Family.SPLIT_SUM),
  MERGED_SUM(Family.SPLIT_SUM),
  MERGED_AVG(Family.SPLIT_SUM),
  MIN(Family.EXTREMUM),
  MAX(Family.EXTREMUM),
  ANY_VALUE(Family.EXTREMUM),
  MIN_BY(Family.SELECTION),
  MAX_BY(Family.SELECTION),
  FIRST_ELEMENT(Family.SELECTION),
  FIRST_NON_NULL(Family.SELECTION),
  BOOL_AND(Family.BOOLEAN),
  BOOL_OR(Family.BOOLEAN),
  EVERY(Family.BOOLEAN),
  BIT_AND(Family.BITWISE),
  BIT_OR(Family.BITWISE),
  BIT_XOR(Family.BITWISE),
  STDDEV(Family.UNIVARIATE),
  STDDEV_POP(Family.UNIVARIATE),
  STDDEV_SAMP(Family.UNIVARIATE),
  VARIANCE(Family.UNIVARIATE),
  VAR_POP(Family.UNIVARIATE),
  VAR_SAMP(Family.UNIVARIATE),
  CORR(Family.BIVARIATE),
  COVAR_POP(Family.BIVARIATE),
  COVAR_SAMP(Family.BIVARIATE),
  REGR_AVGX(Family.BIVARIATE),
  REGR_AVGY(Family.BIVARIATE),
  REGR_COUNT(Family.BIVARIATE),
  REGR_INTERCEPT(Family.BIVARIATE),
  REGR_R2(Family.BIVARIATE),
  REGR_SLOPE(Family.BIVARIATE),
  REGR_SXX(Family.BIVARIATE),
  REGR_SXY(Family.BIVARIATE),
  REGR_SYY(Family.BIVARIATE),
  PERCENTILE_CONT(Family.ORDERED_SET),
  PERCENTILE_DISC(Family.ORDERED_SET),
  MODE(Family.ORDERED_SET),
  /** Takes the window, and sorts by the time and by a bit for each step that the row satisfies. */
  WINDOW_FUNNEL(Family.ORDERED_SET),
  STRING_AGG(Family.COLLECTION),
  ARRAY_AGG(Family.COLLECTION),
  JSON_AGG(Family.COLLECTION),
  JSON_ROW_AGG(Family.COLLECTION),
  JSONB_AGG(Family.COLLECTION),
  JSON_OBJECT_AGG(Family.COLLECTION),
  JSONB_OBJECT_AGG(Family.COLLECTION);

  /** Functions that share their typing rules and their state. */
  public enum Family {
    COUNT,
    CARDINALITY,
    SKETCH,
    SUM,
    /**
     * The two levels of a floating-point sum that the optimizer has split. SQL cannot call them.
     */
    SPLIT_SUM,
    EXTREMUM,
    /** The value of the first row in an order. */
    SELECTION,
    BOOLEAN,
    BITWISE,
    UNIVARIATE,
    BIVARIATE,
    ORDERED_SET,
    COLLECTION
  }

  private static final Map<String, AggregateFunction> BY_NAME = new HashMap<>();

  static {
    for (AggregateFunction function : values()) {
      BY_NAME.put(function.name().toLowerCase(Locale.ROOT), function);
    }
  }

  private final Family family;

  AggregateFunction(Family family) {
    this.family = family;
  }

  static @Nullable AggregateFunction findFunction(String name) {
    return BY_NAME.get(name);
  }

  public static AggregateFunction getFunction(String name) {
    AggregateFunction function = findFunction(name);
    if (function == null) {
      throw new IllegalArgumentException("not an aggregate function: name=" + name);
    }
    return function;
  }

  public Family getFamily() {
    return family;
  }

  /** Returns whether this is the square root of a variance. */
  public boolean isDeviation() {
    return this == STDDEV || this == STDDEV_POP || this == STDDEV_SAMP;
  }

  /** Returns the divisor of a variance's sum of squared deviations over {@code rowCount} rows. */
  public long getDegreesOfFreedom(long rowCount) {
    return this == VAR_POP || this == STDDEV_POP ? rowCount : rowCount - 1;
  }

  boolean hasOrderArgument() {
    return this == MIN_BY || this == MAX_BY;
  }
}
