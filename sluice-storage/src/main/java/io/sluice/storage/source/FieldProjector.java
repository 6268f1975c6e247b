package io.sluice.storage.source;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps a field of a file to the type that it has in the table.
 *
 * @param columnName the column that contains the field, for errors
 * @param nullLeaves the indexes of the leaves that fit any type, because they hold only NULLs
 * @param hasOnlyNulls matches further fields that fit any type, and is asked only after a mismatch
 */
record FieldProjector(String columnName, BitSet nullLeaves, Predicate<ParquetField> hasOnlyNulls) {
  /** The member names of each table's struct by their folded form, while that type is in use. */
  private static final LoadingCache<NestedType, Map<String, List<String>>> SPELLINGS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(struct ->
              struct.fields().keySet().stream()
                  .collect(
                      Collectors.groupingBy(
                          FileSchema::foldName, Collectors.toUnmodifiableList())));

  /** Returns null if some part of {@code field} cannot be read as that part of {@code target}. */
  @Nullable FieldProjection projectField(
      ParquetField field, NestedType target, @Nullable FieldIdentity identity) {
    return switch (field) {
      // Iceberg stores JSON in string columns.
      case ParquetField.Primitive leaf
          when identity != null
              && leaf.getDataType().equals(DataType.TEXT)
              && target.type().equals(DataType.JSON)
              && !target.containsObjects() ->
          new FieldProjection.Scalar(DataType.JSON, leaf, null);
      case ParquetField.Primitive leaf -> projectLeaf(leaf, target);
      case ParquetField.Struct variant when variant.isVariant() ->
          TypeWidening.isDocument(target.type()) && !target.containsObjects()
              ? projectVariant(variant, target.type())
              : null;
      case ParquetField.Struct struct ->
          target.fields().isEmpty() ? null : projectStruct(struct, target, identity);
      case ParquetField.Repeated repeated ->
          projectRepeated(repeated, target, identity) instanceof FieldProjection projection
              ? projection
              : projectEmpty(repeated, target);
    };
  }

  /**
   * A member whose types conflict is text in the table, and keeps the JSON of its own type. One
   * that has only NULLs causes no conflict, whatever its type.
   */
  private @Nullable FieldProjection projectMember(
      ParquetField field, NestedType target, @Nullable FieldIdentity identity) {
    FieldProjection projection = projectField(field, target, identity);
    // Only a table format declares binary values as text. Among files, that type means a conflict.
    boolean isBinary = identity == null && field.getDataType().equals(DataType.BYTEA);
    if ((projection == null || isBinary) && target.type().equals(DataType.TEXT)) {
      return projectField(field, field.buildNestedType(), null);
    }
    if (projection != null || identity != null || field.listLeaves().isEmpty()) {
      return projection;
    }
    // A value fails only the scans that read this member.
    return new FieldProjection.OnlyNull(columnName, target.type(), field);
  }

  private @Nullable FieldProjection projectVariant(ParquetField.Struct variant, DataType type) {
    ParquetField.Struct group =
        new ParquetField.Struct(variant.definitionLevel(), variant.members(), false);
    return projectStruct(group, group.buildNestedType(), null)
            instanceof FieldProjection.Struct projection
        ? new FieldProjection.Variant(type, projection)
        : null;
  }

  private @Nullable FieldProjection projectLeaf(ParquetField.Primitive leaf, NestedType target) {
    FieldProjection projection =
        target.containsObjects() && !leaf.isNullType() ? null : projectScalar(leaf, target.type());
    if (projection != null || !nullLeaves.get(leaf.leafIndex())) {
      return projection;
    }
    return new FieldProjection.Scalar(
        target.type(),
        leaf,
        _ -> {
          throw new QueryException(
              SqlState.DATA_CORRUPTED,
              "a column has a value, although its statistics count only NULLs");
        });
  }

