package io.sluice.storage.parquet;

import static io.sluice.storage.parquet.ColumnShape.BoundType.BOOLEAN;
import static io.sluice.storage.parquet.ColumnShape.BoundType.DATE;
import static io.sluice.storage.parquet.ColumnShape.BoundType.FIXED_LENGTH_BINARY;
import static io.sluice.storage.parquet.ColumnShape.BoundType.INTEGER_DECIMAL;
import static io.sluice.storage.parquet.ColumnShape.BoundType.OTHER;
import static io.sluice.storage.parquet.ColumnShape.BoundType.SIGNED_INTEGER;
import static io.sluice.storage.parquet.ColumnShape.BoundType.TIME;
import static io.sluice.storage.parquet.ColumnShape.BoundType.TIMESTAMP;
import static io.sluice.storage.parquet.ColumnShape.BoundType.UUID;

import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.storage.parquet.ColumnShape.BoundType;
import io.sluice.storage.parquet.ColumnShape.Nesting;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * Which statistics of a writer are used. StatisticsAuditTest fails unless the writer's real files
 * have correct statistics of each shape that is accepted here.
 */
enum StatisticsPolicy {
  PARQUET_MR("parquet-mr version 1\\.1[0-8]\\.", EnumSet.complementOf(EnumSet.of(OTHER))),

  LEGACY_PARQUET_MR("parquet-mr version 1\\.[89]\\.", EnumSet.of(SIGNED_INTEGER, DATE, TIMESTAMP)),

  /** The NULL count of a dictionary array omits the rows in which an ancestor is NULL. */
  ARROW("parquet-cpp-arrow version (1[1-9]|2[0-5])\\.", EnumSet.complementOf(EnumSet.of(OTHER))),

  /** The statistics of dictionary arrays omit rows, and a footer need not identify such arrays. */
  LEGACY_ARROW(
      "parquet-cpp version 1\\.5\\.1|parquet-cpp-arrow version ([4-9]|10)\\.",
      EnumSet.of(BOOLEAN, SIGNED_INTEGER, DATE, TIME, TIMESTAMP)),

  /** Release 1.5 counts a NULL struct in a list twice. */
  DUCKDB(
      "DuckDB version v(1\\.[1245]|2\\.0)\\.",
      EnumSet.complementOf(EnumSet.of(OTHER, FIXED_LENGTH_BINARY))),

  /** Scales the bounds of a TIMESTAMP_S to microseconds, but not its plain values. */
  DUCKDB_1_3(
      "DuckDB version v1\\.3\\.",
      EnumSet.of(SIGNED_INTEGER, INTEGER_DECIMAL, DATE, TIME, TIMESTAMP)),

  /** Up to 1.0, DuckDB states no version. */
  LEGACY_DUCKDB("DuckDB$", EnumSet.of(SIGNED_INTEGER, INTEGER_DECIMAL, DATE, TIME, TIMESTAMP)),

  PARQUET_RS(
      "parquet-rs version 5[1-9]\\.|datafusion version 44\\.",
      EnumSet.complementOf(EnumSet.of(OTHER, UUID))),

  /** Only a categorical column has a dictionary. Its bounds follow the order of the categories. */
  FASTPARQUET(
      "fastparquet-python version (2023\\.1[0-2]|202[45])\\.",
      EnumSet.of(SIGNED_INTEGER, TIMESTAMP)),

  /** States no version. Older releases take a string and its prefix for equal. */
  POLARS("Polars", EnumSet.of(BOOLEAN, SIGNED_INTEGER, INTEGER_DECIMAL, DATE, TIME, TIMESTAMP)),

  UNAUDITED("", Set.of());

  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Pattern createdByPrefix;

  @SuppressWarnings("ImmutableEnumChecker") // The set is unmodifiable.
  private final Set<BoundType> boundTypes;

  StatisticsPolicy(String createdByPrefix, Set<BoundType> boundTypes) {
    this.boundTypes = Set.copyOf(boundTypes);
    this.createdByPrefix = Pattern.compile(createdByPrefix);
  }

  static StatisticsPolicy selectPolicy(FileMetaData metadata) {
    String createdBy = Objects.requireNonNullElse(metadata.getCreated_by(), "");
    for (StatisticsPolicy policy : values()) {
      if (policy.createdByPrefix.matcher(createdBy).lookingAt()) {
        return policy.mayHaveOtherWriter(metadata) ? UNAUDITED : policy;
      }
    }
    return UNAUDITED;
  }

  /** The rewriter of parquet-mr copies the chunks of any writer. */
  private boolean mayHaveOtherWriter(FileMetaData metadata) {
    return Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())
            .stream()
            .anyMatch(entry -> entry.getKey().equals("original.created.by"))
        || (this != FASTPARQUET && WriterConventions.hasFastparquetChunks(metadata));
  }

  boolean acceptsNullCount(Nesting nesting) {
    return switch (this) {
      case PARQUET_MR, PARQUET_RS -> true;
      case DUCKDB, DUCKDB_1_3 -> nesting != Nesting.REPEATED;
      case ARROW, FASTPARQUET -> nesting == Nesting.TOP_LEVEL;
      case LEGACY_PARQUET_MR, LEGACY_ARROW, LEGACY_DUCKDB, POLARS, UNAUDITED -> false;
    };
  }

  boolean acceptsBounds(ColumnShape shape) {
    return boundTypes.contains(shape.boundType())
        && (this != FASTPARQUET || shape.nesting() == Nesting.TOP_LEVEL);
  }

  /** Returns whether the bounds of one chunk are wrong although its shape is accepted. */
  boolean refusesChunkBounds(PrimitiveType type, ColumnMetaData column, Value min) {
    return switch (this) {
      case DUCKDB_1_3 ->
          type.dataType().kind() == TypeKind.TIMESTAMP
              && (min.isNull() || min.toLong() % MICROS_PER_SECOND == 0);
      case FASTPARQUET ->
          column.getEncodings().contains(Encoding.PLAIN_DICTIONARY)
              || column.getEncodings().contains(Encoding.RLE_DICTIONARY);
      default -> false;
    };
  }
}
