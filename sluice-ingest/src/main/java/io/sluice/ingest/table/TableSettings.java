package io.sluice.ingest.table;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** What a user sets for a table. A null component leaves its setting unchanged. */
public record TableSettings(
    @Nullable String timeColumn,
    @Nullable Duration keyWindow,
    @Nullable Integer retentionDays,
    @Nullable Duration deletionDelay) {
  static final int MAX_RETENTION_DAYS = 100_000;

  private static final Duration MAX_KEY_WINDOW = Duration.ofDays(14);

  /** Returns the properties that have these settings for a table with {@code current} ones. */
  Map<String, String> createProperties(Schema schema, Map<String, String> current) {
    Map<String, String> properties = new HashMap<>();
    if (timeColumn != null) {
      int index =
          TableDefinition.findName(
              schema.columns().stream().map(Types.NestedField::name).toList(), timeColumn);
      if (index < 0 || !isTime(schema.columns().get(index))) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "--time-column=%s names no date or timestamp column".formatted(timeColumn));
      }
      properties.put(
          TableFormat.TIME_FIELD_PROPERTY, Integer.toString(schema.columns().get(index).fieldId()));
    }
    if (keyWindow != null) {
      properties.put(
          TableFormat.KEY_WINDOW_PROPERTY,
          formatSeconds("--idempotency-window", keyWindow, MAX_KEY_WINDOW));
    }
    if (deletionDelay != null) {
      properties.put(
          TableFormat.DELETION_DELAY_PROPERTY,
          formatSeconds("--deletion-delay", deletionDelay, TableFormat.MAX_DELETION_DELAY));
    }
    if (retentionDays != null) {
      if (retentionDays < 0 || retentionDays > MAX_RETENTION_DAYS) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "--retention-days=%d is outside the range 0 to %d"
                .formatted(retentionDays, MAX_RETENTION_DAYS));
      } else if (retentionDays > 0
          && timeColumn == null
          && (!current.containsKey(TableFormat.TIME_FIELD_PROPERTY)
              || schema.columns().stream().filter(TableSettings::isTime).count() > 1)) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "--retention-days needs --time-column, unless the table has exactly one date or timestamp");
      }
      properties.put(TableFormat.RETENTION_PROPERTY, retentionDays.toString());
    }
    return properties;
  }

  private static String formatSeconds(String optionName, Duration value, Duration maximum) {
    if (value.toSeconds() < 1 || value.compareTo(maximum) > 0) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be between 1s and %dd".formatted(optionName, maximum.toDays()));
    }
    return Long.toString(value.toSeconds());
  }

  static boolean isTime(Types.NestedField field) {
    return field.type().typeId() == Type.TypeID.TIMESTAMP
        || field.type().typeId() == Type.TypeID.DATE;
  }
}
