package io.sluice.storage.parquet;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.JsonTree;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a list, map or struct column from the levels of its leaves. Lists become arrays; maps
 * and structs, with everything inside them, become JSON; variants become jsonb. Values have the
 * table's member names, order and types, so equal values of different files have equal bytes.
 */
final class NestedReader implements ColumnReader {
  private final FieldProjection root;
  private final Map<Integer, LeafCursor> leavesByIndex = new LinkedHashMap<>();
  private final IdentityHashMap<FieldProjection, LeafCursor[]> leavesByField =
      new IdentityHashMap<>();
  private final IdentityHashMap<FieldProjection, ElementBuffer> elementBuffers =
      new IdentityHashMap<>();
  private final BytesVector output = new BytesVector();
  private final JsonValueWriter json;
  private final MemoryBudget budget;
  private final VariantDecoder variants;

  /** The elements of one list. {@code rowBudget} covers all but the bytes of strings. */
  private record ElementBuffer(FlatVector elements, ScopedBudget rowBudget) {
    /** Reserves, once for a batch of elements, their arrays and those of the next growth. */
    void reserveRows() {
      int rowCount = elements.getRowCount();
      if (rowCount > 0 && rowCount % MAX_ROW_COUNT == 0) {
        long rowBytes = 1L + (elements.getLayout() == Layout.INT128 ? 2L : 1L) * Long.BYTES;
        rowBudget.reserveAtLeast(3 * rowBytes * (rowCount + MAX_ROW_COUNT));
      }
    }
  }

  NestedReader(
      ReadableObject object, FieldProjection root, PageBuffers buffers, MemoryBudget budget) {
    this.root = root;
    for (ParquetField.Primitive leaf : root.listLeaves()) {
      leavesByIndex.put(
          leaf.leafIndex(), new LeafCursor(new LeafReader(object, leaf, buffers, budget)));
    }
    this.budget = budget;
    this.variants = new VariantDecoder(budget);
    this.json = new JsonValueWriter(budget);
    budget.reserveGrowth(output);
  }

  @Override
  public void openRowGroup(RowGroup rowGroup) {
    for (LeafCursor leaf : leavesByIndex.values()) {
      leaf.reader.openRowGroup(rowGroup);
      leaf.row = 0;
      leaf.rowCount = 0;
    }
  }

  @Override
  public ColumnVector readRows(int maxRowCount) {
    output.clear();
    int rowLimit = Math.min(maxRowCount, MAX_ROW_COUNT);
    while (output.getRowCount() < rowLimit && output.getDataLength() < Batch.TARGET_BYTE_COUNT) {
      appendValue(root, 0, output);
    }
    return output;
  }

  /** Consumes one value of {@code field}, which lies in {@code depth} lists, and appends it. */
  private void appendValue(FieldProjection field, int depth, FlatVector target) {
    if (field instanceof FieldProjection.Scalar scalar) {
      if (scalar.converter() == null) {
        LeafCursor leaf = getLeaves(scalar)[0].loadRow();
        target.appendRow(leaf.values, leaf.row++);
      } else {
        target.appendValue(readValue(scalar));
      }
    } else if (skipIfNull(field)) {
      target.appendNull();
    } else if (field instanceof FieldProjection.Variant variant) {
      target.appendValue(readVariant(variant));
    } else if (field instanceof FieldProjection.Repeated list && list.key() == null) {
      ElementBuffer buffer = getElementBuffer(list.element());
      FlatVector elements = buffer.elements();
      for (boolean hasNext = startElements(list); hasNext; hasNext = hasNextElement(list)) {
        buffer.reserveRows();
        appendValue(list.element(), depth + 1, elements);
      }
      ArrayCodec.appendArray(elements, 0, elements.getRowCount(), (BytesVector) target);
    } else if (field instanceof FieldProjection.OnlyEmpty list && !list.isMap()) {
      skipEmpty(list);
      FlatVector elements = requireNonNull(list.type().element()).createVector();
      ArrayCodec.appendArray(elements, 0, 0, (BytesVector) target);
    } else {
      writeJson(field, depth);
      json.moveTo((BytesVector) target);
    }
  }

