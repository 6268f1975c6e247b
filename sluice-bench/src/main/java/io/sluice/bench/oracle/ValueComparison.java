package io.sluice.bench.oracle;

import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How the text forms of one column's values are compared. */
enum ValueComparison {
  /** Equal text. */
  TEXT,
  /** Equal numeric value, whatever the number of trailing zeros. */
  EXACT_NUMBER,
  /** Equal within 1e-9 relative. DuckDB returns decimal quotients and averages as DOUBLE too. */
  DOUBLE,
  /** Equal as single-precision numbers. */
  REAL;

  private static final double RELATIVE_TOLERANCE = 1e-9;

  static ValueComparison chooseForType(String duckDbTypeName) {
    if (duckDbTypeName.matches("DECIMAL\\(.*\\)|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER")) {
      return EXACT_NUMBER;
    }
    return switch (duckDbTypeName) {
      case "DOUBLE" -> DOUBLE;
      case "FLOAT" -> REAL;
      default -> TEXT;
    };
  }

  boolean matchValues(@Nullable String expected, @Nullable String actual) {
    if (expected == null || actual == null || expected.equals(actual)) {
      return Objects.equals(expected, actual);
    }
    try {
      if (this != DOUBLE) {
        return compareValues(expected, actual) == 0;
      }
      double expectedNumber = Double.parseDouble(expected);
      return Double.isFinite(expectedNumber)
          && Math.abs(expectedNumber - Double.parseDouble(actual))
              <= RELATIVE_TOLERANCE * Math.abs(expectedNumber);
    } catch (NumberFormatException _) {
      return false;
    }
  }

  /** A total order, with NULL first. Throws NumberFormatException for a malformed number. */
  int compareValues(@Nullable String left, @Nullable String right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    return switch (this) {
      case TEXT -> left.compareTo(right);
      case EXACT_NUMBER -> new BigDecimal(left).compareTo(new BigDecimal(right));
      case DOUBLE -> Double.compare(Double.parseDouble(left), Double.parseDouble(right));
      case REAL -> Float.compare(Float.parseFloat(left), Float.parseFloat(right));
    };
  }
}
