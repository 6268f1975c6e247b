package io.sluice.cluster.coordinator;

import java.util.Map;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Converts monitoring records to rows, so that SQL and the HTTP API use the same names. */
final class RecordRows {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  private static final TypeReference<Map<String, Object>> ROW_TYPE = new TypeReference<>() {};

  private RecordRows() {}

  /**
   * Returns a mutable row with each component of {@code record} under its snake_case name. A map
   * becomes JSON text.
   */
  static Map<String, Object> convertRecord(Record record) {
    Map<String, Object> row = MAPPER.convertValue(record, ROW_TYPE);
    row.replaceAll((_, value) -> value instanceof Map ? MAPPER.writeValueAsString(value) : value);
    return row;
  }
}