  /** Consumes one value of {@code field}, which lies in {@code depth} lists, and writes it. */
  private void writeJson(FieldProjection field, int depth) {
    if (skipIfNull(field)) {
      json.writeNull();
      return;
    }
    switch (field) {
      case FieldProjection.Constant constant -> json.writeScalar(field.type(), constant.value());
      case FieldProjection.Scalar scalar -> json.writeScalar(field.type(), readValue(scalar));
      case FieldProjection.OnlyNull member ->
          throw createMismatch(member.columnName(), member, member.field());
      case FieldProjection.OnlyEmpty collection -> {
        skipEmpty(collection);
        if (collection.isMap()) {
          json.startObject();
          json.endObject();
        } else {
          json.startArray();
          json.endArray();
        }
      }
      case FieldProjection.Variant variant -> json.writeScalar(field.type(), readVariant(variant));
      case FieldProjection.Struct struct -> writeStruct(struct, depth);
      case FieldProjection.Repeated map when map.key() != null -> {
        FieldProjection.Scalar key = requireNonNull(map.key());
        json.startObject();
        for (boolean hasNext = startElements(map); hasNext; hasNext = hasNextElement(map)) {
          json.writeKey(key.type(), readValue(key));
          writeJson(map.element(), depth + 1);
        }
        json.endObject();
      }
      case FieldProjection.Repeated list -> {
        json.startArray();
        for (boolean hasNext = startElements(list); hasNext; hasNext = hasNextElement(list)) {
          writeJson(list.element(), depth + 1);
        }
        json.endArray();
      }
    }
  }

  private void skipEmpty(FieldProjection.OnlyEmpty collection) {
    if (!skipIfBelowLevel(collection, collection.field().definitionLevel() + 1)) {
      throw createMismatch(collection.columnName(), collection, collection.field());
    }
  }

  private static QueryException createMismatch(
      String columnName, FieldProjection projection, ParquetField field) {
    return new QueryException(
        SqlState.DATATYPE_MISMATCH,
        "a member of type %s in column \"%s\" cannot hold the values of type %s"
            .formatted(projection.type(), columnName, field.buildNestedType()));
  }

  private void writeStruct(FieldProjection.Struct struct, int depth) {
    boolean hasStoredMember = false;
    json.startObject();
    for (String name : struct.names()) {
      json.writeName(name);
      if (struct.members().get(name) instanceof FieldProjection member) {
        writeJson(member, depth);
        hasStoredMember |= !(member instanceof FieldProjection.Constant);
      } else {
        json.writeNull();
      }
    }
    json.endObject();
    if (!hasStoredMember) {
      LeafCursor leaf = getLeaves(struct)[0];
      do {
        leaf.row++;
      } while (leaf.isRepeatedAt(depth + 1));
    }
  }

  private Value readVariant(FieldProjection.Variant variant) {
    variants.startVariant(readMember(variant.group(), "metadata"));
    return Value.fromText(
        JsonTree.formatJsonb(
            Objects.requireNonNullElse(readGroup(variant.group()), JsonTree.NULL)));
  }

  /** Consumes a group of {@code value} and {@code typed_value}. Returns null if it has neither. */
  private @Nullable Object readShredded(FieldProjection field) {
    if (!(field instanceof FieldProjection.Struct group)) {
      throw new MalformedParquetException("a shredded part of a VARIANT is not a group");
    }
    return skipIfNull(group) ? null : readGroup(group);
  }

  /** The same as {@link #readShredded}, for a group that is not NULL. */
  private @Nullable Object readGroup(FieldProjection.Struct group) {
    Value encoded = readMember(group, "value");
    Object untyped = encoded.isNull() ? null : variants.decodeValue(encoded);
    FieldProjection typed = group.members().get("typed_value");
    if (typed == null || skipIfNull(typed)) {
      return untyped;
    }
    return switch (typed) {
      // Spark 4.0 may shred a timestamp with time zone as INT96, which has no annotation.
      case FieldProjection.Scalar scalar when untyped == null ->
          variants.convertScalar(
              scalar.field().type().physicalType() == Type.INT96
                  ? DataType.TIMESTAMPTZ
                  : scalar.type(),
              readValue(scalar));
      case FieldProjection.Repeated list when untyped == null && list.key() == null -> {
        List<Object> elements = new ArrayList<>();
        for (boolean hasNext = startElements(list); hasNext; hasNext = hasNextElement(list)) {
          variants.reserveText("");
          elements.add(Objects.requireNonNullElse(readShredded(list.element()), JsonTree.NULL));
        }
        yield elements;
      }
      case FieldProjection.Struct object when untyped == null || untyped instanceof Map -> {
        Map<String, Object> members = JsonTree.createObject();
        if (untyped instanceof Map<?, ?> remainder) {
          remainder.forEach((name, value) -> members.put((String) name, value));
        }
        for (Map.Entry<String, FieldProjection> member : object.members().entrySet()) {
          Object value = readShredded(member.getValue());
          members.compute(variants.reserveText(member.getKey()), (_, _) -> value);
        }
        yield members;
      }
      default -> throw new MalformedParquetException("value and typed_value of a VARIANT conflict");
    };
  }

