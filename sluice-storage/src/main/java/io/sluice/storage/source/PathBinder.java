package io.sluice.storage.source;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.DataType;
import io.sluice.storage.parquet.FieldProjection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the cheapest way to read a derived column from one file. */
final class PathBinder {
  private PathBinder() {}

  static ColumnBinding bindPath(ColumnBinding base, Column column) {
    ColumnPath path = Objects.requireNonNull(column.path());
    if (path.keys().isEmpty()) {
      return base;
    }
    if (!(base instanceof ColumnBinding.Stored(FieldProjection field))) {
      return new ColumnBinding.JsonPart(base, path, column.type());
    }
    ColumnBinding direct = path.isTyped() ? bindLeaf(field, path.keys(), column.type()) : null;
    return direct != null
        ? direct
        : new ColumnBinding.JsonPart(
            new ColumnBinding.Stored(pruneStructs(field, path.keys())), path, column.type());
  }

  /** Returns a binding that builds no JSON, or null if the path has none. */
  private static @Nullable ColumnBinding bindLeaf(
      FieldProjection field, List<String> keys, DataType type) {
    if (keys.isEmpty()) {
      return field instanceof FieldProjection.Scalar && field.type().equals(type)
          ? new ColumnBinding.Stored(field)
          : null;
    }
    return switch (field) {
      case FieldProjection.Struct struct
          when struct.members().get(keys.getFirst()) instanceof FieldProjection member ->
          bindLeaf(member, keys.subList(1, keys.size()), type);
      case FieldProjection.Repeated map
          when keys.size() == 1
              && isStoredAs(map.key(), DataType.TEXT)
              && isStoredAs(map.element(), type) ->
          new ColumnBinding.MapEntry(map, keys.getFirst());
      default -> null;
    };
  }

  private static boolean isStoredAs(@Nullable FieldProjection field, DataType type) {
    return field instanceof FieldProjection.Scalar scalar
        && scalar.converter() == null
        && scalar.type().equals(type);
  }

  private static FieldProjection pruneStructs(FieldProjection field, List<String> keys) {
    if (keys.isEmpty()
        || !(field instanceof FieldProjection.Struct struct
            && struct.names().contains(keys.getFirst()))) {
      return field;
    }
    SequencedMap<String, FieldProjection> members = new LinkedHashMap<>();
    if (struct.members().get(keys.getFirst()) instanceof FieldProjection member) {
      members.put(keys.getFirst(), pruneStructs(member, keys.subList(1, keys.size())));
    }
    return new FieldProjection.Struct(struct.field(), Set.of(keys.getFirst()), members);
  }
}