  private FieldProjection.@Nullable Scalar projectScalar(
      ParquetField.Primitive leaf, DataType type) {
    if (leaf.isNullType()) {
      return new FieldProjection.Scalar(type, leaf, _ -> Values.NULL);
    }
    TypeConversion conversion =
        isUnannotatedUuid(leaf, type)
            ? TypeConversion.UNANNOTATED_UUID
            : TypeConversion.findConversion(leaf.getDataType(), type);
    if (conversion == null) {
      return null;
    } else if (conversion.method() == TypeConversion.Method.IDENTITY) {
      return new FieldProjection.Scalar(type, leaf, null);
    }
    String origin = "column \"%s\"".formatted(columnName).intern();
    return new FieldProjection.Scalar(type, leaf, value -> conversion.convertValue(value, origin));
  }

  private static boolean isUnannotatedUuid(ParquetField.Primitive leaf, DataType type) {
    return type.equals(DataType.UUID)
        && leaf.getDataType().equals(DataType.BYTEA)
        && leaf.type().byteLength() == TypeConversion.UUID_BYTES;
  }

  private @Nullable FieldProjection projectStruct(
      ParquetField.Struct struct, NestedType target, @Nullable FieldIdentity identity) {
    Collection<String> names =
        identity == null ? findStoredNames(struct, target) : target.fields().keySet();
    MemberIndex memberIndex = new MemberIndex(struct, names);
    SequencedMap<String, FieldProjection> members = new LinkedHashMap<>();
    Set<String> readNames = new HashSet<>();
    int targetIndex = 0;
    for (String name : names) {
      NestedType type = Objects.requireNonNull(target.fields().get(name));
      FieldIdentity child = identity == null ? null : identity.children().get(targetIndex++);
      int index = memberIndex.findMember(name, child);
      if (index >= 0) {
        FieldProjection member = projectMember(struct.members().get(index).field(), type, child);
        if (member == null) {
          return null;
        }
        members.put(name, member);
        readNames.add(struct.members().get(index).name());
      } else if (child != null && !child.defaultValue().isNull()) {
        members.put(name, new FieldProjection.Constant(type.type(), child.defaultValue()));
      }
    }
    // Only a table format can drop a member. Otherwise the table's type has left this one out.
    return identity != null
            || struct.members().stream()
                .allMatch(
                    member -> readNames.contains(member.name()) || lacksValues(member.field()))
        ? new FieldProjection.Struct(struct, target.fields().keySet(), members)
        : null;
  }

  /**
   * Returns the names in {@code target} that {@code struct} has in any case, without a pass over
   * all.
   */
  private static List<String> findStoredNames(ParquetField.Struct struct, NestedType target) {
    Map<String, List<String>> spellings = SPELLINGS.get(target);
    return struct.members().stream()
        .flatMap(member ->
            spellings.getOrDefault(FileSchema.foldName(member.name()), List.of()).stream())
        .distinct()
        .toList();
  }

  private @Nullable FieldProjection projectEmpty(ParquetField.Repeated field, NestedType target) {
    return target.element() != null && !field.listLeaves().isEmpty() && lacksValues(field.element())
        ? new FieldProjection.OnlyEmpty(columnName, target.type(), field, target.keyType() != null)
        : null;
  }

  /** Tests each leaf, because the catalog adds to {@code nullLeaves} those that it has read. */
  private boolean lacksValues(ParquetField field) {
    return field.listLeaves().stream()
            .allMatch(leaf ->
                leaf.isNullType() || nullLeaves.get(leaf.leafIndex()) || hasOnlyNulls.test(leaf))
        || hasOnlyNulls.test(field);
  }

  private @Nullable FieldProjection projectElement(
      ParquetField element, NestedType target, @Nullable FieldIdentity identity) {
    FieldProjection projection = projectField(element, target, identity);
    return projection == null && !element.listLeaves().isEmpty() && lacksValues(element)
        ? new FieldProjection.OnlyNull(columnName, target.type(), element)
        : projection;
  }

  private @Nullable FieldProjection projectRepeated(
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
            : projectElement(field.getValue(), target.element(), child);
    return element == null || field.isMap() != (key != null)
        ? null
        : new FieldProjection.Repeated(target.type(), field, key, element);
  }
}
