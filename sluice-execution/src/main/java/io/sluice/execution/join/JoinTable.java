package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.execution.rows.AppendBuffers;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.RuntimeFilter;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The right rows of a join, and their indexes. It is filled by one thread at a time, indexed
 * through a {@link BuildSchedule}, and then only read.
 *
 * <p>If the only key arrived as codes of one dictionary, the table indexes those codes, which needs
 * no hashing. Its index of values is then built only if a left key has another encoding.
 */
final class JoinTable {
  /** The memory that indexing needs for each row, which is reserved along with the row. */
  private static final int INDEX_BYTES_PER_ROW = 24;

  /** A smaller table stays in memory whatever the pressure, because spilling needs as much. */
  private static final long MIN_SPILL_BYTES = 1 << 20;

  /** Each instance needs about this much to join the partitions of an evicted table. */
  private static final long MIN_EVICTION_BYTES = 4 << 20;

  /** The objects of a table besides their arrays. */
  private static final int CONTENT_OBJECT_BYTES = 2048;

  private final JoinFactory join;
  private final boolean concurrent;
  private final QueryContext query;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final RowStore rows;
  private final StateArena matchArena;
  private final PagedBits matchedRows;

  /** By filter id. A cached table has none, because they may depend on parameters. */
  private final Map<Integer, RangeScanFilter> rangeFilters = new LinkedHashMap<>();

  /** By the index whose chains they sort. They may depend on parameters, so none is cached. */
  private final Map<KeyIndex, SortedChains> sortedChains = new HashMap<>();

  private int rowCount;
  private @Nullable CodedColumn codedKey;
  private @Nullable JoinIndex codeIndex;
  private @Nullable KeyFilter codeFilter;
  private @Nullable BuildSchedule valueSchedule;
  private @Nullable JoinIndex valueIndex;

  private boolean hasScheduledValueIndex;
  private volatile boolean hasSeenOtherDomain;

  /** One for each runtime filter. Null until they and the index of values are complete. */
  private volatile @Nullable List<KeyFilter> valueFilters;

  /** An index that is complete once {@code schedule} has run. */
  record SortedChains(RangeIndex index, BuildSchedule schedule, StateArena arena) {}

  /** {@code concurrent} tells whether several threads index and probe the table. */
  JoinTable(JoinFactory join, boolean concurrent, QueryContext query) {
    this(join, concurrent, query, null);
  }

  private JoinTable(
      JoinFactory join, boolean concurrent, QueryContext query, @Nullable RowStore cachedRows) {
    this.concurrent = concurrent;
    this.join = join;
    this.query = query;
    this.memory = query.getMemory().createAccount();
    this.arena = new StateArena(memory, query.getMemory().getPool().getPagePool());
    this.rows =
        cachedRows != null
            ? cachedRows
            : new RowStore(join.rightTypes, join.rightEncodings::get, arena);
    this.matchArena =
        new StateArena(
            query.getMemory().createAccount(), query.getMemory().getPool().getPagePool());
    this.matchedRows = new PagedBits(matchArena, concurrent);
  }

  /**
   * Returns an indexed table of cached {@code content}, or null if memory is short. The query
   * reserves the content as if it had built it, because the cache may evict it at any time.
   */
  static @Nullable JoinTable tryOpenContent(
      JoinFactory join, boolean concurrent, QueryContext query, IndexedRows content) {
    JoinTable table = new JoinTable(join, concurrent, query, content.rows());
    if (!table.arena.tryReserveBytes(content.retainedBytes())) {
      return null;
    }
    table.rowCount = content.rowCount();
    table.codedKey = content.codedKey();
    table.codeIndex = content.codeIndex();
    table.codeFilter = content.codeFilter();
    if (content.valueIndex() != null) {
      table.valueIndex = content.valueIndex();
      table.valueFilters = content.valueFilters();
      table.valueSchedule = new BuildSchedule(() -> {});
    }
    return table;
  }

  /** Takes the rows and the complete indexes out of the query's memory. Only closing may follow. */
  IndexedRows detachContent() {
    long retainedBytes = CONTENT_OBJECT_BYTES + arena.getReservedBytes();
    List<Long> domainIds = new ArrayList<>();
    for (int index = 0; index < join.rightTypes.size(); index++) {
      if (rows.getColumn(index) instanceof CodedColumn coded) {
        retainedBytes += coded.getDictionary().getValues().getRetainedBytes();
        domainIds.add(coded.getDictionary().getDomainId());
      }
    }
    arena.detachStructures();
    List<KeyFilter> filters = valueFilters;
    return new IndexedRows(
        rows,
        rowCount,
        codedKey,
        codeIndex,
        codeFilter,
        filters == null ? null : valueIndex,
        filters == null ? List.of() : filters,
        domainIds,
        retainedBytes);
  }

