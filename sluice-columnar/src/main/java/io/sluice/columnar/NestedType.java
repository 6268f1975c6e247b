package io.sluice.columnar;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column or of a part of one, with the types of its own parts. A struct or map is
 * JSON at run time, so only this says which type a field has.
 *
 * @param fields the fields of a struct
 * @param element the elements of a list, or the values of a map
 */
public record NestedType(
    DataType type, Map<String, NestedType> fields, @Nullable NestedType element) {
  public static NestedType createScalar(DataType type) {
    return new NestedType(type, Map.of(), null);
  }

  public static NestedType createStruct(Map<String, NestedType> fields) {
    return new NestedType(DataType.JSON, fields, null);
  }

  public static NestedType createMap(NestedType value) {
    return new NestedType(DataType.JSON, Map.of(), value);
  }

  public static NestedType createList(NestedType element) {
    return new NestedType(DataType.createArray(element.type), Map.of(), element);
  }

  /** Returns whether this is a struct or map, or a list of them. */
  public boolean containsObjects() {
    return type.kind() == TypeKind.ARRAY
        ? element != null && element.containsObjects()
        : element != null || !fields.isEmpty();
  }
}
