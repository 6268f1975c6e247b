package io.sluice.ingest.table;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * What Sluice adds to an Iceberg table: properties, and the names of its files. Every later release
 * must read and write this form. A change that this release would misread, or damage by writing,
 * raises {@link #VERSION}; readers need none of it but the ids of JSON columns.
 */
public final class TableFormat {
  static final int VERSION = 1;

  /** Marks a table as writable by the releases that know its value. */
  static final String VERSION_PROPERTY = "sluice.format-version";

  /** The id of the column by which rows are sorted after their tenant, and expire. */
  static final String TIME_FIELD_PROPERTY = "sluice.time-field-id";

  static final String KEY_WINDOW_PROPERTY = "sluice.idempotency-window-seconds";

  /** Rows go once their time is this old. Absent or 0 keeps them. */
  static final String RETENTION_PROPERTY = "sluice.retention-days";

  /** The time for which a file stays after the last snapshot that has it is gone. */
  static final String DELETION_DELAY_PROPERTY = "sluice.deletion-delay-seconds";

  /** {@code ID:UNIX_TIME} of the last rewrite. It is a hint, on which no guarantee rests. */
  public static final String MAINTAINER_PROPERTY = "sluice.maintainer";

  /** The files with the idempotency keys. It changes only together with a new snapshot. */
  public static final String KEY_RUNS_PROPERTY = "sluice.idempotency-runs";

  /**
   * No commit adds a file whose name has a lower sequence number, so such a file is unused forever
   * once no snapshot has it. It only rises, and only together with a new snapshot.
   */
  public static final String FILE_FLOOR_PROPERTY = "sluice.file-floor";

  /** Other engines leave a directory with this prefix alone when they remove orphans. */
  static final String PRIVATE_DIRECTORY = "_sluice";

  public static final Duration DEFAULT_KEY_WINDOW = Duration.ofHours(24);

  public static final Duration MAX_DELETION_DELAY = Duration.ofDays(14);

  private static final Duration DEFAULT_DELETION_DELAY = Duration.ofHours(1);
  private static final int ICEBERG_VERSION = 2;
  private static final int TABLE_ID_LENGTH = 8;
  private static final Pattern FILE_NAME = Pattern.compile("s([0-9]{12,18})-([^-]{8})-.+");

  /** The directories of a table in which Sluice writes files with {@link #createLocation}. */
  public enum FileKind {
    DATA("data"),
    /** Apart from {@code metadata/}, which readers without a catalog list at each refresh. */
    MANIFEST("manifests"),
    KEYS(PRIVATE_DIRECTORY + "/keys");

    private final String directory;

    FileKind(String directory) {
      this.directory = directory;
    }

    public String getDirectory(TableMetadata metadata) {
      return metadata.location() + "/" + directory;
    }
  }

  private TableFormat() {}

  /** Returns the properties of a new table. Their limits keep the cost of a commit constant. */
  static Map<String, String> createProperties() {
    return new HashMap<>(
        Map.of(
            VERSION_PROPERTY,
            Integer.toString(VERSION),
            TableProperties.FORMAT_VERSION,
            Integer.toString(ICEBERG_VERSION),
            TableProperties.MANIFEST_MIN_MERGE_COUNT,
            "32",
            TableProperties.MANIFEST_TARGET_SIZE_BYTES,
            Integer.toString(256 << 10),
            TableProperties.METADATA_PREVIOUS_VERSIONS_MAX,
            "8",
            TableProperties.MIN_SNAPSHOTS_TO_KEEP,
            "100",
            TableProperties.MAX_SNAPSHOT_AGE_MS,
            "10000"));
  }

  /** Throws unless this release may write the table. */
  public static void checkWritable(String name, TableMetadata metadata) {
    String version = metadata.properties().get(VERSION_PROPERTY);
    if (version == null) {
      throw Warehouse.createMissingTableError(name);
    } else if (!version.equals(Integer.toString(VERSION))
        || metadata.formatVersion() != ICEBERG_VERSION) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "table \"%s\" has %s=%s and Iceberg format-version=%d; this release writes only %d and %d"
              .formatted(
                  name,
                  VERSION_PROPERTY,
                  version,
                  metadata.formatVersion(),
                  VERSION,
                  ICEBERG_VERSION));
    }
  }

  public static Duration getKeyWindow(TableMetadata metadata) {
    return Duration.ofSeconds(
        metadata.propertyAsLong(KEY_WINDOW_PROPERTY, DEFAULT_KEY_WINDOW.toSeconds()));
  }

  public static long getRetentionDays(TableMetadata metadata) {
    return Math.clamp(
        metadata.propertyAsLong(RETENTION_PROPERTY, 0), 0, TableSettings.MAX_RETENTION_DAYS);
  }

  public static Duration getDeletionDelay(TableMetadata metadata) {
    return Duration.ofSeconds(
        Math.clamp(
            metadata.propertyAsLong(DELETION_DELAY_PROPERTY, DEFAULT_DELETION_DELAY.toSeconds()),
            1,
            MAX_DELETION_DELAY.toSeconds()));
  }

  public static long getFileFloor(TableMetadata metadata) {
    return metadata.propertyAsLong(FILE_FLOOR_PROPERTY, 0);
  }

  /**
   * Returns the location of a new file for a commit on {@code base} or a later version. Its name
   * has the next sequence number and the start of the table's UUID before {@code uniqueName}.
   */
  public static String createLocation(TableMetadata base, FileKind kind, String uniqueName) {
    return "%s/s%012d-%s-%s"
        .formatted(
            kind.getDirectory(base), base.nextSequenceNumber(), getTableId(base), uniqueName);
  }

  /** Returns the sequence number of a file that {@link #createLocation} named for this table. */
  public static OptionalLong findSequenceNumber(TableMetadata metadata, String location) {
    Matcher matcher = FILE_NAME.matcher(getFileName(location));
    return matcher.matches() && matcher.group(2).equals(getTableId(metadata))
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Returns whether a commit on {@code base} may add the file of {@link #createLocation}. */
  public static boolean isCommittable(TableMetadata base, String location) {
    return findSequenceNumber(base, location).orElse(-1) >= getFileFloor(base);
  }

  public static String getFileName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  private static String getTableId(TableMetadata metadata) {
    return metadata.uuid().substring(0, TABLE_ID_LENGTH);
  }
}