  /** Records that the keys of {@code left} are looked up by value. */
  void recordValueProbe(Batch left) {
    if (!hasSeenOtherDomain
        && join.keys.size() == 1
        && left.getColumn(join.leftKeyIndexes[0]) instanceof DictionaryVector encoded
        && encoded.getDictionary().getDomainId() != Dictionary.NO_DOMAIN) {
      hasSeenOtherDomain = true;
    }
  }

  /** Returns whether left keys had codes of a shared dictionary that the table does not index. */
  boolean hasSeenOtherDomain() {
    return hasSeenOtherDomain;
  }

  /** Returns whether this query has started to build the index of values. */
  boolean hasScheduledValueIndex() {
    return hasScheduledValueIndex;
  }

  /**
   * Appends {@code batch}, or returns false after a bounded amount of preparation for it.
   *
   * @param buffers what has prepared {@code batch}, if anything
   * @param spillWaker called if the pool asks for a spill
   */
  boolean tryAppendBatch(Batch batch, @Nullable AppendBuffers buffers, Waker spillWaker) {
    if (!rows.prepareAppend(batch)) {
      return false;
    }
    arena.reserveBytes(getIndexBytesPerRow() * batch.getRowCount());
    if (buffers == null) {
      rows.appendBatch(batch);
    } else {
      rows.appendBatch(batch, buffers);
    }
    rowCount += batch.getRowCount();
    if (arena.getReservedBytes() >= MIN_SPILL_BYTES) {
      memory.markSpillable(spillWaker);
    }
    return true;
  }

  long getReservedBytes() {
    return arena.getReservedBytes();
  }

  boolean mustSpill() {
    return (arena.isExhausted() && arena.getReservedBytes() >= MIN_SPILL_BYTES)
        || rowCount >= RowStore.MAX_ROW_COUNT;
  }

  /** Ends appending, and adds to {@code schedule} the work that makes the table readable. */
  void scheduleIndex(BuildSchedule schedule) {
    memory.markUnspillable();
    arena.reserveBytes(-getIndexBytesPerRow() * rowCount);
    if (join.needsNullRow()) {
      rows.appendNullRow();
    }
    rows.finishAppends();
    if (join.type.tracksRightMatches()) {
      matchedRows.scheduleAllocation(schedule, rowCount / Long.SIZE + 1);
    }
    join.filterBounds.forEach((filterId, bound) ->
        rangeFilters.put(
            filterId, new RangeScanFilter(bound, join.leftTypes.size(), this, query, schedule)));
    if (!join.alternatives.isEmpty()) {
      valueIndex = new AlternativeIndex(join, this, query, schedule);
    } else if (join.keys.isEmpty()) {
      valueIndex = new RangeIndex(join, this, null, arena, query, schedule);
    } else if (join.keys.size() == 1
        && rows.getColumn(join.rightKeyIndexes[0]) instanceof CodedColumn key) {
      codedKey = key;
      codeIndex = new KeyIndex(join, this, new ReadableColumn[] {key.viewCodes()}, true, schedule);
      if (!join.runtimeFilters.isEmpty()) {
        schedule.addAction(() ->
            codeFilter =
                new KeyFilter(
                    join.keys.getFirst(),
                    key.viewCodes(),
                    hasOneUniqueKey(codeIndex),
                    this,
                    schedule));
      }
    } else {
      scheduleValueIndex(schedule);
    }
  }

  /**
   * Lets the pool request the eviction of the indexed table, unless it is small. That also spills
   * all remaining left rows, so it is a last resort.
   */
  void permitEviction(Waker waker) {
    if (arena.getReservedBytes() >= MIN_EVICTION_BYTES) {
      memory.markSpillableAsLastResort(waker);
    }
  }

  boolean isEvictionRequested() {
    return memory.isSpillRequested();
  }

  /** Returns the work that adds the index of values to a table with an index of codes. */
  synchronized BuildSchedule getValueSchedule(Waker phaseWaker) {
    if (valueSchedule == null) {
      valueSchedule = new BuildSchedule(phaseWaker);
      scheduleValueIndex(valueSchedule);
    }
    return valueSchedule;
  }

  /** Returns the sorted form of the chains of {@code keys}, or null if memory is short. */
  synchronized @Nullable SortedChains trySortChains(KeyIndex keys, Waker phaseWaker) {
    if (!sortedChains.containsKey(keys)) {
      var chainArena =
          new StateArena(
              query.getMemory().createAccount(), query.getMemory().getPool().getPagePool());
      long byteCount = RangeIndex.estimateKeyedRowBytes(join.rangeBounds.size()) * rowCount;
      // As much again must remain for the other operators, because the index cannot spill.
      if (!chainArena.tryReserveBytes(2 * byteCount)) {
        chainArena.releaseAll();
        return null;
      }
      chainArena.reserveBytes(-2 * byteCount);
      FastPath.JOIN_SORTED_CHAINS.recordUse();
      var schedule = new BuildSchedule(phaseWaker);
      var index = new RangeIndex(join, this, keys, chainArena, query, schedule);
      sortedChains.put(keys, new SortedChains(index, schedule, chainArena));
    }
    return sortedChains.get(keys);
  }

