package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.StoredRows;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Looks up each code in the worker's {@link DictionaryMapping} of an expression. If that lacks
 * entries of a dictionary, each batch adds about as many as it has rows, for later queries. Scanned
 * strings without a dictionary use a {@link RowMapping}.
 */
final class MappingEvaluator extends PerCodeEvaluator {
  private static final int MIN_ENTRIES_PER_BATCH = 256;

  /** A batch of longer entries could exhaust the memory of a query that has few of them. */
  private static final int MAX_ENTRY_BYTES = 1024;

  /** The cache's key retains the expression. */
  private static final int MAX_NODE_COUNT = 64;

  private final DictionaryVector encoded = context.createCodeBuffer();
  private @Nullable Object sourceKey;

  /** Weak, because only the cache accounts for it. */
  private WeakReference<RowMapping> rowMappingReference = new WeakReference<>(null);

  private int[] sourceRows = {};
  private DictionaryMapping.@Nullable Entry entry;
  private DictionaryMapping.@Nullable Snapshot snapshot;

  MappingEvaluator(
      CompiledExpression expression, EvaluationContext context, CompiledExpression inner) {
    super(expression, context, inner);
  }

  /** Predicates are left out, since their operands differ from query to query. */
  static boolean acceptsCall(Expression.Call call) {
    DataType columnType = Expressions.collectColumns(call).iterator().next().type();
    return (call.type().getLayout() == Layout.BYTES || columnType.getLayout() == Layout.BYTES)
        && !call.type().equals(DataType.BOOLEAN)
        && Expressions.countNodes(call) <= MAX_NODE_COUNT;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (batch.getColumn(expression.getColumnIndexes()[0]) instanceof BytesVector strings
        && strings.findStoredRows() instanceof StoredRows rows) {
      return evaluateStoredRows(batch, rows);
    }
    if (!(findCachedColumn(batch) instanceof DictionaryVector column
        && snapshot instanceof DictionaryMapping.Snapshot mapped)) {
      return rowEvaluator.evaluate(batch);
    }
    int rowCount = batch.getRowCount();
    if (mapped.resultCodes() instanceof int[] resultCodes) {
      int[] codes = encoded.resetRows(mapped.results(), rowCount);
      RowKernels.lookUpInts(
          resultCodes, mapped.sourceCount(), column.getCodes(), 0, 0, rowCount, codes);
      return encoded;
    }
    encoded.copyCodes(column, mapped.results());
    if (encoded.getLayout() != Layout.INT64) {
      return encoded;
    }
    Int64Vector longs = (Int64Vector) flattenVector(encoded);
    if (mapped.lowerBound() <= mapped.upperBound() && !expression.getType().isFloatingPoint()) {
      longs.setBounds(mapped.lowerBound(), mapped.upperBound());
    }
    return longs;
  }

  private ColumnVector evaluateStoredRows(Batch batch, StoredRows rows) {
    if (rows.getSourceKey() != sourceKey) {
      sourceKey = rows.getSourceKey();
      rowMappingReference =
          new WeakReference<>(context.findRowMapping(expression.getSource(), rows));
    }
    RowMapping rowMapping = rowMappingReference.get();
    if (rowMapping == null || rowMapping.isRejected()) {
      return rowEvaluator.evaluate(batch);
    }
    int rowCount = batch.getRowCount();
    sourceRows = reserveLength(sourceRows, rowCount);
    rows.listSourceRows(sourceRows);
    if (rowMapping.tryReadRows(sourceRows, rowCount, encoded)) {
      ExpressionCounters.ROW_MAPPING_HITS.increment();
      return encoded.getLayout() == Layout.BYTES ? encoded : flattenVector(encoded);
    }
    FlatVector results = rowEvaluator.evaluateFlat(batch);
    rowMapping.addRows(sourceRows, rowCount, results);
    return results;
  }

  @Override
  void clearCache() {
    entry = null;
    snapshot = null;
  }

  /** Only the first batch of a dictionary adopts a mapping, so consumers see one encoding. */
  @Override
  boolean fillCache(DictionaryVector column, long seenRowCount) {
    Dictionary source = column.getDictionary();
    boolean isFirstBatch = seenRowCount == column.getRowCount();
    if (isFirstBatch
        && source.getDomainId() != Dictionary.NO_DOMAIN
        && source.getMaxStringBytes() <= MAX_ENTRY_BYTES) {
      entry = context.findMapping(expression.getSource(), source.getDomainId());
    }
    if (snapshot == null && entry instanceof DictionaryMapping.Entry cached) {
      extendMapping(cached, source, Math.max(MIN_ENTRIES_PER_BATCH, column.getRowCount()));
      if (isFirstBatch
          && cached.mapping().findSnapshot() instanceof DictionaryMapping.Snapshot latest
          && latest.sourceCount() >= source.getEntryCount()
          && latest.byteCount() <= cached.maxBytes()
          && trySetCacheBytes(latest.byteCount())) {
        ExpressionCounters.DICTIONARY_MAPPING_HITS.increment();
        snapshot = latest;
      }
    }
    return snapshot != null;
  }

  private void extendMapping(DictionaryMapping.Entry cached, Dictionary source, int maxCount) {
    DictionaryMapping mapping = cached.mapping();
    int startCode = mapping.getSourceCount();
    int count =
        Math.min(source.getEntryCount() - startCode, Math.min(maxCount, context.getRowLimit()));
    if (count <= 0
        || mapping.isRejected()
        || context.getResumableRowId() != EvaluationContext.NOT_RESUMABLE) {
      return;
    }
    long previousBytes = mapping.getRetainedBytes();
    boolean isExtended = false;
    try {
      FlatVector entries = startEntries(source);
      entries.appendRange(source.getValues(), startCode, count);
      if (tryEvaluateEntries(entries) instanceof FlatVector results
          && results.getUsedBytes() <= cached.maxBytes()) {
        mapping.appendResults(startCode, results);
        isExtended = mapping.getRetainedBytes() <= cached.maxBytes();
      }
    } finally {
      if (!isExtended) {
        ExpressionCounters.REJECTED_DICTIONARY_MAPPINGS.increment();
        mapping.rejectResults();
      }
      if (mapping.getRetainedBytes() != previousBytes) {
        cached.resizeAction().run();
      }
    }
  }
}
