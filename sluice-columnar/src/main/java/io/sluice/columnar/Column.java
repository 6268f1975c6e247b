package io.sluice.columnar;

import org.jspecify.annotations.Nullable;

/**
 * A named column of a table or a result.
 *
 * @param nestedType only for a table's column that contains structs or maps
 */
public record Column(String name, DataType type, @Nullable NestedType nestedType) {
  public Column(String name, DataType type) {
    this(name, type, null);
  }

  public static Column createNested(String name, NestedType type) {
    return new Column(name, type.type(), type.containsObjects() ? type : null);
  }
}
