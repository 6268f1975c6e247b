package io.sluice.sql.catalog;

import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Values;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.ZoneAbbreviations;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.columnar.time.ZoneDatabase;
import io.sluice.sql.parser.SqlParsing;
import io.sluice.sql.session.SessionContext;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The rows of the virtual tables that describe the schema and the session. A table, column or type
 * is one row with the values for all tables that list it; each table picks its own columns. The
 * session's user appears as the only role and owns everything.
 */
public final class CatalogRows {
  /** The rows of {@code pg_proc}: the I/O functions, by which drivers recognize a type. */
  static final Map<String, Long> FUNCTION_OIDS = assignFunctionOids();

  /** Clients know only the OIDs of the array functions, so the others need not be PostgreSQL's. */
  private static final long FIRST_FUNCTION_OID = 9_000;

  private final VisibleCatalog catalog;
  private final SessionContext session;
  private final Instant now;
  private final Map<String, Long> schemaOids;

  public CatalogRows(VisibleCatalog catalog, SessionContext session, Instant now) {
    this.now = now;
    this.schemaOids = catalog.assignSchemaOids();
    this.catalog = catalog;
    this.session = session;
  }

  /** Passes the table's rows to {@code rows}; none for objects that Sluice lacks. */
  public void writeRows(String qualifiedName, Consumer<Map<String, Object>> rows) {
    switch (qualifiedName.substring(qualifiedName.indexOf('.') + 1)) {
      case "pg_namespace", "schemata" ->
          schemaOids.forEach((name, oid) ->
              rows.accept(
                  Map.of(
                      "oid",
                      oid,
                      "nspname",
                      name,
                      "schema_name",
                      name,
                      "schema_owner",
                      session.user())));
      case "pg_class", "tables" ->
          catalog.assignOids().forEach((oid, table) -> rows.accept(describeTable(oid, table)));
      case "pg_tables", "pg_stat_user_tables", "pg_statio_all_tables", "table_privileges" ->
          catalog
              .assignOids()
              .forEach((oid, table) -> {
                if (!table.isVirtual()
                    && (!catalog.isView(table) || qualifiedName.endsWith("table_privileges"))) {
                  rows.accept(describeTable(oid, table));
                }
              });
      case "pg_views", "views" ->
          catalog
              .assignOids()
              .forEach((oid, table) -> {
                if (catalog.isView(table)) {
                  Map<String, Object> row = describeTable(oid, table);
                  putAll(
                      row,
                      Objects.<Object>requireNonNullElse(
                          catalog.findDefinition(table), Values.NULL),
                      "definition",
                      "view_definition");
                  rows.accept(row);
                }
              });
      case "pg_attribute", "columns" ->
          catalog
              .assignOids()
              .forEach((oid, table) ->
                  IntStream.range(0, table.columns().size())
                      .forEach(index -> rows.accept(describeColumn(oid, table, index))));
      case "pg_type" -> {
        for (PostgresType type : PostgresType.values()) {
          rows.accept(describeType(type));
          if (type.getArrayOid() != 0) {
            rows.accept(describeArrayType(type));
          }
        }
      }
      case "pg_roles", "pg_user" ->
          rows.accept(Map.of("rolname", session.user(), "usename", session.user()));
      case "pg_database", "pg_am", "pg_collation", "pg_tablespace", "character_sets" ->
          rows.accept(Map.of());
      case "pg_proc" ->
          FUNCTION_OIDS.forEach((name, oid) -> rows.accept(Map.of("oid", oid, "proname", name)));
      case "pg_cursors" ->
          session
              .statement()
              .listCursors()
              .forEach(cursor ->
                  rows.accept(
                      Map.of(
                          "name",
                          cursor.name(),
                          "statement",
                          cursor.sql(),
                          "is_holdable",
                          cursor.isHoldable())));
      case "pg_get_keywords" ->
          SqlParsing.listKeywords().forEach(word -> rows.accept(Map.of("word", word)));
      case "pg_settings", "pg_show_all_settings" ->
          session
              .settings()
              .forEach((key, value) ->
                  rows.accept(Map.of("name", formatSettingName(key), "setting", value)));
      case "pg_timezone_names" ->
          ZoneId.getAvailableZoneIds().forEach(name -> rows.accept(describeZone(name)));
      default -> {}
    }
  }

  /** Returns the name in {@code pg_settings} of the setting with the lowercase {@code key}. */
  public static String formatSettingName(String key) {
    return switch (key) {
      case "datestyle" -> "DateStyle";
      case "intervalstyle" -> "IntervalStyle";
      case "timezone" -> "TimeZone";
      default -> key;
    };
  }

