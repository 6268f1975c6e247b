package io.sluice.storage.catalog;

import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.source.FileSchema;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Measures the distinct schemas of a table's files, which share their equal columns. */
final class SchemaSet {
  private static final int BYTES_PER_SCHEMA = 384;
  private static final int BYTES_PER_REFERENCE = 8;

  /** A column's entries in the interner and in this set. */
  private static final int BYTES_PER_COLUMN = 64;

  private final Set<FileSchema> schemas = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<ParquetField.Member> members =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private long byteCount;

  void addSchema(FileSchema schema) {
    if (schemas.add(schema)) {
      byteCount += BYTES_PER_SCHEMA + (long) BYTES_PER_REFERENCE * schema.root().members().size();
      for (ParquetField.Member member : schema.root().members()) {
        if (members.add(member)) {
          byteCount += BYTES_PER_COLUMN + member.estimateRetainedBytes();
        }
      }
    }
  }

  /** Removes the schemas that are not among {@code retained}, which compares by identity. */
  void retainSchemas(Set<FileSchema> retained) {
    if (!retained.containsAll(schemas)) {
      schemas.clear();
      members.clear();
      byteCount = 0;
      retained.forEach(this::addSchema);
    }
  }

  long getByteCount() {
    return byteCount;
  }
}
