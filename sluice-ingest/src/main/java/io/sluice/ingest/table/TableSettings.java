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
public record TableSettings(@Nullable String timeColumn, @Nullable Duration keyWindow) {
  private static final Duration MAX_KEY_WINDOW = Duration.ofDays(14);

  /** Returns the properties that have these settings for a table with {@code schema}. */
  Map<String, String> createProperties(Schema schema) {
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
      if (keyWindow.toSeconds() < 1 || keyWindow.compareTo(MAX_KEY_WINDOW) > 0) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "--idempotency-window must be between 1s and %dd".formatted(MAX_KEY_WINDOW.toDays()));
      }
      properties.put(TableFormat.KEY_WINDOW_PROPERTY, Long.toString(keyWindow.toSeconds()));
    }
    return properties;
  }

  static boolean isTime(Types.NestedField field) {
    return field.type().typeId() == Type.TypeID.TIMESTAMP
        || field.type().typeId() == Type.TypeID.DATE;
  }
}
