package io.sluice.storage.source;

import io.sluice.storage.parquet.ParquetField;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the columns of a table, or the members of a struct, among those of one file. */
final class MemberIndex {
  private final Map<Integer, Integer> indexesById = new HashMap<>();
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final Map<String, Integer> indexesByFoldedName = new HashMap<>();

  /** Case is ignored, except among {@code tableNames} that differ only in case. */
  MemberIndex(ParquetField.Struct struct, Collection<String> tableNames) {
    for (int index = 0; index < struct.members().size(); index++) {
      ParquetField.Member member = struct.members().get(index);
      indexesByName.putIfAbsent(member.name(), index);
      indexesByFoldedName.putIfAbsent(FileSchema.foldName(member.name()), index);
      if (member.fieldId() >= 0) {
        indexesById.put(member.fieldId(), index);
      }
    }
    indexesByFoldedName.keySet().removeAll(FileSchema.findAmbiguousNames(tableNames));
  }

  boolean hasFieldIds() {
    return !indexesById.isEmpty();
  }

  /** Returns the index of the member with {@code identity}, or else with {@code name}, or -1. */
  int findMember(String name, @Nullable FieldIdentity identity) {
    if (identity == null) {
      return indexesByName.getOrDefault(
          name, indexesByFoldedName.getOrDefault(FileSchema.foldName(name), -1));
    } else if (hasFieldIds()) {
      return indexesById.getOrDefault(identity.fieldId(), -1);
    }
    return identity.mappedNames().stream()
        .mapToInt(mapped -> indexesByName.getOrDefault(mapped, -1))
        .max()
        .orElse(-1);
  }
}