  private Map<String, Object> describeTable(long oid, CatalogTable table) {
    Map<String, Object> row = new HashMap<>();
    putAll(row, oid, "oid", "relid", "attrelid");
    putAll(row, table.name(), "relname", "tablename", "viewname", "table_name");
    putAll(row, table.schemaName(), "schemaname", "table_schema");
    putAll(row, session.user(), "tableowner", "viewowner", "grantor", "grantee");
    row.put("relnamespace", Objects.requireNonNull(schemaOids.get(table.schemaName())));
    row.put("relnatts", table.columns().size());
    boolean isTable =
        table.isVirtual()
            ? table.schemaName().equals(VisibleCatalog.SYSTEM_SCHEMA)
            : !catalog.isView(table);
    row.put("relkind", isTable ? "r" : "v");
    row.put("table_type", isTable ? "BASE TABLE" : "VIEW");
    return row;
  }

  private Map<String, Object> describeColumn(long tableOid, CatalogTable table, int index) {
    Map<String, Object> row = describeTable(tableOid, table);
    DataType type =
        catalog.isView(table) ? table.columns().get(index).type() : table.getSqlType(index);
    PostgresType scalarType = PostgresType.findBaseType(type);
    boolean array = type.kind() == TypeKind.ARRAY;
    putAll(row, table.columns().get(index).name(), "attname", "column_name");
    putAll(row, index + 1, "attnum", "ordinal_position", "dtd_identifier");
    row.put("atttypid", PostgresType.findOid(type));
    row.put("attlen", PostgresType.findLength(type));
    row.put("atttypmod", PostgresType.findModifier(type));
    row.put("attndims", array ? 1 : 0);
    row.put("data_type", array ? "ARRAY" : scalarType.getSqlName());
    row.put("udt_name", (array ? "_" : "") + scalarType.getTypeName());
    int bitCount = scalarType.getLength() * Byte.SIZE;
    row.putAll(
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT ->
              Map.of(
                  "numeric_precision", bitCount, "numeric_precision_radix", 2, "numeric_scale", 0);
          case REAL -> Map.of("numeric_precision", Float.PRECISION, "numeric_precision_radix", 2);
          case DOUBLE ->
              Map.of("numeric_precision", Double.PRECISION, "numeric_precision_radix", 2);
          case DECIMAL ->
              Map.of(
                  "numeric_precision",
                  type.precision(),
                  "numeric_precision_radix",
                  10,
                  "numeric_scale",
                  type.scale());
          case DATE -> Map.of("datetime_precision", 0);
          case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> Map.of("datetime_precision", 6);
          default -> Map.of();
        });
    return row;
  }

  private Map<String, Object> describeZone(String name) {
    ZoneId zone = ZoneId.of(name);
    long offsetMicros =
        new ZoneConverter(zone).getOffset(now.getEpochSecond() * Dates.MICROS_PER_SECOND);
    return Map.of(
        "name",
        name,
        "abbrev",
        ZoneAbbreviations.getAbbreviation(zone, now),
        "utc_offset",
        offsetMicros / Dates.MICROS_PER_SECOND + " seconds",
        "is_dst",
        ZoneDatabase.isDaylightSavingTime(zone, now));
  }

  private static Map<String, Long> assignFunctionOids() {
    Map<String, Long> oids =
        new TreeMap<>(
            Map.of("array_in", 750L, "array_out", 751L, "array_recv", 2400L, "array_send", 2401L));
    for (PostgresType type : PostgresType.values()) {
      for (String suffix : List.of("in", "out", "recv", "send")) {
        oids.put(getFunctionPrefix(type) + suffix, FIRST_FUNCTION_OID + oids.size());
      }
    }
    return Collections.unmodifiableMap(oids);
  }

  private static String getFunctionPrefix(PostgresType type) {
    return switch (type) {
      case JSON, JSONB, DATE, TIME, TIMETZ, TIMESTAMP, TIMESTAMPTZ, INTERVAL, NUMERIC, UUID ->
          type.getTypeName() + "_";
      default -> type.getTypeName();
    };
  }

  private static Map<String, Object> describeType(PostgresType type) {
    String prefix = getFunctionPrefix(type);
    return Map.of(
        "oid",
        type.getOid(),
        "typname",
        type.getTypeName(),
        "typlen",
        type.getLength(),
        "typbyval",
        type.getLength() > 0 && type.getLength() <= Long.BYTES,
        "typcategory",
        type.getCategory(),
        "typarray",
        type.getArrayOid(),
        "typinput",
        prefix + "in",
        "typoutput",
        prefix + "out",
        "typreceive",
        prefix + "recv",
        "typsend",
        prefix + "send");
  }

  private static Map<String, Object> describeArrayType(PostgresType element) {
    return Map.of(
        "oid",
        element.getArrayOid(),
        "typname",
        "_" + element.getTypeName(),
        "typcategory",
        "A",
        "typelem",
        element.getOid(),
        "typinput",
        "array_in",
        "typreceive",
        "array_recv",
        "typoutput",
        "array_out",
        "typsend",
        "array_send");
  }

  private static void putAll(Map<String, Object> row, Object value, String... columnNames) {
    for (String columnName : columnNames) {
      row.put(columnName, value);
    }
  }
}
