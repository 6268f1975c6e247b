package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.HivePartitions;
import io.sluice.storage.source.TypeWidening;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives a table's columns from its files: their union by name, then the partition keys. Names
 * that differ only in case are one column, unless a file has both.
 *
 * <p>A column's types are widened in descending order of their row counts. A type that does not fit
 * is left out, so that a few files cannot make the column unreadable in all others.
 */
final class SchemaMerger {
  private final String tableLocation;
  private final IdentityHashMap<FileSchema, Long> rowCounts = new IdentityHashMap<>();
  private final List<FileSchema> schemas = new ArrayList<>();
  private final Map<String, Partition> partitions = new LinkedHashMap<>();
  private final List<String> uncertainKeys = new ArrayList<>();
  private String previousLocation = "";

  /** The last file that has added a schema or a partition key, and so fixed the columns' order. */
  private String definingLocation = "";

  private record Partition(String name, Set<String> values) {}

  /** The {@code exactTypes} are those of {@link FileSchema#buildExactType}. */
  private record TypeUsage(long rowCount, Set<NestedType> exactTypes) {
    TypeUsage addUsage(TypeUsage other) {
      Set<NestedType> united = new HashSet<>(exactTypes);
      united.addAll(other.exactTypes);
      return new TypeUsage(rowCount + other.rowCount, united);
    }
  }

  private record StoredColumn(String name, Map<StoredType, TypeUsage> usages) {}

  /** A type as a file declares it, and without the types of the parts that have only NULLs. */
  private record StoredType(NestedType declared, NestedType ofValues) {}

  SchemaMerger(String tableLocation) {
    this.tableLocation = tableLocation;
  }

  /**
   * Returns the partition keys whose types in {@link #buildColumns} would change if a read found
   * only NULLs in the files that store them.
   */
  List<String> getUncertainKeys() {
    return List.copyOf(uncertainKeys);
  }

  void addSchema(FileSchema schema, long rowCount) {
    if (rowCounts.putIfAbsent(schema, 0L) == null) {
      schemas.add(schema);
    }
    rowCounts.merge(schema, rowCount, Long::sum);
  }

  /**
   * Adds {@code file} out of the order of locations. Returns false if the columns may then differ
   * from those that the right order gives; the merger is then of no further use.
   */
  boolean tryInsertFile(TableFile file) {
    addFile(file);
    return file.object().location().compareTo(definingLocation) > 0;
  }

  /** Adds the next file in the order of locations. */
  void addFile(TableFile file) {
    int definitionCount = schemas.size() + partitions.size();
    if (file instanceof TableFile.Parsed(CatalogFile summary, FileSchema schema)) {
      addSchema(schema, summary.rowCount());
    }
    String location = file.object().location();
    if (!location.regionMatches(0, previousLocation, 0, location.lastIndexOf('/') + 1)) {
      HivePartitions.parsePath(tableLocation, location)
          .forEach((key, value) ->
              value.ifPresent(
                  partitions
                          .computeIfAbsent(
                              FileSchema.foldName(key), _ -> new Partition(key, new HashSet<>()))
                          .values()
                      ::add));
    }
    previousLocation = location;
    if (schemas.size() + partitions.size() > definitionCount) {
      definingLocation = location;
    }
  }

