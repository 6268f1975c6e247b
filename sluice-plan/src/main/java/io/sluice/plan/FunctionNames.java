package io.sluice.plan;

/** The names of the {@link Expression.Call calls} that the planner creates or reasons about. */
public final class FunctionNames {
  /** Two or more boolean arguments. */
  public static final String AND = "and";

  /** Two or more boolean arguments. */
  public static final String OR = "or";

  public static final String NOT = "not";
  public static final String IS_NULL = "is_null";
  public static final String IS_NOT_NULL = "is_not_null";

  /** Pairs of condition and result, then the ELSE result. Only the chosen result is evaluated. */
  public static final String CASE = "case";

  public static final String COALESCE = "coalesce";

  /** The value, then one or more candidates of the same type. */
  public static final String IN = "in";

  /**
   * IN for rows: the field count, the fields, and then the row-independent fields of each
   * candidate, which have the same types.
   */
  public static final String ROW_IN = "row.in";

  /** Converts its argument to the type of the call. */
  public static final String CAST = "cast";

  /** Comparisons take two arguments of one type, or of two integer types. */
  public static final String EQUAL = "=";

  public static final String NOT_EQUAL = "<>";
  public static final String LESS = "<";
  public static final String LESS_OR_EQUAL = "<=";
  public static final String GREATER = ">";
  public static final String GREATER_OR_EQUAL = ">=";
  public static final String IS_NOT_DISTINCT_FROM = "is_not_distinct_from";

  /** The text, the pattern and optionally the escape character. */
  public static final String LIKE = "like";

  /**
   * Maps equal floating-point or interval values to one representation of the same type, so that
   * hash tables can compare keys bitwise.
   */
  public static final String NORMALIZE_KEY = "normalize_key";

  /** Maps a value to a byte string that is equal only for indistinguishable values. */
  public static final String ENCODE_BITS = "bits.encode";

  /** Reverses {@link #ENCODE_BITS}. The second argument is a NULL of the result type. */
  public static final String DECODE_BITS = "bits.decode";

  /** Takes whether the offset of a RANGE frame is valid. Returns true, or raises 22013 or 22004. */
  public static final String CHECK_RANGE_OFFSET = "range.check_offset";

  /** Returns the microseconds of an interval without its months and days. */
  public static final String GET_TIME_OFFSET = "range.get_time_offset";

  /**
   * Adds a signed distance to the key of a RANGE frame. A bigint or time beyond its type is NULL.
   * For double precision, a third argument tells whether the result is an upper bound.
   */
  public static final String SHIFT_RANGE_KEY = "range.shift_key";

  /**
   * A conjunct that rejects only rows that its argument rejects, and raises no error. It may accept
   * any row, so the argument is also tested later.
   */
  public static final String PREFILTER = "prefilter";

  /** Returns its argument, or NULL for a row in which that raises an error. */
  public static final String TRY = "try";

  /**
   * Raises a {@code SkippedSubqueryError}. Its arguments are two constants, the indexes of the
   * subquery and of its column, and the outer values.
   */
  public static final String SKIPPED_SUBQUERY = "skipped_subquery";

  private FunctionNames() {}
}
