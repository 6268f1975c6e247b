package io.sluice.storage.parquet;

import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Type;

/** What the writer's entries in a footer say about the meaning of the file's values. */
final class WriterConventions {
  /** The legacy calendar is the Julian one before this day. */
  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

  /** Before this day, legacy timestamps also have other offsets of the writer's time zone. */
  private static final long FIRST_STANDARD_TIME_DAY = LocalDate.of(1900, 1, 1).toEpochDay();

  private static final Set<String> UTC_NAMES = Set.of("UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z");
  private static final Pattern BEFORE_SPARK_3_0 = Pattern.compile("[0-2]\\..*");
  private static final Pattern BEFORE_SPARK_3_1 = Pattern.compile("([0-2]|3\\.0)\\..*");

  private final Map<String, String> entries = new HashMap<>();
  private final boolean isFastparquet;

  WriterConventions(FileMetaData metadata) {
    isFastparquet =
        metadata.isSetCreated_by() && metadata.getCreated_by().startsWith("fastparquet");
    for (KeyValue entry :
        Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      entries.put(entry.getKey(), Objects.requireNonNullElse(entry.getValue(), ""));
    }
  }

  /**
   * Returns {@code type} with the least value that is the same in both calendars, if it has one.
   */
  PrimitiveType restrictCalendar(PrimitiveType type) {
    TypeKind kind = type.dataType().kind();
    boolean isInt96 = type.physicalType() == Type.INT96;
    if (!(isInt96 || kind == TypeKind.DATE || kind == TypeKind.TIMESTAMPTZ)
        || !hasLegacyCalendar(isInt96)) {
      return type;
    } else if (kind == TypeKind.DATE) {
      return type.withMinGregorianValue(FIRST_GREGORIAN_DAY);
    }
    boolean isUtc =
        UTC_NAMES.contains(getEntry("org.apache.spark.timeZone"))
            || UTC_NAMES.contains(getEntry("writer.time.zone"));
    return type.withMinGregorianValue(
        (isUtc ? FIRST_GREGORIAN_DAY : FIRST_STANDARD_TIME_DAY) * Intervals.MICROS_PER_DAY);
  }

  SparkType parseSparkSchema() {
    return SparkType.parseSchema(getEntry("org.apache.spark.sql.parquet.row.metadata"));
  }

  /**
   * fastparquet keeps {@code created_by} when it appends, but is the only audited writer that gives
   * a chunk a list of metadata.
   */
  static boolean hasFastparquetChunks(FileMetaData metadata) {
    return metadata.getRow_groups().stream()
        .flatMap(rowGroup -> rowGroup.getColumns().stream())
        .anyMatch(
            chunk -> chunk.isSetMeta_data() && chunk.getMeta_data().isSetKey_value_metadata());
  }

  /** In a required column, fastparquet stores NaT as the least int64, below its lower bound. */
  boolean mayStoreNotATime(ParquetField.Primitive leaf) {
    return isFastparquet
        && leaf.definitionLevel() == 0
        && leaf.type().physicalType() == Type.INT64
        && !leaf.getDataType().isNumeric();
  }

  private boolean hasLegacyCalendar(boolean isInt96) {
    return entries.containsKey(
            isInt96 ? "org.apache.spark.legacyINT96" : "org.apache.spark.legacyDateTime")
        || (isInt96 ? BEFORE_SPARK_3_1 : BEFORE_SPARK_3_0)
            .matcher(getEntry("org.apache.spark.version"))
            .matches()
        || getEntry("writer.date.proleptic").equals("false");
  }

  /** Returns the footer's value of {@code key}, or an empty string. */
  String getEntry(String key) {
    return entries.getOrDefault(key, "");
  }
}
