package io.sluice.ingest.table;

import io.sluice.ingest.table.ColumnListParser.ColumnDeclaration;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.iceberg.IcebergSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Creates tables, and changes their columns and settings beside running writers. Calls block. */
public record TableEditor(DataLocations locations, String tenantColumn) {
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_COLUMN_COUNT = 1600;

  /** Creates an empty table with {@code columnList}, which is {@code NAME TYPE [NOT NULL], ...}. */
  public void createTable(String name, String columnList, TableSettings settings) {
    checkName(name);
    List<ColumnDeclaration> columns = ColumnListParser.parseColumns(columnList);
    Schema schema = new Schema(declareFields(columns, 0));
    Map<String, String> properties = createProperties(schema, settings);
    properties.put(IcebergSchema.JSON_FIELDS_PROPERTY, listJsonFields(columns, 0, Map.of()));
    if (!locations
        .getDefaultWarehouse()
        .createTable(name, schema, createOrder(schema, properties), properties)) {
      throw new QueryException(
          SqlState.DUPLICATE_TABLE, "table \"%s\" already exists".formatted(name));
    }
  }

  /**
   * Adds columns, which are NULL in the existing rows. One that exists with its type is skipped.
   */
  public void addColumns(String name, String columnList) {
    List<ColumnDeclaration> declared = ColumnListParser.parseColumns(columnList);
    changeMetadata(
        name,
        base -> {
          TableDefinition table = TableDefinition.describeTable(name, base, tenantColumn);
          List<ColumnDeclaration> added =
              declared.stream().filter(column -> isNewColumn(column, table)).toList();
          if (added.isEmpty()) {
            return base;
          }
          List<Types.NestedField> fields = new ArrayList<>(base.schema().columns());
          fields.addAll(declareFields(added, base.lastColumnId()));
          checkColumnCount(fields.size());
          return TableMetadata.buildFrom(
                  base.updateSchema(new Schema(fields, base.schema().identifierFieldIds())))
              .setProperties(
                  Map.of(
                      IcebergSchema.JSON_FIELDS_PROPERTY,
                      listJsonFields(added, base.lastColumnId(), base.properties())))
              .build();
        });
  }

  public void changeSettings(String name, TableSettings settings) {
    changeMetadata(
        name,
        base -> {
          Map<String, String> changed =
              new HashMap<>(settings.createProperties(base.schema(), base.properties()));
          changed.entrySet().removeAll(base.properties().entrySet());
          return changed.isEmpty()
              ? base
              : TableMetadata.buildFrom(base).setProperties(changed).build();
        });
  }

  /** Returns the columns and settings of a table, and its size, as lines for a user. */
  public List<String> describeTable(String name) {
    checkName(name);
    TableMetadata metadata = locations.openLog(name).loadHead().metadata();
    TableDefinition table = TableDefinition.describeTable(name, metadata, tenantColumn);
    Map<String, String> summary =
        metadata.currentSnapshot() == null ? Map.of() : metadata.currentSnapshot().summary();
    List<String> lines = new ArrayList<>();
    for (TableColumn column : table.columns()) {
      lines.add(
          "column: %s %s%s"
              .formatted(
                  column.getName(), column.type(), column.field().isRequired() ? " not null" : ""));
    }
    lines.add(
        "time-column: "
            + (table.timeIndex() < 0 ? "none" : table.columns().get(table.timeIndex()).getName()));
    lines.add("idempotency-window: " + TableFormat.getKeyWindow(metadata).toSeconds() + "s");
    lines.add("retention-days: " + TableFormat.getRetentionDays(metadata));
    lines.add("deletion-delay: " + TableFormat.getDeletionDelay(metadata).toSeconds() + "s");
    lines.add("rows: " + summary.getOrDefault("total-records", "0"));
    lines.add("files: " + summary.getOrDefault("total-data-files", "0"));
    lines.add("location: " + metadata.location());
    return lines;
  }

