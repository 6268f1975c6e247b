package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.source.HivePartitions;
import io.sluice.storage.source.TypeWidening;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Derives a table's columns from its files: their union by name, then the partition keys. */
final class SchemaMerger {
  private SchemaMerger() {}

  /** Fails with 42804 if a column has types in two files that no one type can hold. */
  static List<Column> mergeSchemas(String tableLocation, List<CatalogFile> files) {
    Map<String, DataType> types = new LinkedHashMap<>();
    Map<String, NestedType> nestedTypes = new HashMap<>();
    Map<String, Set<String>> partitionValues = new LinkedHashMap<>();
    Set<List<Column>> mergedSchemas = Collections.newSetFromMap(new IdentityHashMap<>());
    String previousLocation = "";
    for (CatalogFile file : files) {
      if (mergedSchemas.add(file.columns())) {
        for (Column column : file.columns()) {
          types.merge(column.name(), column.type(), (known, _) -> widenType(known, column, file));
          if (column.nestedType() != null) {
            nestedTypes.merge(column.name(), column.nestedType(), SchemaMerger::mergeNestedTypes);
          }
        }
      }
      String location = file.object().location();
      if (!location.regionMatches(0, previousLocation, 0, location.lastIndexOf('/') + 1)) {
        HivePartitions.parsePath(tableLocation, location)
            .forEach((key, value) ->
                value.ifPresent(partitionValues.computeIfAbsent(key, _ -> new HashSet<>())::add));
      }
      previousLocation = location;
    }
    partitionValues.forEach(
        (key, values) -> types.computeIfAbsent(key, _ -> HivePartitions.inferType(values)));
    return types.entrySet().stream()
        .map(entry -> new Column(entry.getKey(), entry.getValue(), nestedTypes.get(entry.getKey())))
        .toList();
  }

  private static DataType widenType(DataType knownType, Column column, CatalogFile file) {
    DataType commonType = TypeWidening.findCommonType(knownType, column.type());
    if (commonType == null) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" has type %s in file \"%s\" and the incompatible type %s in earlier files"
              .formatted(column.name(), column.type(), file.object().location(), knownType));
    }
    return commonType;
  }

  /** Unites the fields of structs. A part whose types have no common one is read as text. */
  private static NestedType mergeNestedTypes(NestedType left, NestedType right) {
    Map<String, NestedType> fields = new HashMap<>(left.fields());
    right
        .fields()
        .forEach((name, type) -> fields.merge(name, type, SchemaMerger::mergeNestedTypes));
    return new NestedType(
        Objects.requireNonNullElse(
            TypeWidening.findCommonType(left.type(), right.type()), DataType.TEXT),
        fields,
        left.element() == null || right.element() == null
            ? null
            : mergeNestedTypes(left.element(), right.element()));
  }
}
