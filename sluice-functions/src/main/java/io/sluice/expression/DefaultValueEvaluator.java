package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code coalesce(column, constant)} of strings. Unless the constant is among its entries, a
 * distinct dictionary stays distinct, so that a consumer still hashes nothing.
 */
final class DefaultValueEvaluator extends PerCodeEvaluator {
  /** Copying this many bytes of a dictionary costs less than evaluating and hashing one row. */
  private static final int MAX_BYTES_PER_ROW = 256;

  private static final int MAX_DICTIONARY_BYTES = 1 << 20;

  private final Evaluator defaultValue;
  private final DictionaryVector result = context.createCodeBuffer();
  private @Nullable Dictionary derived;
  private boolean isRefused;

  DefaultValueEvaluator(
      CompiledExpression expression,
      EvaluationContext context,
      CompiledExpression inner,
      CompiledExpression defaultValue) {
    super(expression, context, inner);
    this.defaultValue = defaultValue.createEvaluator(context);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (findCachedColumn(batch) instanceof DictionaryVector column && derived != null) {
      result.copyCodes(column, derived);
      return result;
    }
    return rowEvaluator.evaluate(batch);
  }

  @Override
  void clearCache() {
    derived = null;
    isRefused = false;
  }

  @Override
  boolean fillCache(DictionaryVector column, long seenRowCount) {
    Dictionary source = column.getDictionary();
    if (!column.mayHaveNulls()) {
      derived = source;
    } else if (derived == null
        && !isRefused
        && source.isDistinct()
        && source.getValues().getUsedBytes()
            <= Math.min(MAX_DICTIONARY_BYTES, seenRowCount * MAX_BYTES_PER_ROW)) {
      Dictionary replaced = replaceNull((BytesVector) source.getValues());
      isRefused = !trySetCacheBytes(replaced.getValues().getRetainedBytes());
      derived = isRefused ? null : replaced;
    }
    return derived != null;
  }

  private Dictionary replaceNull(BytesVector entries) {
    BytesVector replacement =
        (BytesVector) defaultValue.evaluateOperand(new Batch(1, new ColumnVector[0]));
    int entryCount = entries.getRowCount();
    int nullCode = entryCount;
    boolean isDistinct = true;
    for (int code = 0; code < entryCount; code++) {
      if (entries.isNull(code)) {
        nullCode = code;
      } else if (entries.getLength(code) == replacement.getLength(0)) {
        isDistinct &=
            !Arrays.equals(
                entries.getData(),
                entries.getOffset(code),
                entries.getOffset(code + 1),
                replacement.getData(),
                replacement.getOffset(0),
                replacement.getOffset(1));
      }
    }
    BytesVector replaced = new BytesVector();
    replaced.ensureCapacity(entryCount);
    replaced.reserveData((long) entries.getDataLength() + replacement.getLength(0));
    replaced.appendRange(entries, 0, nullCode);
    if (nullCode < entryCount) {
      replaced.appendRow(replacement, 0);
      replaced.appendRange(entries, nullCode + 1, entryCount - nullCode - 1);
    }
    return new Dictionary(replaced, isDistinct);
  }
}
