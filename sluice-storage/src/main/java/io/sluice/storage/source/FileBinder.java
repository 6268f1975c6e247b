package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.store.StoredObject;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a table's columns in its files: by name and partition directory below {@code location}, or
 * by {@code identities} if the table has those.
 */
public record FileBinder(TableLayout layout, String location, List<FieldIdentity> identities) {

  ColumnBinding[] bindColumns(StoredObject object, ParquetFooter footer, FileOverlay overlay) {
    Map<String, ParquetField> fieldsByName = new HashMap<>();
    Map<Integer, ParquetField> fieldsById = new HashMap<>();
    for (ParquetField.Member member : footer.schema().members()) {
      fieldsByName.putIfAbsent(member.name(), member.field());
      if (member.fieldId() >= 0) {
        fieldsById.put(member.fieldId(), member.field());
      }
    }
    if (!identities.isEmpty() && fieldsById.isEmpty()) {
      fieldsById = applyNameMapping(object, fieldsByName);
    }
    Map<String, Optional<String>> partitions =
        identities.isEmpty() ? HivePartitions.parsePath(location, object.location()) : Map.of();
    ColumnBinding[] bindings = new ColumnBinding[layout.columns().size()];
    for (int index = 0; index < bindings.length; index++) {
      Column column = layout.columns().get(index);
      ParquetField field =
          identities.isEmpty()
              ? fieldsByName.get(column.name())
              : fieldsById.get(identities.get(index).fieldId());
      if (field != null) {
        checkType(object, field.getDataType(), column);
        bindings[index] = new ColumnBinding.Stored(field, column.type());
      } else {
        Value value =
            identities.isEmpty()
                ? parsePartitionValue(partitions, column)
                : overlay
                    .partitionValues()
                    .getOrDefault(index, identities.get(index).defaultValue());
        bindings[index] = new ColumnBinding.Constant(value, column.type());
      }
    }
    return bindings;
  }

  void encode(ByteBuf output) {
    WireFormat.writeText(output, location);
    WireFormat.writeList(output, identities, identity -> identity.encode(output));
  }

  static FileBinder decode(TableLayout layout, ByteBuf input) {
    return new FileBinder(
        layout,
        WireFormat.readText(input),
        WireFormat.readList(input, () -> FieldIdentity.decode(input)));
  }

  private Map<Integer, ParquetField> applyNameMapping(
      StoredObject object, Map<String, ParquetField> fieldsByName) {
    Map<Integer, ParquetField> fieldsById = new HashMap<>();
    for (FieldIdentity identity : identities) {
      identity.mappedNames().stream()
          .filter(fieldsByName::containsKey)
          .forEach(name -> fieldsById.put(identity.fieldId(), fieldsByName.get(name)));
    }
    if (fieldsById.isEmpty()) {
      throw QueryException.createUnsupported(
          "Iceberg file \"%s\" without field ids or a name mapping".formatted(object.location()));
    }
    return fieldsById;
  }

  private static Value parsePartitionValue(
      Map<String, Optional<String>> partitions, Column column) {
    return partitions
        .getOrDefault(column.name(), Optional.empty())
        .map(text -> TextParser.parseValue(column.type(), text, ZoneOffset.UTC))
        .orElse(Values.NULL);
  }

  private static void checkType(StoredObject object, DataType fileType, Column column) {
    DataType commonType = TypeWidening.findCommonType(fileType, column.type());
    if (commonType == null || !TypeWidening.hasSameRepresentation(commonType, column.type())) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" of type %s has the incompatible type %s in file \"%s\""
              .formatted(column.name(), column.type(), fileType, object.location()));
    }
  }
}
