package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.QueryException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A string built from several columns, such as {@code source || '/' || medium}. If all are
 * dictionary-encoded or boolean, and have few combinations, it builds each combination once, and
 * returns codes. After one raises an error, it evaluates only rows, since that combination may not
 * occur.
 */
final class CombinedCodeEvaluator extends Evaluator {
  private static final int NULL_BOOLEAN_CODE = 2;

  private final Evaluator rowEvaluator;
  private final int[] columnIndexes;
  private final @Nullable Dictionary[] dictionaries;

  /** By position in {@link #columnIndexes}, the codes of a boolean column that has none itself. */
  private final @Nullable DictionaryVector[] booleanCodes;

  private final Dictionary booleans = createBooleanDictionary();
  private final DictionaryVector result = context.createCodeBuffer();

  /** Separate from {@link #rowEvaluator}, whose caches an error would invalidate. */
  private @Nullable Evaluator combinationEvaluator;

  private @Nullable Dictionary combined;
  private long seenRowCount;
  private long cacheBytes;
  private boolean hasFailed;

  CombinedCodeEvaluator(CompiledExpression call, EvaluationContext context) {
    super(call, context);
    this.rowEvaluator = call.createEvaluator(context);
    this.columnIndexes = call.getColumnIndexes();
    this.dictionaries = new Dictionary[columnIndexes.length];
    this.booleanCodes = new DictionaryVector[columnIndexes.length];
    for (ColumnReference column : Expressions.collectColumns(call.getSource())) {
      for (int index = 0; index < columnIndexes.length; index++) {
        if (columnIndexes[index] == column.index() && column.type().equals(DataType.BOOLEAN)) {
          booleanCodes[index] = context.createCodeBuffer();
        }
      }
    }
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    Dictionary dictionary = findDictionary(batch);
    if (dictionary == null) {
      return rowEvaluator.evaluate(batch);
    }
    int rowCount = batch.getRowCount();
    int[] target = result.resetRows(dictionary, rowCount);
    Arrays.fill(target, 0, rowCount, 0);
    for (int index = 0; index < columnIndexes.length; index++) {
      DictionaryVector column =
          batch.getColumn(columnIndexes[index]) instanceof DictionaryVector encoded
              ? encoded
              : encodeBooleans(index, batch);
      int entryCount = column.getDictionary().getEntryCount();
      int[] codes = column.getCodes();
      for (int row = 0; row < rowCount; row++) {
        target[row] = target[row] * entryCount + codes[row];
      }
    }
    return result;
  }

  /**
   * Returns the results of all combinations, once as many rows of their dictionaries have passed.
   */
  private @Nullable Dictionary findDictionary(Batch batch) {
    long combinationCount = 1;
    for (int index = 0; index < columnIndexes.length; index++) {
      Dictionary dictionary =
          batch.getColumn(columnIndexes[index]) instanceof DictionaryVector column
              ? column.getDictionary()
              : booleanCodes[index] == null ? null : booleans;
      if (dictionary == null) {
        return null;
      }
      if (dictionary != dictionaries[index]) {
        dictionaries[index] = dictionary;
        combined = null;
        seenRowCount = 0;
      }
      combinationCount *= dictionary.getEntryCount();
      if (combinationCount > context.getRowLimit()) {
        return null;
      }
    }
    seenRowCount += batch.getRowCount();
    if (combined == null
        && !hasFailed
        && seenRowCount >= combinationCount
        && batch.getRowCount() > 1) {
      combineEntries(batch.getColumnCount(), (int) combinationCount);
    }
    return combined;
  }

  private static Dictionary createBooleanDictionary() {
    Int64Vector entries = new Int64Vector();
    entries.appendLong(0);
    entries.appendLong(1);
    entries.appendNull();
    return new Dictionary(entries, true);
  }

  private DictionaryVector encodeBooleans(int index, Batch batch) {
    ExpressionCounters.COMBINED_BOOLEAN_BATCHES.increment();
    Int64Vector column = (Int64Vector) batch.getColumn(columnIndexes[index]);
    DictionaryVector encoded = Objects.requireNonNull(booleanCodes[index]);
    int[] codes = encoded.resetRows(booleans, batch.getRowCount());
    long[] values = column.getValues();
    for (int row = 0, count = batch.getRowCount(); row < count; row++) {
      codes[row] = column.isNull(row) ? NULL_BOOLEAN_CODE : (int) values[row];
    }
    return encoded;
  }

  private void combineEntries(int columnCount, int combinationCount) {
    Batch combinations = new Batch(columnCount);
    combinations.setRowCount(combinationCount);
    int stride = combinationCount;
    for (int index = 0; index < columnIndexes.length; index++) {
      Dictionary dictionary = Objects.requireNonNull(dictionaries[index]);
      DictionaryVector column = new DictionaryVector();
      int[] codes = column.resetRows(dictionary, combinationCount);
      stride /= dictionary.getEntryCount();
      for (int row = 0; row < combinationCount; row++) {
        codes[row] = row / stride % dictionary.getEntryCount();
      }
      combinations.setColumn(columnIndexes[index], column);
    }
    if (combinationEvaluator == null) {
      combinationEvaluator = expression.createEvaluator(context);
    }
    try {
      FlatVector values = combinationEvaluator.evaluateFlat(combinations);
      context.addCacheBytes(values.getUsedBytes() - cacheBytes);
      cacheBytes = values.getUsedBytes();
      FlatVector entries = expression.getType().createVector();
      entries.appendRange(values, 0, combinationCount);
      combined = new Dictionary(entries, false);
    } catch (QueryException exception) {
      context.rethrowResourceError(exception);
      hasFailed = true;
    }
  }
}
