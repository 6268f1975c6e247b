package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.runtime.error.QueryException;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic expression over one column, which a subclass evaluates for each code when the
 * column is dictionary-encoded. Its cache belongs to the latest dictionary, and is built only after
 * enough rows of that dictionary have passed to pay for it.
 */
abstract class PerCodeEvaluator extends Evaluator {
  Evaluator rowEvaluator;
  private final CompiledExpression inner;
  private final int columnIndex;
  private @Nullable Dictionary dictionary;
  private @Nullable Batch entryBatch;
  private @Nullable FlatVector entries;
  private long seenRowCount;
  private long cacheBytes;
  private boolean hasFailed;

  PerCodeEvaluator(
      CompiledExpression expression, EvaluationContext context, CompiledExpression inner) {
    super(expression, context);
    this.inner = inner;
    this.rowEvaluator = inner.createEvaluator(context);
    this.columnIndex = expression.getColumnIndexes()[0];
  }

  /** Drops the cache of the previous dictionary. */
  abstract void clearCache();

  /** Extends the cache for {@code column}, and returns whether it now covers all its rows. */
  abstract boolean fillCache(DictionaryVector column, long seenRowCount);

  /** Returns the column if the cache covers it, and null if the batch is evaluated by rows. */
  final @Nullable DictionaryVector findCachedColumn(Batch batch) {
    if (!(batch.getColumn(columnIndex) instanceof DictionaryVector column)) {
      return null;
    }
    if (column.getDictionary() != dictionary) {
      dictionary = column.getDictionary();
      seenRowCount = 0;
      releaseCacheBytes();
      clearCache();
    }
    seenRowCount += batch.getRowCount();
    return fillCache(column, seenRowCount) ? column : null;
  }

  /** Returns an empty buffer for the entries that {@link #evaluateEntries} then reads. */
  final FlatVector startEntries(Dictionary source) {
    if (entries == null) {
      entries = context.createInputBuffer(source.getValues().getLayout());
    }
    entries.clear();
    return entries;
  }

  final FlatVector evaluateEntries(FlatVector values) {
    if (entryBatch == null) {
      context.addCacheBytes((long) Long.BYTES * columnIndex);
      entryBatch = new Batch(columnIndex + 1);
    }
    entryBatch.setColumn(columnIndex, values);
    entryBatch.setRowCount(values.getRowCount());
    Batch batch = entryBatch;
    return rowEvaluator.evaluateFlat(batch);
  }

  /**
   * Evaluates entries that no row may have, or returns null if that has ever raised an error. An
   * error can leave a kernel partly initialized, so its evaluator is replaced.
   */
  final @Nullable FlatVector tryEvaluateEntries(FlatVector values) {
    try {
      return hasFailed ? null : evaluateEntries(values);
    } catch (QueryException exception) {
      context.rethrowResourceError(exception);
      hasFailed = true;
      rowEvaluator = inner.createEvaluator(context);
      return null;
    }
  }

  /** Returns false, and changes nothing, if the cache may not grow to {@code byteCount}. */
  final boolean trySetCacheBytes(long byteCount) {
    if (!context.tryAddCodeCacheBytes(byteCount - cacheBytes)) {
      return false;
    }
    cacheBytes = byteCount;
    return true;
  }

  final void releaseCacheBytes() {
    trySetCacheBytes(0);
  }
}
