package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes table formats by their file names. Their directories hold superseded and uncommitted
 * Parquet files, so reading one as a plain directory would give wrong rows. The checks of names
 * fail with 0A000.
 */
final class ForeignFormats {
  private static final Map<String, String> FORMATS_BY_HIDDEN_NAME =
      Map.of(
          "_delta_log",
          "Delta Lake",
          ".hoodie",
          "Hudi",
          "_spark_metadata",
          "Spark Structured Streaming");

  /** Impala pads no write id, so only its file name tells base_2024/ from a plain directory. */
  private static final String IMPALA_ACID_FILE =
      "/(base|delta_[0-9]+)_[0-9]+/[0-9a-f]+-[0-9a-f]+_[0-9]+_data\\.[^/]*$";

  /** Each pattern matches from the end of the format's own directory. */
  private static final Map<String, Pattern> PATTERNS_BY_FORMAT =
      Map.of(
          "Iceberg", Pattern.compile("/metadata/[^/]*\\.metadata\\.json(\\.gz)?$"),
          "Paimon", Pattern.compile("/snapshot/snapshot-[0-9]+$"),
          "Hive ACID",
              Pattern.compile(
                  "/(base|(delete_)?delta_[0-9]{7,})_[0-9]{7}(_v?[0-9]+)*/|" + IMPALA_ACID_FILE),
          "DuckLake", Pattern.compile("/ducklake-[0-9a-f-]{36}(-delete)?\\.parquet$"));

  private ForeignFormats() {}

  static void checkHiddenEntry(String location) {
    int separator = location.lastIndexOf('/');
    String format = FORMATS_BY_HIDDEN_NAME.get(location.substring(separator + 1));
    if (format != null) {
      throw createRefusal(format, location.substring(0, separator));
    }
  }

  /** Checks the part of {@code location} that lies below {@code directory}. */
  static void checkFile(String directory, String location) {
    PATTERNS_BY_FORMAT.forEach((format, pattern) -> {
      Matcher matcher = pattern.matcher(location);
      if (matcher.find(directory.length())) {
        throw createRefusal(format, location.substring(0, matcher.start()));
      }
    });
  }

  /**
   * Fails with 42P01 for a data file of an Iceberg table that has no metadata: one before its first
   * commit, or after it was dropped.
   */
  static void checkContent(String directory, TableFile file) {
    if (file instanceof TableFile.Parsed parsed
        && file.object().location().startsWith("/data/", directory.length())
        && parsed.schema().root().members().stream().allMatch(member -> member.fieldId() >= 0)) {
      throw new QueryException(
          SqlState.UNDEFINED_TABLE,
          ("the Iceberg table \"%s\" has no committed metadata; if its files with field ids are"
                  + " a plain table, rename its directory data/")
              .formatted(directory));
    }
  }

  private static QueryException createRefusal(String format, String directory) {
    return QueryException.createUnsupported(
        "%s table \"%s\"%s"
            .formatted(
                format,
                directory,
                format.equals("Iceberg")
                    ? ", which has no numbered metadata file or is not directly below --data,"
                    : ""));
  }
}
