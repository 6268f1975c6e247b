package io.sluice.storage.parquet;

import io.sluice.columnar.TypeKind;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Which statistics of a writer are used. journal/bugs/wrong-footer-statistics.md has the audit. */
enum StatisticsPolicy {
  /** parquet-mr from 1.10, Arrow C++ from 11, and the releases of DuckDB that state a version. */
  RELIABLE(
      "parquet-mr version (1\\.\\d{2}|[2-9]\\.)"
          + "|parquet-cpp-arrow version (?!10\\.)\\d{2}"
          + "|DuckDB version "),

  /** The statistics of dictionary arrays omit rows, and a footer need not identify such arrays. */
  LEGACY_ARROW("parquet-cpp"),

  /** Only a categorical column has a dictionary. Its bounds follow the order of the categories. */
  FASTPARQUET("fastparquet"),

  /** Any other writer, including Polars, whose footers do not state its version. */
  UNVERIFIED("");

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
    return UNVERIFIED;
  }

  boolean acceptsNullCounts() {
    return this == RELIABLE || this == FASTPARQUET;
  }

  boolean acceptsBounds(PrimitiveType type, ColumnMetaData column) {
    return switch (this) {
      case RELIABLE -> true;
      case LEGACY_ARROW -> hasBasicOrder(type) && type.physicalType() != Type.BYTE_ARRAY;
      case FASTPARQUET ->
          hasBasicOrder(type)
              && !column.getEncodings().contains(Encoding.PLAIN_DICTIONARY)
              && !column.getEncodings().contains(Encoding.RLE_DICTIONARY);
      case UNVERIFIED -> hasBasicOrder(type);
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
