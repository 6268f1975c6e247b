package io.sluice.execution.projection;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.expression.EvaluationContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The elements of all arrays of a dictionary, with which {@code unnest} returns codes. */
final class DictionaryElements {
  private static final int MAX_DICTIONARY_BYTES = 1 << 19;
  private static final int MAX_ARRAY_BYTES = 1 << 10;

  private final int arrayIndex;
  private final DataType elementType;
  private final EvaluationContext evaluation;
  private final DictionaryVector output = new DictionaryVector();
  private @Nullable Dictionary arrays;
  private @Nullable Dictionary elements;

  /** The first element of each array, followed by the number of elements. */
  private int[] starts = {};

  private int[] arrayCodes = {};
  private long inputRowCount;
  private long reservedBytes;

  DictionaryElements(int arrayIndex, DataType elementType, EvaluationContext evaluation) {
    this.arrayIndex = arrayIndex;
    this.elementType = elementType;
    this.evaluation = evaluation;
  }

  /** Returns false unless the arrays are codes of a small dictionary that has had enough rows. */
  boolean tryStartBatch(Batch batch) {
    if (!(batch.getColumn(arrayIndex) instanceof DictionaryVector encoded)) {
      return false;
    }
    Dictionary dictionary = encoded.getDictionary();
    if (dictionary != arrays) {
      arrays = dictionary;
      elements = null;
      inputRowCount = 0;
    }
    arrayCodes = encoded.getCodes();
    inputRowCount += batch.getRowCount();
    if (elements == null
        && inputRowCount >= dictionary.getEntryCount()
        && dictionary.getValues().getUsedBytes() <= MAX_DICTIONARY_BYTES
        && dictionary.getMaxStringBytes() <= MAX_ARRAY_BYTES) {
      decodeArrays((BytesVector) dictionary.getValues());
    }
    return elements != null;
  }

  int getFirstCode(int row) {
    return starts[arrayCodes[row]];
  }

  int getEndCode(int row) {
    return starts[arrayCodes[row] + 1];
  }

  /** Returns the codes of the output. They are kept if {@code rowCount} does not increase. */
  int[] resizeOutput(int rowCount) {
    return output.resetRows(Objects.requireNonNull(elements), rowCount);
  }

  DictionaryVector getOutput() {
    return output;
  }

  private void decodeArrays(BytesVector entries) {
    FlatVector values = elementType.createVector();
    starts = new int[entries.getRowCount() + 1];
    for (int code = 0; code < entries.getRowCount(); code++) {
      if (!entries.isNull(code)) {
        ArrayCodec.appendElements(entries, code, values);
      }
      starts[code + 1] = values.getRowCount();
    }
    long byteCount = values.getRetainedBytes() + (long) Integer.BYTES * starts.length;
    evaluation.addCacheBytes(byteCount - reservedBytes);
    reservedBytes = byteCount;
    elements = new Dictionary(values, false);
  }
}
