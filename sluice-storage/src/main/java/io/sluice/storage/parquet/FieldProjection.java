package io.sluice.storage.parquet;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How to produce a value of a table's type from a field of one file. */
public sealed interface FieldProjection {
  /** Returns the type of the produced values. */
  DataType type();

  /** Returns the leaf columns that are read. */
  List<ParquetField.Primitive> listLeaves();

  /** A leaf column, with a {@code converter} unless the values keep their representation. */
  record Scalar(
      DataType type, ParquetField.Primitive field, @Nullable UnaryOperator<Value> converter)
      implements FieldProjection {
    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return List.of(field);
    }

    Value convertValue(Value value) {
      return converter == null || value.isNull() ? value : converter.apply(value);
    }
  }

  /** A member whose stored type does not fit the table's. Any value but NULL is an error. */
  record OnlyNull(String columnName, DataType type, ParquetField field) implements FieldProjection {
    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return field.listLeaves().subList(0, 1);
    }
  }

  /** A list or map whose stored type does not fit the table's. Any element is an error. */
  record OnlyEmpty(String columnName, DataType type, ParquetField.Repeated field, boolean isMap)
      implements FieldProjection {
    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return field.listLeaves().subList(0, 1);
    }
  }

  /** The non-NULL default of a struct member that the file lacks. */
  record Constant(DataType type, Value value) implements FieldProjection {
    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return List.of();
    }
  }

  /**
   * A struct with the table's member {@code names}, which all files share. Those without an entry
   * in {@code members} are NULL. If none is stored, one leaf is read for the struct's own NULLs.
   */
  record Struct(
      ParquetField.Struct field, Set<String> names, SequencedMap<String, FieldProjection> members)
      implements FieldProjection {
    @Override
    public DataType type() {
      return DataType.JSON;
    }

    @Override
    public List<ParquetField.Primitive> listLeaves() {
      List<ParquetField.Primitive> leaves = new ArrayList<>();
      for (FieldProjection member : members.values()) {
        leaves.addAll(member.listLeaves());
      }
      return leaves.isEmpty() ? field.listLeaves().subList(0, 1) : leaves;
    }
  }

  /** A variant, which is assembled from all fields of its {@code group}. */
  record Variant(DataType type, Struct group) implements FieldProjection {

    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return group.listLeaves();
    }
  }

  /** A list of {@code element}, or a map if there is a {@code key}. */
  record Repeated(
      DataType type, ParquetField.Repeated field, @Nullable Scalar key, FieldProjection element)
      implements FieldProjection {
    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return key == null
          ? element.listLeaves()
          : Stream.concat(Stream.of(key.field()), element.listLeaves().stream()).toList();
    }
  }
}
