package io.sluice.execution.join;

import static java.util.Objects.requireNonNull;

import io.sluice.execution.reuse.JoinTableLookup;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.RowStore;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link JoinTable} that has outlived its query. Any number of queries read it at
 * once. Its pages never return to the page pool, so eviction cannot invalidate a reader.
 *
 * @param domainIds those of the dictionaries of the columns
 * @param retainedBytes includes the dictionaries of the columns
 */
record IndexedRows(
    RowStore rows,
    int rowCount,
    @Nullable CodedColumn codedKey,
    @Nullable JoinIndex codeIndex,
    @Nullable KeyFilter codeFilter,
    @Nullable JoinIndex valueIndex,
    List<KeyFilter> valueFilters,
    List<Long> domainIds,
    long retainedBytes)
    implements JoinTableLookup.Table {
  @Override
  public long getRetainedBytes() {
    return retainedBytes;
  }

  @Override
  public boolean hasDictionary(LongPredicate testedIds) {
    return domainIds.stream().anyMatch(testedIds::test);
  }

  boolean hasUniqueKeys() {
    return requireNonNull(codeIndex != null ? codeIndex : valueIndex).isUnique();
  }
}
