package io.sluice.storage.source;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import java.util.HashSet;
import java.util.Set;

/**
 * A column of a table, and the keys by which files have values of it. It is NULL in every file that
 * has none of them, whatever the table's other columns are.
 *
 * @param id see {@link TableDefinition#computeColumnId}
 * @param fieldKeys hashes of names and of field ids
 */
public record ColumnIdentity(long id, Set<Long> fieldKeys) {
  /** The key that all files have, and that a column with a default value has. */
  static final long UNIVERSAL_KEY = 0;

  static Set<Long> listColumnKeys(FileBinder binder, int columnIndex) {
    if (binder.identities().isEmpty()) {
      return Set.of(hashName(binder.layout().getColumn(columnIndex).name()));
    }
    FieldIdentity identity = binder.identities().get(columnIndex);
    Set<Long> keys = new HashSet<>();
    keys.add(identity.defaultValue().isNull() ? hashFieldId(identity.fieldId()) : UNIVERSAL_KEY);
    identity.mappedNames().forEach(name -> keys.add(hashName(name)));
    return Set.copyOf(keys);
  }

  /** Returns the keys of a file's fields and partition values. */
  static Set<Long> listFileKeys(FileBinder binder, RowGroupRange range, ParquetFooter footer) {
    Set<Long> keys = new HashSet<>(Set.of(UNIVERSAL_KEY));
    for (ParquetField.Member member : footer.schema().members()) {
      keys.add(hashName(member.name()));
      keys.add(hashFieldId(member.fieldId()));
    }
    range.overlay().partitionValues().keySet().forEach(fieldId -> keys.add(hashFieldId(fieldId)));
    if (binder.identities().isEmpty()) {
      HivePartitions.parsePath(binder.location(), range.object().location())
          .keySet()
          .forEach(name -> keys.add(hashName(name)));
    }
    return Set.copyOf(keys);
  }

  private static long hashName(String name) {
    return VectorHasher.hashValue(Value.fromText(FileSchema.foldName(name)));
  }

  private static long hashFieldId(int fieldId) {
    return VectorHasher.hashWords(1, fieldId);
  }
}
