package io.sluice.execution.reuse;

import io.sluice.columnar.Dictionary;
import io.sluice.columnar.StoredRows;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.QueryContext;
import io.sluice.expression.DictionaryMapping;
import io.sluice.expression.RowMapping;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.storage.source.PartIds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's access to its worker's {@link DictionaryMapping}s. A query service. Thread-safe.
 */
public final class MappingLookup implements DictionaryMapping.Cache {
  /** A statement that runs once does not repay the entries that its rows lack. */
  private static final int MIN_REQUEST_COUNT = 2;

  /** Each instance of a query makes a request of its own for the same rows. */
  private static final int MIN_ROW_REQUEST_COUNT = 4;

  /** Evaluating an entry costs about as much as scanning this many rows. */
  private static final int ROWS_PER_ENTRY = 32;

  /** Each instance that reads a mapping reserves it. */
  private static final int QUERY_BYTES_PER_MAPPING_BYTE = 64;

  /** A mapping's arrays grow in one step. */
  private static final long MAX_MAPPING_BYTES = 16 << 20;

  private static final int BYTES_PER_NODE = 64;

  record CachedMapping(DictionaryMapping mapping, long domainId, long expressionBytes)
      implements CachedResult {
    @Override
    public boolean hasDictionary(LongPredicate domainIds) {
      return domainIds.test(domainId);
    }

    @Override
    public long getSourceRowCount() {
      return (long) ROWS_PER_ENTRY * mapping.getSourceCount();
    }

    @Override
    public long getRetainedBytes() {
      return mapping.getRetainedBytes() + expressionBytes;
    }

    @Override
    public boolean isRejected() {
      return mapping.isRejected();
    }
  }

  record CachedRowMapping(RowMapping mapping, long expressionBytes) implements CachedResult {
    @Override
    public long getSourceRowCount() {
      return isRejected() ? 1 : (long) ROWS_PER_ENTRY * mapping.getRowCount();
    }

    @Override
    public long getRetainedBytes() {
      return RowMapping.estimateBytes(isRejected() ? 0 : mapping.getRowCount()) + expressionBytes;
    }

    @Override
    public boolean isRejected() {
      return mapping.isRejected();
    }
  }

  private final StateCache cache;
  private final QueryContext query;
  private final long startErasureCount;

  public MappingLookup(StateCache cache, QueryContext query) {
    this.cache = cache;
    this.query = query;
    this.startErasureCount = cache.getErasureCount();
  }

  @Override
  public DictionaryMapping.@Nullable Entry findEntry(Expression expression, long domainId) {
    StateKey key = createKey(expression, List.of(), domainId);
    CachedMapping found = (CachedMapping) cache.findResult(key, _ -> true);
    if (found == null
        && (cache.isMemoryShort() || cache.countRequest(key.hashCode()) < MIN_REQUEST_COUNT)) {
      return null;
    }
    CachedMapping cached =
        found != null
            ? found
            : new CachedMapping(
                new DictionaryMapping(expression.type()),
                domainId,
                (long) BYTES_PER_NODE * Expressions.countNodes(expression));
    Runnable storeAction =
        () ->
            cache.replaceResult(
                key, cached, query.getTaskGroup().getTenant(), PartIds.NONE, startErasureCount);
    if (found == null) {
      cache.resetRequests(key.hashCode());
      storeAction.run();
    }
    long maxBytes =
        Math.min(
            cache.getMaxStateBytes(),
            query.getMemory().getMaxBytes() / QUERY_BYTES_PER_MAPPING_BYTE);
    return new DictionaryMapping.Entry(
        cached.mapping(), Math.min(MAX_MAPPING_BYTES, maxBytes), storeAction);
  }

  @Override
  public @Nullable RowMapping findRowMapping(Expression expression, StoredRows rows) {
    int rowCount = rows.getSourceRowCount();
    if (RowMapping.estimateBytes(rowCount)
        > Math.min(MAX_MAPPING_BYTES, cache.getMaxStateBytes())) {
      return null;
    }
    StateKey key = createKey(expression, rows.getSourceKey(), Dictionary.NO_DOMAIN);
    CachedResult found =
        cache.findOrAdmitResult(
            key,
            MIN_ROW_REQUEST_COUNT,
            () ->
                new CachedRowMapping(
                    new RowMapping(expression.type(), rowCount),
                    (long) BYTES_PER_NODE * Expressions.countNodes(expression)),
            query.getTaskGroup().getTenant());
    return found == null ? null : ((CachedRowMapping) found).mapping();
  }

  /** The key has no index of a column or a parameter, so that all statements share a mapping. */
  private StateKey createKey(Expression expression, Object sourceKey, long domainId) {
    List<Value> operands = new ArrayList<>();
    Expression shape =
        Expressions.rewriteBottomUp(
            expression,
            node ->
                switch (node) {
                  case Expression.Call _ -> node;
                  case Expression.ColumnReference _ ->
                      new Expression.ColumnReference(0, node.type());
                  case Expression.Constant constant -> addOperand(constant.value(), node, operands);
                  case Expression.Parameter parameter ->
                      addOperand(query.getParameters().get(parameter.index()), node, operands);
                });
    var fragment =
        new FragmentKey(
            FragmentDefinition.MAPPINGS, -1, operands, query.getFormatSettings(), List.of());
    return new StateKey(
        fragment,
        fragment.hashCode(),
        List.of(new StateKey.Rows(List.of(shape, sourceKey), domainId, 0, 0)));
  }

  private static Expression addOperand(Value value, Expression literal, List<Value> operands) {
    operands.add(value);
    return new Expression.Parameter(operands.size(), literal.type());
  }
}
