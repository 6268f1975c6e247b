package io.sluice.storage.parquet;

import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Which statistics of a writer are used. journal/bugs/wrong-footer-statistics.md has the audit. */
enum StatisticsPolicy {
  /** The series of releases in which the audit found no wrong statistic. */
  RELIABLE(
      "parquet-mr version 1\\.1[0-8]\\."
          + "|parquet-cpp-arrow version (1[1-9]|2[0-5])\\."
          + "|DuckDB version v(1\\.[1245]|2\\.0)\\."
          + "|parquet-rs version 5[1-9]\\."
          + "|datafusion version 44\\."),

  /** Scales the bounds of a TIMESTAMP_S to microseconds, but not its plain values. */
  DUCKDB_1_3("DuckDB version v1\\.3\\."),

  /** The statistics of dictionary arrays omit rows, and a footer need not identify such arrays. */
  LEGACY_ARROW("parquet-cpp version 1\\.5\\.1|parquet-cpp-arrow version ([4-9]|10)\\."),

  /** Only a categorical column has a dictionary. Its bounds follow the order of the categories. */
  FASTPARQUET("fastparquet-python version 202[3-5]\\."),

  /** Only bounds with a basic order were correct. Polars and DuckDB up to 1.0 state no version. */
  BASIC_BOUNDS("Polars|DuckDB$|parquet-mr version 1\\.[89]\\."),

  UNAUDITED("");

  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Pattern createdByPrefix;

  StatisticsPolicy(String createdByPrefix) {
    this.createdByPrefix = Pattern.compile(createdByPrefix);
  }

  /** Returns the first policy that matches the footer's {@code createdBy}. */
  static StatisticsPolicy selectPolicy(@Nullable String createdBy) {
    for (StatisticsPolicy policy : values()) {
      if (createdBy != null && policy.createdByPrefix.matcher(createdBy).lookingAt()) {
        return policy;
      }
    }
    return UNAUDITED;
  }

  boolean acceptsNullCounts() {
    return this == RELIABLE || this == DUCKDB_1_3 || this == FASTPARQUET;
  }

  boolean acceptsBounds(PrimitiveType type, ColumnMetaData column, Value min) {
    return switch (this) {
      case RELIABLE -> true;
      case DUCKDB_1_3 ->
          type.dataType().kind() != TypeKind.TIMESTAMP
              || (!min.isNull() && min.toLong() % MICROS_PER_SECOND != 0);
      case LEGACY_ARROW -> hasBasicOrder(type) && type.physicalType() != Type.BYTE_ARRAY;
      case FASTPARQUET ->
          hasBasicOrder(type)
              && !column.getEncodings().contains(Encoding.PLAIN_DICTIONARY)
              && !column.getEncodings().contains(Encoding.RLE_DICTIONARY);
      case BASIC_BOUNDS -> hasBasicOrder(type);
      case UNAUDITED -> false;
    };
  }

  /**
   * Excludes the types that writers misorder: unsigned integers, binary and byte-array decimals.
   */
  private static boolean hasBasicOrder(PrimitiveType type) {
    TypeKind kind = type.dataType().kind();
    return type.hasSignedOrder()
        || kind == TypeKind.BOOLEAN
        || kind == TypeKind.TEXT
        || kind == TypeKind.UUID;
  }
}