  List<Column> buildColumns(String tenantColumn) {
    uncertainKeys.clear();
    if (schemas.isEmpty()) {
      return List.of();
    }
    Set<String> ambiguousNames = new HashSet<>();
    schemas.forEach(schema ->
        ambiguousNames.addAll(
            FileSchema.findAmbiguousNames(
                schema.root().members().stream().map(ParquetField.Member::name).toList())));
    Map<String, StoredColumn> storedColumns = new LinkedHashMap<>();
    Set<String> keysWithValues = new HashSet<>();
    for (FileSchema schema : schemas) {
      List<ParquetField.Member> members = schema.root().members();
      for (int index = 0; index < members.size(); index++) {
        String name = members.get(index).name();
        long rowCount = schema.nullMembers().get(index) ? 0 : requireNonNull(rowCounts.get(schema));
        ParquetField field = members.get(index).field();
        StoredType type = new StoredType(field.buildNestedType(), schema.buildValueType(field));
        if (type.declared().type().isFloatingPoint() && name.equalsIgnoreCase(tenantColumn)) {
          // pandas stores integers with NULLs as doubles. Compared as such, large ids would be
          // equal.
          NestedType bigint = NestedType.createScalar(DataType.BIGINT);
          type = new StoredType(bigint, bigint);
        }
        String key = NestedTypeMerger.getKey(name, ambiguousNames);
        if (rowCount > 0 && !schema.uncertainMembers().get(index)) {
          keysWithValues.add(key);
        }
        storedColumns
            .computeIfAbsent(key, _ -> new StoredColumn(name, new LinkedHashMap<>()))
            .usages()
            .merge(
                type,
                new TypeUsage(
                    rowCount,
                    schema.exactLeaves().isEmpty()
                        ? Set.of()
                        : Set.of(schema.buildExactType(field))),
                TypeUsage::addUsage);
      }
    }
    Map<String, Column> columns = new LinkedHashMap<>();
    storedColumns.forEach((key, column) ->
        columns.put(key, Column.createNested(column.name(), chooseType(column.usages()))));
    for (Partition partition : partitions.values()) {
      String key = NestedTypeMerger.getKey(partition.name(), ambiguousNames);
      boolean isTenant = partition.name().equalsIgnoreCase(tenantColumn);
      Column stored = columns.get(key);
      if (stored == null) {
        columns.put(
            key,
            new Column(partition.name(), HivePartitions.inferType(partition.values(), isTenant)));
        continue;
      }
      if (!keysWithValues.contains(key)
          && findTypeBesideNulls(stored, partition, isTenant) instanceof DataType type) {
        if (requireNonNull(storedColumns.get(key)).usages().values().stream()
            .allMatch(usage -> usage.rowCount() == 0)) {
          columns.put(key, new Column(stored.name(), type));
          continue;
        }
        uncertainKeys.add(stored.name());
      }
      if (!isTenant
          && !HivePartitions.holdsValues(stored.type(), partition.values())
          && HivePartitions.findStorableType(partition.values()) instanceof DataType storableType
          && TypeWidening.findCommonType(stored.type(), storableType) instanceof DataType widened) {
        columns.put(key, new Column(stored.name(), widened));
      }
    }
    return List.copyOf(columns.values());
  }

  /**
   * Returns the type of {@code partition} if {@code stored} has only NULLs, or null if that is the
   * declared type. A declared type that preserves their text, such as boolean, precedes text.
   */
  private static @Nullable DataType findTypeBesideNulls(
      Column stored, Partition partition, boolean isTenant) {
    DataType type = HivePartitions.inferType(partition.values(), isTenant);
    boolean keepsType =
        partition.values().isEmpty()
            || type.equals(stored.type())
            || (type.equals(DataType.TEXT)
                && HivePartitions.preservesText(stored.type(), partition.values()));
    return keepsType ? null : type;
  }

  private static NestedType chooseType(Map<StoredType, TypeUsage> usages) {
    NestedType chosen = NestedType.createScalar(DataType.UNKNOWN);
    TypeUsage chosenUsage = new TypeUsage(0, Set.of());
    for (var entry :
        usages.entrySet().stream()
            .sorted(Comparator.comparingLong(each -> -each.getValue().rowCount()))
            .toList()) {
      NestedType widened = NestedTypeMerger.mergeTypes(chosen, entry.getKey().ofValues());
      TypeUsage usage = chosenUsage.addUsage(entry.getValue());
      boolean isNeeded = entry.getValue().rowCount() > 0 || usage.rowCount() == 0;
      for (NestedType exactType : usage.exactTypes()) {
        widened =
            widened == null ? null : NestedTypeMerger.excludeRounding(widened, exactType, chosen);
      }
      if (isNeeded && widened != null) {
        chosen = widened;
        chosenUsage = usage;
      }
    }
    for (StoredType type : usages.keySet()) {
      chosen = NestedTypeMerger.fillNullTypes(chosen, type.declared());
    }
    return NestedTypeMerger.resolveNullTypes(chosen);
  }
}
