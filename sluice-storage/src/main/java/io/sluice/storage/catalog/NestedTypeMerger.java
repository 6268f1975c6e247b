package io.sluice.storage.catalog;

import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.TypeWidening;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the type that holds the values of two files' fields. Parquet's null type is UNKNOWN. */
final class NestedTypeMerger {
  private static final NestedType TEXT = NestedType.createScalar(DataType.TEXT);

  private NestedTypeMerger() {}

  /** Returns the wider type, with the union of the members of structs, or null if there is none. */
  static @Nullable NestedType mergeTypes(NestedType left, NestedType right) {
    if (isNullType(left) || isNullType(right)) {
      return isNullType(left) ? right : left;
    } else if (!left.fields().isEmpty() && !right.fields().isEmpty()) {
      return mergeStructs(left, right);
    } else if (left.element() != null && right.element() != null) {
      NestedType merged = mergeCollections(left, left.element(), right, right.element());
      return merged != null ? merged : lacksValues(right) ? left : lacksValues(left) ? right : null;
    }
    DataType type =
        left.containsObjects() || right.containsObjects()
            ? null
            : TypeWidening.findCommonType(left.type(), right.type());
    return type == null ? null : NestedType.createScalar(type);
  }

  private static @Nullable NestedType mergeCollections(
      NestedType left, NestedType leftElement, NestedType right, NestedType rightElement) {
    if (left.keyType() != null && right.keyType() != null) {
      DataType keyType = TypeWidening.findCommonType(left.keyType(), right.keyType());
      return keyType == null
          ? null
          : NestedType.createMap(keyType, mergeMembers(leftElement, rightElement));
    }
    NestedType element = mergeTypes(leftElement, rightElement);
    return element == null || left.keyType() != null || right.keyType() != null
        ? null
        : NestedType.createList(element);
  }

  /** Returns whether all scalars in {@code type} are of the null type, as in an empty list. */
  private static boolean lacksValues(NestedType type) {
    return type.element() != null
        ? (type.keyType() == null || type.keyType().equals(DataType.UNKNOWN))
            && lacksValues(type.element())
        : isNullType(type)
            || (!type.fields().isEmpty()
                && type.fields().values().stream().allMatch(NestedTypeMerger::lacksValues));
  }

  /** Returns whether a part of {@code stored} is text in {@code merged} by conflict. */
  static boolean hasMemberConflict(NestedType stored, NestedType merged) {
    if (merged.equals(TEXT)) {
      return mergeTypes(stored, TEXT) == null;
    } else if (stored.element() != null && merged.element() != null) {
      return hasMemberConflict(stored.element(), merged.element());
    }
    return stored.fields().entrySet().stream()
        .anyMatch(member ->
            merged.fields().get(member.getKey()) instanceof NestedType type
                && hasMemberConflict(member.getValue(), type));
  }

  /**
   * Rejects each floating-point part of {@code merged} if a double may not hold that part of {@code
   * exact}. A struct member or map value then has its type in {@code fallback}. Returns null if
   * another part is rejected.
   */
  static @Nullable NestedType excludeRounding(
      NestedType merged, NestedType exact, NestedType fallback) {
    if (merged.element() != null && exact.element() != null) {
      NestedType fallbackElement = Objects.requireNonNullElse(fallback.element(), merged.element());
      NestedType element = excludeRounding(merged.element(), exact.element(), fallbackElement);
      if (merged.keyType() == null) {
        return element == null ? null : NestedType.createList(element);
      }
      return exact.keyType() != null && mayRound(merged.keyType(), exact.keyType())
          ? null
          : NestedType.createMap(
              merged.keyType(), Objects.requireNonNullElse(element, fallbackElement));
    } else if (merged.fields().isEmpty()) {
      return mayRound(merged.type(), exact.type()) ? null : merged;
    }
    Set<String> ambiguousNames = FileSchema.findAmbiguousNames(merged.fields().keySet());
    Map<String, NestedType> exactTypesByKey = indexFields(exact, ambiguousNames);
    Map<String, NestedType> fallbackTypesByKey = indexFields(fallback, ambiguousNames);
    Map<String, NestedType> fields = new LinkedHashMap<>(merged.fields());
    fields.replaceAll((name, type) -> {
      String key = getKey(name, ambiguousNames);
      NestedType fallbackType = fallbackTypesByKey.getOrDefault(key, type);
      return exactTypesByKey.get(key) instanceof NestedType exactType
          ? Objects.requireNonNullElse(excludeRounding(type, exactType, fallbackType), fallbackType)
          : type;
    });
    return NestedType.createStruct(fields);
  }

