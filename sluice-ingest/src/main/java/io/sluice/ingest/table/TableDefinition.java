package io.sluice.ingest.table;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.iceberg.IcebergSchema;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * The columns of a writable table at one time. Rows that were parsed by a definition are stored by
 * it, which Iceberg permits after any change of the schema.
 *
 * @param tenantIndex the index of the tenant column, or -1
 * @param timeIndex the index of the time column, or -1
 */
public record TableDefinition(
    String name, String uuid, List<TableColumn> columns, int tenantIndex, int timeIndex) {
  /** Describes the table's current schema, or throws if this release cannot write it. */
  public static TableDefinition describeTable(
      String name, TableMetadata metadata, String tenantColumn) {
    TableFormat.checkWritable(name, metadata);
    IcebergSchema schema = IcebergSchema.convertSchema(metadata);
    List<TableColumn> columns = new ArrayList<>();
    for (int index = 0; index < schema.fields().size(); index++) {
      Types.NestedField field = schema.fields().get(index);
      Column column = schema.columns().get(index);
      Type type = field.type();
      int elementId = type.isListType() ? type.asListType().elementId() : 0;
      if (!TableColumn.convertType(column.type(), elementId).equals(type)) {
        throw QueryException.createUnsupported(
            "writing column \"%s\" of Iceberg type %s".formatted(field.name(), type));
      }
      columns.add(
          new TableColumn(
              field, TableColumn.isJson(column.type()) ? DataType.JSONB : column.type()));
    }
    int timeFieldId = metadata.propertyAsInt(TableFormat.TIME_FIELD_PROPERTY, -1);
    return new TableDefinition(
        name,
        metadata.uuid(),
        List.copyOf(columns),
        TableLayout.findTenantColumn(schema.columns(), tenantColumn),
        schema.fields().stream().map(Types.NestedField::fieldId).toList().indexOf(timeFieldId));
  }

  /** Returns the index of the column with {@code columnName}, else in another case, else -1. */
  public int findColumn(String columnName) {
    return findName(columns.stream().map(TableColumn::getName).toList(), columnName);
  }

  static int findName(List<String> names, String name) {
    int[] matches =
        IntStream.range(0, names.size())
            .filter(index -> names.get(index).equalsIgnoreCase(name))
            .toArray();
    return matches.length == 1 ? matches[0] : names.indexOf(name);
  }
}
