package io.sluice.storage.iceberg;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.source.FieldIdentity;
import io.sluice.storage.source.FileDefect;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The current columns of an Iceberg table, and how they are found in its files. */
public record IcebergSchema(
    List<Types.NestedField> fields, List<Column> columns, List<FieldIdentity> identities) {
  /** The ids, with commas, of the string columns that Sluice has created for JSON. */
  public static final String JSON_FIELDS_PROPERTY = "sluice.json-field-ids";

  public static List<Integer> listJsonFieldIds(Map<String, String> properties) {
    return Arrays.stream(properties.getOrDefault(JSON_FIELDS_PROPERTY, "").split(","))
        .filter(id -> id.matches("[0-9]{1,9}"))
        .map(Integer::valueOf)
        .toList();
  }

  public static IcebergSchema convertSchema(TableMetadata metadata) {
    List<Integer> jsonFieldIds = listJsonFieldIds(metadata.properties());
    List<Types.NestedField> fields = metadata.schema().columns();
    String mappingJson = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    NameMapping mapping =
        mappingJson == null ? NameMapping.empty() : NameMappingParser.fromJson(mappingJson);
    return new IcebergSchema(
        fields,
        fields.stream()
            .map(field ->
                Column.createNested(
                    field.name(),
                    jsonFieldIds.contains(field.fieldId())
                            && field.type().equals(Types.StringType.get())
                        ? NestedType.createScalar(DataType.JSON)
                        : IcebergTypes.convertNestedType(field.type())))
            .toList(),
        identifyFields(fields, mapping));
  }

  /** Returns the index of the top-level column with {@code fieldId}, or -1. */
  int findColumn(int fieldId) {
    for (int index = 0; index < fields.size(); index++) {
      if (fields.get(index).fieldId() == fieldId) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the indexes of the columns by whose ranges of values some files are partitioned. */
  List<Integer> listRangePartitionColumns(TableMetadata metadata) {
    return metadata.specs().stream()
        .flatMap(spec -> spec.fields().stream())
        .filter(field -> field.transform().preservesOrder() && !field.transform().isIdentity())
        .map(field -> findColumn(field.sourceId()))
        .filter(index -> index >= 0)
        .toList();
  }

  /** Returns the identity partition values of {@code file}, by field id. */
  Map<Integer, Value> getPartitionValues(ContentFile<?> file, PartitionSpec spec) {
    Map<Integer, Value> values = new HashMap<>();
    for (int position = 0; position < spec.fields().size(); position++) {
      PartitionField field = spec.fields().get(position);
      int index = field.transform().isIdentity() ? findColumn(field.sourceId()) : -1;
      if (index >= 0) {
        values.put(
            field.sourceId(),
            IcebergTypes.convertValue(
                fields.get(index).type(), file.partition().get(position, Object.class)));
      }
    }
    return Map.copyOf(values);
  }

  /**
   * Returns the bounds of those {@code columnIndexes} that have both in {@code file}, and no NULL.
   */
  Map<Integer, FileDefect.ValueRange> getRanges(
      ContentFile<?> file, Collection<Integer> columnIndexes) {
    if (file.lowerBounds() == null
        || file.upperBounds() == null
        || file.nullValueCounts() == null) {
      return Map.of();
    }
    Map<Integer, FileDefect.ValueRange> ranges = new HashMap<>();
    for (int index : columnIndexes) {
      Types.NestedField field = fields.get(index);
      ByteBuffer min = file.lowerBounds().get(field.fieldId());
      ByteBuffer max = file.upperBounds().get(field.fieldId());
      if (min != null
          && max != null
          && IcebergTypes.hasSqlOrder(field.type())
          && !columns.get(index).type().equals(DataType.JSON)
          // A date that was promoted to a timestamp keeps its bounds in days.
          && (field.type().typeId() != Type.TypeID.TIMESTAMP || min.remaining() == Long.BYTES)
          && file.nullValueCounts().getOrDefault(field.fieldId(), -1L) == 0) {
        ranges.put(
            index, new FileDefect.ValueRange(convertBound(field, min), convertBound(field, max)));
      }
    }
    return Map.copyOf(ranges);
  }

  private static List<FieldIdentity> identifyFields(
      List<Types.NestedField> fields, NameMapping mapping) {
    return fields.stream()
        .map(field -> {
          MappedField mapped = mapping.find(field.fieldId());
          return new FieldIdentity(
              field.fieldId(),
              mapped == null ? List.of() : mapped.names().stream().sorted().toList(),
              IcebergTypes.convertValue(field.type(), field.initialDefault()),
              identifyChildren(field.type(), mapping));
        })
        .toList();
  }

  private static List<FieldIdentity> identifyChildren(Type type, NameMapping mapping) {
    List<FieldIdentity> children =
        type.isNestedType() ? identifyFields(type.asNestedType().fields(), mapping) : List.of();
    // An entry has no field id of its own.
    return IcebergTypes.isEntryList(type)
        ? List.of(new FieldIdentity(-1, List.of(), Values.NULL, children))
        : children;
  }

  private static Value convertBound(Types.NestedField field, ByteBuffer bound) {
    return IcebergTypes.convertValue(field.type(), Conversions.fromByteBuffer(field.type(), bound));
  }
}
