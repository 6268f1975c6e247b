package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.Values;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Maps a field of a file to the type that it has in the table. */
final class FieldProjector {
  private FieldProjector() {}

  /** Returns null if some part of {@code field} cannot be read as that part of {@code target}. */
  static @Nullable FieldProjection projectField(
      ParquetField field, NestedType target, @Nullable FieldIdentity identity) {
    return switch (field) {
      case ParquetField.Primitive leaf ->
          target.containsObjects() && !leaf.isNullType()
              ? null
              : projectScalar(leaf, target.type());
      case ParquetField.Struct struct ->
          target.fields().isEmpty() ? null : projectStruct(struct, target, identity);
      case ParquetField.Repeated repeated -> projectRepeated(repeated, target, identity);
    };
  }

  /** A member whose types conflict is text in the table, and keeps the JSON of its own type. */
  private static @Nullable FieldProjection projectMember(
      ParquetField field, NestedType target, @Nullable FieldIdentity identity) {
    FieldProjection projection = projectField(field, target, identity);
    return projection == null && target.type().equals(DataType.TEXT)
        ? projectField(field, field.buildNestedType(), null)
        : projection;
  }

  private static FieldProjection.@Nullable Scalar projectScalar(
      ParquetField.Primitive leaf, DataType type) {
    DataType fileType = leaf.getDataType();
    if (leaf.isNullType()) {
      return new FieldProjection.Scalar(type, leaf, _ -> Values.NULL);
    } else if (!TypeWidening.isConvertible(fileType, type)) {
      return null;
    }
    return new FieldProjection.Scalar(
        type,
        leaf,
        TypeWidening.hasSameRepresentation(fileType, type)
            ? null
            : value -> TypeWidening.convertValue(value, fileType, type));
  }

  private static @Nullable FieldProjection projectStruct(
      ParquetField.Struct struct, NestedType target, @Nullable FieldIdentity identity) {
    MemberIndex memberIndex = new MemberIndex(struct, target.fields().keySet());
    SequencedMap<String, FieldProjection> members = new LinkedHashMap<>();
    for (Map.Entry<String, NestedType> entry : target.fields().entrySet()) {
      FieldIdentity child = identity == null ? null : identity.children().get(members.size());
      int index = memberIndex.findMember(entry.getKey(), child);
      FieldProjection member =
          index < 0
              ? new FieldProjection.Constant(
                  entry.getValue().type(), child == null ? Values.NULL : child.defaultValue())
              : projectMember(struct.members().get(index).field(), entry.getValue(), child);
      if (member == null) {
        return null;
      }
      members.put(entry.getKey(), member);
    }
    return new FieldProjection.Struct(struct, members);
  }

  private static @Nullable FieldProjection projectRepeated(
      ParquetField.Repeated field, NestedType target, @Nullable FieldIdentity identity) {
    DataType keyType = target.keyType();
    if (target.element() == null || field.isMap() != (keyType != null)) {
      return null;
    }
    FieldProjection.Scalar key =
        keyType != null && field.getKey() instanceof ParquetField.Primitive leaf
            ? projectScalar(leaf, keyType)
            : null;
    FieldIdentity child = identity == null ? null : identity.children().getLast();
    FieldProjection element =
        field.isMap()
            ? projectMember(field.getValue(), target.element(), child)
            : projectField(field.getValue(), target.element(), child);
    return element == null || field.isMap() != (key != null)
        ? null
        : new FieldProjection.Repeated(target.type(), field, key, element);
  }
}