  private Value readMember(FieldProjection.Struct group, String name) {
    return group.members().get(name) instanceof FieldProjection.Scalar scalar
        ? readValue(scalar)
        : Values.NULL;
  }

  private Value readValue(FieldProjection.Scalar scalar) {
    LeafCursor leaf = getLeaves(scalar)[0].loadRow();
    return scalar.convertValue(leaf.values.getValue(leaf.row++));
  }

  /** Returns whether the non-NULL {@code list} has a first element; consumes it if it is empty. */
  private boolean startElements(FieldProjection.Repeated list) {
    return !skipIfBelowLevel(list, list.field().definitionLevel() + 1);
  }

  private boolean hasNextElement(FieldProjection.Repeated list) {
    return getLeaves(list)[0].isRepeatedAt(list.field().repetitionLevel());
  }

  private boolean skipIfNull(FieldProjection field) {
    return switch (field) {
      case FieldProjection.Constant constant -> constant.value().isNull();
      case FieldProjection.Variant variant -> skipIfNull(variant.group());
      case FieldProjection.OnlyNull member ->
          skipIfBelowLevel(field, member.field().definitionLevel());
      case FieldProjection.OnlyEmpty collection ->
          skipIfBelowLevel(field, collection.field().definitionLevel());
      case FieldProjection.Scalar scalar ->
          skipIfBelowLevel(field, scalar.field().definitionLevel());
      case FieldProjection.Struct struct ->
          skipIfBelowLevel(field, struct.field().definitionLevel());
      case FieldProjection.Repeated list -> skipIfBelowLevel(field, list.field().definitionLevel());
    };
  }

  /** If {@code field} is not defined up to {@code level}, skips its one row in each leaf. */
  private boolean skipIfBelowLevel(FieldProjection field, int level) {
    LeafCursor[] fieldLeaves = getLeaves(field);
    LeafCursor first = fieldLeaves[0].loadRow();
    if (first.reader.getDefinitionLevel(first.row) >= level) {
      return false;
    }
    for (LeafCursor leaf : fieldLeaves) {
      leaf.loadRow().row++;
    }
    return true;
  }

  private LeafCursor[] getLeaves(FieldProjection field) {
    LeafCursor[] fieldLeaves = leavesByField.get(field);
    if (fieldLeaves == null) {
      fieldLeaves =
          field.listLeaves().stream()
              .map(leaf -> leavesByIndex.get(leaf.leafIndex()))
              .toArray(LeafCursor[]::new);
      leavesByField.put(field, fieldLeaves);
    }
    return fieldLeaves;
  }

  private ElementBuffer getElementBuffer(FieldProjection element) {
    ElementBuffer buffer =
        elementBuffers.computeIfAbsent(
            element,
            field ->
                new ElementBuffer(
                    budget.createGrowingVector(field.type().getLayout()),
                    new ScopedBudget(budget)));
    buffer.elements().clear();
    return buffer;
  }

  /** A position in the rows that a leaf's reader last returned. */
  private static final class LeafCursor {
    final LeafReader reader;
    ColumnVector values = new Int64Vector();
    int row;
    int rowCount;

    LeafCursor(LeafReader reader) {
      this.reader = reader;
    }

    /** Makes {@code row} valid, reading further rows if need be. */
    LeafCursor loadRow() {
      if (row == rowCount) {
        values = reader.readRows(MAX_ROW_COUNT);
        row = 0;
        rowCount = values.getRowCount();
      }
      return this;
    }

    /** Returns whether the next row continues a list of {@code repetitionLevel} or a deeper one. */
    boolean isRepeatedAt(int repetitionLevel) {
      return (row < rowCount || reader.hasRemainingValues())
          && reader.getRepetitionLevel(loadRow().row) >= repetitionLevel;
    }
  }
}
