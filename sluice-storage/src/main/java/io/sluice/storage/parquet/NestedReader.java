package io.sluice.storage.parquet;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Assembles a list, map or struct column from the levels of its leaves. Lists become arrays; maps
 * and structs, with everything inside them, become JSON.
 */
final class NestedReader implements ColumnReader {
  private final ParquetField root;
  private final int firstLeafIndex;
  private final LeafCursor[] leaves;
  private final IdentityHashMap<ParquetField, LeafCursor[]> leavesByField = new IdentityHashMap<>();
  private final IdentityHashMap<ParquetField, FlatVector> elementBuffers = new IdentityHashMap<>();
  private final BytesVector output = new BytesVector();
  private final JsonValueWriter json = new JsonValueWriter();
  private final ScopedBudget outputBudget;

  NestedReader(ReadableObject object, ParquetField root, PageBuffers buffers, MemoryBudget budget) {
    List<ParquetField.Primitive> fields = root.listLeaves();
    this.root = root;
    this.firstLeafIndex = fields.getFirst().leafIndex();
    this.leaves =
        fields.stream()
            .map(leaf -> new LeafCursor(new LeafReader(object, leaf, buffers, budget)))
            .toArray(LeafCursor[]::new);
    this.outputBudget = new ScopedBudget(budget);
  }

  @Override
  public void openRowGroup(RowGroup rowGroup) {
    for (LeafCursor leaf : leaves) {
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
      appendValue(root, output);
    }
    outputBudget.reserveAtLeast(2 * output.getRetainedBytes());
    return output;
  }

  /** Consumes one value of {@code field} and appends it in the field's SQL type. */
  private void appendValue(ParquetField field, FlatVector target) {
    if (field instanceof ParquetField.Primitive primitive) {
      LeafCursor leaf = leaves[primitive.leafIndex() - firstLeafIndex].loadRow();
      target.appendRow(leaf.values, leaf.row++);
    } else if (skipIfBelowLevel(field, field.definitionLevel())) {
      target.appendNull();
    } else if (field instanceof ParquetField.Repeated list && !list.isMap()) {
      FlatVector elements = getElementBuffer(list.element());
      for (boolean hasNext = startElements(list); hasNext; hasNext = hasNextElement(list)) {
        appendValue(list.element(), elements);
      }
      ArrayCodec.appendArray(elements, 0, elements.getRowCount(), (BytesVector) target);
    } else {
      writeJson(field);
      json.moveTo((BytesVector) target);
    }
  }

  /** Consumes one value of {@code field} and writes it as JSON. */
  private void writeJson(ParquetField field) {
    if (skipIfBelowLevel(field, field.definitionLevel())) {
      json.writeNull();
      return;
    }
    switch (field) {
      case ParquetField.Primitive _ -> json.writeScalar(field.getDataType(), readValue(field));
      case ParquetField.Struct struct -> {
        json.startObject();
        for (ParquetField.Member member : struct.members()) {
          json.writeName(member.name());
          writeJson(member.field());
        }
        json.endObject();
      }
      case ParquetField.Repeated map when map.isMap() -> {
        List<ParquetField.Member> entry = ((ParquetField.Struct) map.element()).members();
        ParquetField key = entry.getFirst().field();
        json.startObject();
        for (boolean hasNext = startElements(map); hasNext; hasNext = hasNextElement(map)) {
          if (!(key instanceof ParquetField.Primitive)) {
            throw QueryException.createUnsupported("Parquet map with a nested key type");
          }
          json.writeKey(key.getDataType(), readValue(key));
          writeJson(entry.getLast().field());
        }
        json.endObject();
      }
      case ParquetField.Repeated list -> {
        json.startArray();
        for (boolean hasNext = startElements(list); hasNext; hasNext = hasNextElement(list)) {
          writeJson(list.element());
        }
        json.endArray();
      }
    }
  }

  private Value readValue(ParquetField primitive) {
    LeafCursor leaf = getLeaves(primitive)[0].loadRow();
    return leaf.values.getValue(leaf.row++);
  }

  /** Returns whether the non-NULL {@code list} has a first element; consumes it if it is empty. */
  private boolean startElements(ParquetField.Repeated list) {
    return !skipIfBelowLevel(list, list.definitionLevel() + 1);
  }

  private boolean hasNextElement(ParquetField.Repeated list) {
    LeafCursor leaf = getLeaves(list)[0];
    return (leaf.row < leaf.rowCount || leaf.reader.hasRemainingValues())
        && leaf.loadRow().reader.getRepetitionLevel(leaf.row) >= list.repetitionLevel();
  }

  /** If {@code field} is not defined up to {@code level}, skips its one row in each leaf. */
  private boolean skipIfBelowLevel(ParquetField field, int level) {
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

  private LeafCursor[] getLeaves(ParquetField field) {
    LeafCursor[] fieldLeaves = leavesByField.get(field);
    if (fieldLeaves == null) {
      List<ParquetField.Primitive> fields = field.listLeaves();
      int start = fields.getFirst().leafIndex() - firstLeafIndex;
      fieldLeaves = Arrays.copyOfRange(leaves, start, start + fields.size());
      leavesByField.put(field, fieldLeaves);
    }
    return fieldLeaves;
  }

  private FlatVector getElementBuffer(ParquetField element) {
    FlatVector buffer =
        elementBuffers.computeIfAbsent(element, field -> field.getDataType().createVector());
    buffer.clear();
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
  }
}
