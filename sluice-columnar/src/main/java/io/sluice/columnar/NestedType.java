package io.sluice.columnar;

import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column or of a part of one, with the types of its own parts. A struct or map is
 * JSON at run time, so only this says which type a field has.
 *
 * @param fields the fields of a struct, in their order
 * @param element the elements of a list, or the values of a map
 * @param keyType the keys of a map
 */
public record NestedType(
    DataType type,
    Map<String, NestedType> fields,
    @Nullable NestedType element,
    @Nullable DataType keyType) {
  /**
   * In the JSON of a struct or map, a part of type JSON or VARIANT whose value is JSON's null. The
   * space tells it from a part that is NULL, since that JSON has none before its other nulls.
   */
  public static final String NULL_DOCUMENT = " null";

  /** Returns whether the part at {@code data[start]} in the JSON of a struct or map is NULL. */
  public static boolean isNullPart(byte[] data, int start) {
    return data[start] == 'n' && data[start - 1] != ' ';
  }

  public static NestedType createScalar(DataType type) {
    return new NestedType(type, Map.of(), null, null);
  }

  /** Describes a scalar type or an array of scalars. */
  public static NestedType createPlain(DataType type) {
    return type.kind() == TypeKind.ARRAY
        ? createList(createPlain(type.getElementType()))
        : createScalar(type);
  }

  public static NestedType createStruct(Map<String, NestedType> fields) {
    return new NestedType(DataType.JSON, fields, null, null);
  }

  public static NestedType createMap(DataType keyType, NestedType value) {
    return new NestedType(DataType.JSON, Map.of(), value, keyType);
  }

  public static NestedType createList(NestedType element) {
    return new NestedType(DataType.createArray(element.type), Map.of(), element, null);
  }

  /** Returns whether this is a struct or map, or a list of them. */
  public boolean containsObjects() {
    return type.kind() == TypeKind.ARRAY
        ? element != null && element.containsObjects()
        : element != null || !fields.isEmpty();
  }

  /** Returns the type in SQL. JSON documents are stored as written, and are {@code jsonb}. */
  public DataType getSqlType() {
    return type.getScalarType().kind() == TypeKind.JSON && !containsObjects()
        ? type.withScalarType(DataType.JSONB)
        : type;
  }

  @Override
  public String toString() {
    if (element != null) {
      return keyType == null ? element + "[]" : "map(" + keyType + ", " + element + ")";
    }
    return fields.isEmpty()
        ? type.toString()
        : fields.entrySet().stream()
            .map(field -> field.getKey() + " " + field.getValue())
            .collect(Collectors.joining(", ", "struct(", ")"));
  }
}