  private static Map<String, NestedType> indexFields(
      NestedType struct, Set<String> ambiguousNames) {
    Map<String, NestedType> typesByKey = new HashMap<>();
    struct.fields().forEach((name, type) -> typesByKey.put(getKey(name, ambiguousNames), type));
    return typesByKey;
  }

  private static boolean mayRound(DataType merged, DataType exact) {
    return merged.isFloatingPoint() && TypeWidening.mayExceedDouble(exact);
  }

  /** Gives each part of {@code type} that has no values its type in {@code declared}. */
  static NestedType fillNullTypes(NestedType type, NestedType declared) {
    if (type.element() != null && declared.element() != null) {
      NestedType element = fillNullTypes(type.element(), declared.element());
      return type.keyType() == null
          ? NestedType.createList(element)
          : NestedType.createMap(fillKeyType(type.keyType(), declared.keyType()), element);
    } else if (type.fields().isEmpty()) {
      return isNullType(type) && declared.element() == null && declared.fields().isEmpty()
          ? declared
          : type;
    }
    Map<String, NestedType> fields = new LinkedHashMap<>(type.fields());
    fields.replaceAll(
        (name, field) -> fillNullTypes(field, declared.fields().getOrDefault(name, field)));
    return NestedType.createStruct(fields);
  }

  /** Makes text of each part to which no file gives a type. */
  static NestedType resolveNullTypes(NestedType type) {
    if (type.element() != null) {
      NestedType element = resolveNullTypes(type.element());
      return type.keyType() == null
          ? NestedType.createList(element)
          : NestedType.createMap(fillKeyType(type.keyType(), DataType.TEXT), element);
    } else if (type.fields().isEmpty()) {
      return isNullType(type) ? TEXT : type;
    }
    Map<String, NestedType> fields = new LinkedHashMap<>(type.fields());
    fields.replaceAll((_, field) -> resolveNullTypes(field));
    return NestedType.createStruct(fields);
  }

  /** Returns the key under which {@code name} is matched with the names of other files. */
  static String getKey(String name, Set<String> ambiguousNames) {
    String foldedName = FileSchema.foldName(name);
    return ambiguousNames.contains(foldedName) ? name : foldedName;
  }

  private static NestedType mergeStructs(NestedType left, NestedType right) {
    Set<String> ambiguousNames =
        new HashSet<>(FileSchema.findAmbiguousNames(left.fields().keySet()));
    ambiguousNames.addAll(FileSchema.findAmbiguousNames(right.fields().keySet()));
    Map<String, String> namesByKey = new HashMap<>();
    Map<String, NestedType> fields = new LinkedHashMap<>();
    for (NestedType struct : List.of(left, right)) {
      struct
          .fields()
          .forEach((name, type) ->
              fields.merge(
                  namesByKey.computeIfAbsent(getKey(name, ambiguousNames), _ -> name),
                  type,
                  NestedTypeMerger::mergeMembers));
    }
    return NestedType.createStruct(fields);
  }

  /** Structs and maps are JSON, in which any value can be read as text. */
  private static NestedType mergeMembers(NestedType left, NestedType right) {
    return Objects.requireNonNullElse(mergeTypes(left, right), TEXT);
  }

  private static DataType fillKeyType(DataType keyType, @Nullable DataType declared) {
    return keyType.equals(DataType.UNKNOWN) && declared != null ? declared : keyType;
  }

  private static boolean isNullType(NestedType type) {
    return type.type().equals(DataType.UNKNOWN);
  }
}