  /** Repeats {@code change} until it finds nothing to change, so a lost reply does no harm. */
  private void changeMetadata(String name, UnaryOperator<TableMetadata> change) {
    checkName(name);
    TableLog log = locations.openLog(name);
    long deadlineNanos = System.nanoTime() + CHANGE_TIMEOUT.toNanos();
    while (true) {
      TableLog.Head head = log.loadHead();
      TableFormat.checkWritable(name, head.metadata());
      TableMetadata updated = change.apply(head.metadata());
      if (updated == head.metadata()) {
        return;
      }
      try {
        head.committer().accept(updated);
        return;
      } catch (CommitFailedException conflict) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw conflict;
        }
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_RETRY_DELAY.toNanos()));
      }
    }
  }

  private static boolean isNewColumn(ColumnDeclaration column, TableDefinition table) {
    int index = table.findColumn(column.name());
    if (column.isRequired()) {
      throw new QueryException(
          SqlState.NOT_NULL_VIOLATION,
          "the added column \"%s\" cannot be NOT NULL".formatted(column.name()));
    } else if (index < 0) {
      return true;
    }
    TableColumn existing = table.columns().get(index);
    if (!TableColumn.convertType(existing.type(), 0)
            .equals(TableColumn.convertType(column.type(), 0))
        || TableColumn.isJson(existing.type()) != TableColumn.isJson(column.type())) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" already exists with type %s".formatted(column.name(), existing.type()));
    }
    return false;
  }

  /** Numbers the columns, and then their elements, as a catalog does for a new table. */
  private List<Types.NestedField> declareFields(List<ColumnDeclaration> columns, int lastId) {
    checkColumnCount(columns.size());
    List<Types.NestedField> fields = new ArrayList<>();
    int elementId = lastId + columns.size() + 1;
    for (ColumnDeclaration column : columns) {
      Type type = TableColumn.convertType(column.type(), elementId);
      elementId += type.isListType() ? 1 : 0;
      if (column.name().equalsIgnoreCase(tenantColumn) && !isTenantType(column)) {
        throw new QueryException(
            SqlState.DATATYPE_MISMATCH,
            "the tenant column \"%s\" has type %s; expected an integer, text or uuid"
                .formatted(column.name(), column.type()));
      }
      int fieldId = lastId + fields.size() + 1;
      fields.add(
          column.isRequired()
              ? Types.NestedField.required(fieldId, column.name(), type)
              : Types.NestedField.optional(fieldId, column.name(), type));
    }
    return fields;
  }

  private static boolean isTenantType(ColumnDeclaration column) {
    return switch (column.type().kind()) {
      case SMALLINT, INTEGER, BIGINT, TEXT, UUID -> true;
      default -> false;
    };
  }

  private static String listJsonFields(
      List<ColumnDeclaration> columns, int lastId, Map<String, String> properties) {
    TreeSet<Integer> ids = new TreeSet<>(IcebergSchema.listJsonFieldIds(properties));
    for (int index = 0; index < columns.size(); index++) {
      if (TableColumn.isJson(columns.get(index).type())) {
        ids.add(lastId + index + 1);
      }
    }
    return ids.stream().map(Objects::toString).collect(Collectors.joining(","));
  }

  /** The time column is by default the first timestamp, or else the first date. */
  private static Map<String, String> createProperties(Schema schema, TableSettings settings) {
    Map<String, String> properties = TableFormat.createProperties();
    schema.columns().stream()
        .filter(TableSettings::isTime)
        .min(Comparator.comparing(field -> field.type().typeId() == Type.TypeID.DATE))
        .ifPresent(field ->
            properties.put(TableFormat.TIME_FIELD_PROPERTY, Integer.toString(field.fieldId())));
    properties.putAll(settings.createProperties(schema, properties));
    return properties;
  }

  private SortOrder createOrder(Schema schema, Map<String, String> properties) {
    SortOrder.Builder order = SortOrder.builderFor(schema);
    List<String> names = schema.columns().stream().map(Types.NestedField::name).toList();
    int tenantIndex = TableDefinition.findName(names, tenantColumn);
    if (tenantIndex >= 0) {
      order.asc(names.get(tenantIndex));
    }
    if (properties.get(TableFormat.TIME_FIELD_PROPERTY) instanceof String fieldId) {
      order.asc(schema.findColumnName(Integer.parseInt(fieldId)));
    }
    return order.build();
  }

  private static void checkColumnCount(int columnCount) {
    if (columnCount > MAX_COLUMN_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "column_count=%d exceeds the limit of %d".formatted(columnCount, MAX_COLUMN_COUNT));
    }
  }

  private static void checkName(String name) {
    if (!DataLocations.TABLE_NAME.matcher(name).matches()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "table name \"%s\" must be up to 63 letters, digits, underscores and hyphens, and start with a letter or digit"
              .formatted(name));
    }
  }
}
