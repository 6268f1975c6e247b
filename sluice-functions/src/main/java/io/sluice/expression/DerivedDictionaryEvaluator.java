package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.runtime.error.QueryException;
import org.jspecify.annotations.Nullable;

/**
 * Maps a dictionary to one of results, so that rows keep their codes. A dictionary is immutable, so
 * all entries are mapped, a bounded number for each batch. If one of them raises an error, the
 * dictionary is evaluated by rows instead, where only entries that occur raise it.
 */
final class DerivedDictionaryEvaluator extends PerCodeEvaluator {
  private static final int MAX_ENTRIES_PER_ROW = 4;
  private static final int MAX_CHUNKS_PER_BATCH = 4;
  private static final long MAX_DICTIONARY_BYTES = 16 << 20;

  private final DictionaryVector result = new DictionaryVector();
  private @Nullable FlatVector mappedEntries;
  private @Nullable Dictionary derived;
  private boolean abandoned;

  DerivedDictionaryEvaluator(
      CompiledExpression expression, EvaluationContext context, CompiledExpression inner) {
    super(expression, context, inner);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    DictionaryVector column = findCachedColumn(batch);
    if (column == null || derived == null) {
      return rowEvaluator.evaluate(batch);
    }
    int rowCount = batch.getRowCount();
    System.arraycopy(column.getCodes(), 0, result.resetRows(derived, rowCount), 0, rowCount);
    result.setCodeBounds(column.getMinCode(), column.getMaxCode());
    return result;
  }

  @Override
  void clearCache() {
    mappedEntries = null;
    derived = null;
    abandoned = false;
  }

  @Override
  boolean fillCache(DictionaryVector column, long seenRowCount) {
    Dictionary source = column.getDictionary();
    if (derived == null
        && !abandoned
        && context.getResumableRowId() == EvaluationContext.NOT_RESUMABLE
        && source.getEntryCount() <= seenRowCount * MAX_ENTRIES_PER_ROW) {
      FlatVector mapped =
          mappedEntries != null ? mappedEntries : expression.getType().createVector();
      abandoned = !mapEntries(source, mapped);
      mappedEntries = abandoned ? null : mapped;
      setCacheBytes(abandoned ? 0 : mapped.getRetainedBytes());
      if (!abandoned && mapped.getRowCount() == source.getEntryCount()) {
        derived = new Dictionary(mapped, false);
      }
    }
    return derived != null;
  }

  /** Appends the results of the next entries; returns false after an error or at the size limit. */
  private boolean mapEntries(Dictionary source, FlatVector mapped) {
    for (int chunk = 0;
        chunk < MAX_CHUNKS_PER_BATCH && mapped.getRowCount() < source.getEntryCount();
        chunk++) {
      int count = Math.min(context.getRowLimit(), source.getEntryCount() - mapped.getRowCount());
      FlatVector entries = source.getValues();
      if (count < source.getEntryCount()) {
        entries = startEntries(source);
        entries.appendRange(source.getValues(), mapped.getRowCount(), count);
      }
      try {
        mapped.appendRange(evaluateEntries(entries), 0, count);
      } catch (QueryException exception) {
        context.rethrowResourceError(exception);
        return false;
      }
      if (mapped.getUsedBytes() > MAX_DICTIONARY_BYTES) {
        return false;
      }
    }
    return true;
  }
}
