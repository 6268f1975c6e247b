package io.sluice.storage.parquet;

import io.netty.buffer.ByteBufUtil;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node of a file's schema, with Parquet's list and map conventions resolved. A shredded variant
 * has up to 1,200 levels, so recursive methods use loops: a stream takes many stack frames.
 */
public sealed interface ParquetField {
  int BYTES_PER_FIELD = 256;

  /** Returns the definition level from which a value of this field is not NULL. */
  int definitionLevel();

  /** Returns the SQL type: lists are arrays, and structs and maps are JSON objects. */
  DataType getDataType();

  /** Returns the SQL type with those of the field's parts. */
  default NestedType buildNestedType() {
    return buildNestedType(_ -> false);
  }

  /** The same, but the parts that match {@code isUntyped} count as of the null type. */
  default NestedType buildNestedType(Predicate<ParquetField> isUntyped) {
    if (isUntyped.test(this)) {
      return NestedType.createScalar(DataType.UNKNOWN);
    }
    return switch (this) {
      case Primitive primitive ->
          NestedType.createScalar(
              primitive.isNullType() ? DataType.UNKNOWN : primitive.getDataType());
      case Struct variant when variant.isVariant() -> NestedType.createScalar(DataType.JSONB);
      case Struct struct -> {
        Map<String, NestedType> fields = new LinkedHashMap<>();
        for (Member member : struct.members()) {
          fields.putIfAbsent(member.name(), member.field().buildNestedType(isUntyped));
        }
        yield NestedType.createStruct(fields);
      }
      case Repeated map when map.isMap() ->
          NestedType.createMap(
              isUntyped.test(map.getKey()) ? DataType.UNKNOWN : map.getKey().getDataType(),
              map.getValue().buildNestedType(isUntyped));
      case Repeated list -> NestedType.createList(list.element().buildNestedType(isUntyped));
    };
  }

  /** Returns the leaf columns that store this field, in file order. */
  List<Primitive> listLeaves();

  /** Returns the memory of this field and its parts, with their projections and table types. */
  default long estimateRetainedBytes() {
    return BYTES_PER_FIELD
        + switch (this) {
          case Primitive leaf ->
              leaf.unsupportedFeature() == null ? 0 : leaf.unsupportedFeature().length();
          case Struct struct -> {
            long byteCount = 0;
            for (Member member : struct.members()) {
              byteCount += member.estimateRetainedBytes();
            }
            yield byteCount;
          }
          case Repeated repeated -> repeated.element().estimateRetainedBytes();
        };
  }

  /** A named child of the root or of a struct. {@code fieldId} is -1 if the file has none. */
  record Member(String name, int fieldId, ParquetField field) {
    /** The table's descriptor and the messages to workers have copies of a name. */
    private static final int BYTES_PER_NAME_BYTE = 6;

    public long estimateRetainedBytes() {
      return (long) BYTES_PER_NAME_BYTE * ByteBufUtil.utf8Bytes(name)
          + field.estimateRetainedBytes();
    }
  }

  /**
   * A leaf column.
   *
   * @param repetitionLevel the number of lists around it
   * @param unsupportedFeature if not null, reading the column fails with an error that names it
   */
  record Primitive(
      int leafIndex,
      int definitionLevel,
      int repetitionLevel,
      PrimitiveType type,
      @Nullable String unsupportedFeature)
      implements ParquetField {
    Primitive withType(PrimitiveType newType) {
      return new Primitive(
          leafIndex, definitionLevel, repetitionLevel, newType, unsupportedFeature);
    }

    Primitive withUnsupportedFeature(String feature) {
      return new Primitive(leafIndex, definitionLevel, repetitionLevel, type, feature);
    }

    /** Returns whether the column has Parquet's null type, which has no values. */
    public boolean isNullType() {
      return type.conversion() == PrimitiveType.Conversion.ALWAYS_NULL;
    }

    @Override
    public DataType getDataType() {
      return type.dataType();
    }

    @Override
    public List<Primitive> listLeaves() {
      return List.of(this);
    }
  }

  /** A group of named fields. Those of a variant together store one {@code jsonb} value. */
  record Struct(int definitionLevel, List<Member> members, boolean isVariant)
      implements ParquetField {
    @Override
    public DataType getDataType() {
      return isVariant ? DataType.JSONB : DataType.JSON;
    }

    @Override
    public List<Primitive> listLeaves() {
      List<Primitive> leaves = new ArrayList<>();
      for (Member member : members) {
        leaves.addAll(member.field().listLeaves());
      }
      return leaves;
    }
  }

  /**
   * A list, or a map whose elements are structs of a key and a value. It has elements from {@code
   * definitionLevel + 1}, and {@code repetitionLevel} marks each element after the first.
   */
  record Repeated(int definitionLevel, int repetitionLevel, boolean isMap, ParquetField element)
      implements ParquetField {
    /** Returns the keys of a map. */
    public ParquetField getKey() {
      return ((Struct) element).members().getFirst().field();
    }

    /** Returns the values of a map, or the elements of a list. */
    public ParquetField getValue() {
      return isMap ? ((Struct) element).members().getLast().field() : element;
    }

    @Override
    public DataType getDataType() {
      return isMap ? DataType.JSON : DataType.createArray(element.getDataType());
    }

    @Override
    public List<Primitive> listLeaves() {
      return element.listLeaves();
    }
  }
}
