package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import org.jspecify.annotations.Nullable;

/**
 * Maps a dictionary to one of results, so that rows keep their codes. A dictionary is immutable, so
 * all entries are mapped, a bounded number for each batch. If one of them raises an error, the
 * dictionary is evaluated by rows instead, where only entries that occur raise it.
 *
 * <p>Codes are in the order of first occurrence, so short-lived values, such as the attributes of a
 * session, have a narrow range in each batch. Of a large dictionary, only that range is mapped.
 */
final class DerivedDictionaryEvaluator extends PerCodeEvaluator {
  private static final int MAX_ENTRIES_PER_ROW = 4;
  private static final int MAX_CHUNKS_PER_BATCH = 4;
  private static final int MIN_ROWS_PER_RANGE_ENTRY = 2;
  private static final long MAX_DICTIONARY_BYTES = 16 << 20;

  private final DictionaryVector result = context.createCodeBuffer();
  private @Nullable FlatVector mappedEntries;
  private @Nullable Dictionary derived;
  private boolean abandoned;
  private boolean hasRangeFailed;

  DerivedDictionaryEvaluator(
      CompiledExpression expression, EvaluationContext context, CompiledExpression inner) {
    super(expression, context, inner);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (batch.getColumn(expression.getColumnIndexes()[0]) instanceof DictionaryVector encoded
        && tryMapRange(encoded)) {
      return result;
    }
    DictionaryVector column = findCachedColumn(batch);
    if (column == null || derived == null) {
      return rowEvaluator.evaluate(batch);
    }
    result.copyCodes(column, derived);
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
      abandoned = !mapEntries(source, mapped) || !trySetCacheBytes(mapped.getRetainedBytes());
      mappedEntries = abandoned ? null : mapped;
      if (abandoned) {
        releaseCacheBytes();
      } else if (mapped.getRowCount() == source.getEntryCount()) {
        derived = new Dictionary(mapped, false);
      }
    }
    return derived != null;
  }

  /**
   * Sets the result to a dictionary for only the rows of {@code column}, if their codes are dense.
   */
  private boolean tryMapRange(DictionaryVector column) {
    Dictionary source = column.getDictionary();
    if (hasRangeFailed
        || source.getEntryCount() <= MAX_CHUNKS_PER_BATCH * Batch.MAX_ROW_COUNT
        || context.getResumableRowId() != EvaluationContext.NOT_RESUMABLE) {
      return false;
    }
    int rowCount = column.getRowCount();
    int[] codes = column.getCodes();
    int minCode = Integer.MAX_VALUE;
    int maxCode = 0;
    for (int row = 0; row < rowCount; row++) {
      minCode = Math.min(minCode, codes[row]);
      maxCode = Math.max(maxCode, codes[row]);
    }
    int entryCount = maxCode - minCode + 1;
    if (entryCount > rowCount / MIN_ROWS_PER_RANGE_ENTRY) {
      return false;
    }
    FlatVector mapped = expression.getType().createVector();
    hasRangeFailed = !appendResults(source, minCode, entryCount, mapped);
    int[] target = result.resetRows(new Dictionary(mapped, false), rowCount);
    for (int row = 0; row < rowCount; row++) {
      target[row] = codes[row] - minCode;
    }
    return !hasRangeFailed;
  }

  /** Appends the results of the next entries; returns false after an error or at the size limit. */
  private boolean mapEntries(Dictionary source, FlatVector mapped) {
    for (int chunk = 0;
        chunk < MAX_CHUNKS_PER_BATCH && mapped.getRowCount() < source.getEntryCount();
        chunk++) {
      int count = Math.min(context.getRowLimit(), source.getEntryCount() - mapped.getRowCount());
      if (!appendResults(source, mapped.getRowCount(), count, mapped)) {
        return false;
      }
    }
    return true;
  }

  private boolean appendResults(Dictionary source, int startCode, int count, FlatVector mapped) {
    FlatVector entries = source.getValues();
    if (count < source.getEntryCount()) {
      entries = startEntries(source);
      entries.appendRange(source.getValues(), startCode, count);
    }
    FlatVector results = tryEvaluateEntries(entries);
    if (results == null) {
      return false;
    }
    mapped.appendRange(results, 0, count);
    return mapped.getUsedBytes() <= MAX_DICTIONARY_BYTES;
  }
}