  /** Returns the rows. In an outer join, the row after the last one has only NULLs. */
  RowStore getRows() {
    return rows;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns how many rows make a batch of ordinary size, even if they are the longest. */
  int getStepRowCount() {
    return Math.clamp(
        Batch.TARGET_BYTE_COUNT / Math.max(1, rows.getMaxStringBytes()), 1, Batch.MAX_ROW_COUNT);
  }

  boolean isConcurrent() {
    return concurrent;
  }

  ReadableColumn[] getColumns(int[] indexes) {
    ReadableColumn[] columns = new ReadableColumn[indexes.length];
    Arrays.setAll(columns, index -> rows.getColumn(indexes[index]));
    return columns;
  }

  /** Returns the rows that have matched, if the join type tracks them. */
  PagedBits getMatchedRows() {
    return matchedRows;
  }

  /** Returns whether {@link #getCodeIndex} and {@link #getCodeFilter} apply to {@code leftKey}. */
  boolean sharesKeyDictionary(ColumnVector leftKey) {
    return codedKey != null && codedKey.hasComparableCodes(leftKey);
  }

  @Nullable JoinIndex getCodeIndex() {
    return codeIndex;
  }

  @Nullable KeyFilter getCodeFilter() {
    return codeFilter;
  }

  JoinIndex getValueIndex() {
    return Objects.requireNonNull(valueIndex);
  }

  /** Returns the filter for a position in the join's runtime filters, if it is built. */
  @Nullable KeyFilter getValueFilter(int filterIndex) {
    List<KeyFilter> filters = valueFilters;
    return filters == null ? null : filters.get(filterIndex);
  }

  Map<Integer, RangeScanFilter> getRangeFilters() {
    return rangeFilters;
  }

  /** Returns the keys for a position in the join's runtime filters if there are few, or null. */
  @Nullable ColumnVector listFewKeys(int filterIndex) {
    int keyIndex = join.rightKeyIndexes[join.runtimeFilters.get(filterIndex).index()];
    return rowCount == 0
            || rowCount > Math.min(ScanFilter.MAX_LISTED_VALUE_COUNT, getStepRowCount())
        ? null
        : RightColumns.gatherColumn(rows.getColumn(keyIndex), 0, rowCount);
  }

  /** Returns the arena, which only serial phases of the schedule may use. */
  StateArena getArena() {
    return arena;
  }

  void close() {
    releaseRows().releaseAll();
  }

  /** Releases all but {@link #getMatchedRows}, and returns the arena of those. */
  synchronized StateArena releaseRows() {
    sortedChains.values().forEach(chains -> chains.arena().releaseAll());
    sortedChains.clear();
    arena.releaseAll();
    memory.releaseAll();
    return matchArena;
  }

  private long getIndexBytesPerRow() {
    if (join.alternatives.isEmpty() && join.keys.isEmpty()) {
      return RangeIndex.estimateRowBytes(join.rangeBounds.size());
    }
    return Math.max(
        INDEX_BYTES_PER_ROW,
        AlternativeIndex.BYTES_PER_ROW_AND_ALTERNATIVE * join.alternatives.size());
  }

  private void scheduleValueIndex(BuildSchedule schedule) {
    hasScheduledValueIndex = true;
    ReadableColumn[] keyColumns = getColumns(join.rightKeyIndexes);
    for (ReadableColumn column : keyColumns) {
      if (column instanceof CodedColumn coded) {
        schedule.addSerialPhase(rowCount, 4 * Batch.MAX_ROW_COUNT, coded::extendBounds);
      }
    }
    schedule.addAction(() -> {
      valueIndex = new KeyIndex(join, this, keyColumns, false, schedule);
      schedule.addAction(() -> scheduleValueFilters(keyColumns, schedule));
    });
  }

  private void scheduleValueFilters(ReadableColumn[] keyColumns, BuildSchedule schedule) {
    List<KeyFilter> filters = new ArrayList<>();
    for (RuntimeFilter filter : join.runtimeFilters) {
      filters.add(
          new KeyFilter(
              join.keys.get(filter.index()),
              keyColumns[filter.index()],
              hasOneUniqueKey(valueIndex),
              this,
              schedule));
    }
    schedule.addAction(() -> valueFilters = filters);
  }

  private boolean hasOneUniqueKey(@Nullable JoinIndex index) {
    return join.keys.size() == 1 && !join.testsOnlyKeys() && index != null && index.isUnique();
  }
}
