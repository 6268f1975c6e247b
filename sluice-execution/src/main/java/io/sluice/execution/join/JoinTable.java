package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.RuntimeFilter;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The right rows of a join, and their index. It is filled by one thread at a time, indexed through
 * a {@link BuildSchedule}, and then only read.
 */
final class JoinTable {
  /** The memory that indexing needs for each row, which is reserved along with the row. */
  private static final int INDEX_BYTES_PER_ROW = 24;

  /** A smaller table stays in memory whatever the pressure, because spilling needs as much. */
  private static final long MIN_SPILL_BYTES = 1 << 20;

  private final JoinFactory join;
  private final boolean concurrent;
  private final QueryContext query;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final RowStore rows;
  private final PagedInts nextRows;
  private final List<KeyFilter> keyFilters = new ArrayList<>();
  private final PagedBits matchedRows;
  private int rowCount;
  private @Nullable JoinIndex index;

  /** {@code concurrent} tells whether several threads index and probe the table. */
  JoinTable(JoinFactory join, boolean concurrent, QueryContext query) {
    this.concurrent = concurrent;
    this.join = join;
    this.query = query;
    this.memory = query.getMemory().createAccount();
    this.arena = new StateArena(memory, query.getMemory().getPool().getPagePool());
    this.rows = new RowStore(join.rightTypes, join::outputsRightColumn, arena);
    this.matchedRows = new PagedBits(arena, concurrent);
    this.nextRows = new PagedInts(arena, WordIndex.NO_ROW);
  }

  /** Appends {@code batch}. {@code spillWaker} is called if the pool asks for a spill. */
  void appendBatch(Batch batch, Waker spillWaker) {
    arena.reserveBytes((long) INDEX_BYTES_PER_ROW * batch.getRowCount());
    rows.appendBatch(batch);
    rowCount += batch.getRowCount();
    if (arena.getReservedBytes() >= MIN_SPILL_BYTES) {
      memory.markSpillable(spillWaker);
    }
  }

  boolean mustSpill() {
    return (arena.isExhausted() && arena.getReservedBytes() >= MIN_SPILL_BYTES)
        || rowCount >= RowStore.MAX_ROW_COUNT;
  }

  /**
   * Ends appending, and adds to {@code schedule} the work that makes the table readable.
   *
   * @param hasAllRows whether the table has the whole right input, as runtime filters require
   */
  void scheduleIndex(BuildSchedule schedule, boolean hasAllRows) {
    memory.markUnspillable();
    arena.reserveBytes((long) -INDEX_BYTES_PER_ROW * rowCount);
    if (join.type.keepsUnmatchedLeftRows() && join.type.outputsRightColumns()) {
      rows.appendBatch(createNullRow(join.rightTypes));
    }
    rows.finishAppends();
    if (!join.keys.isEmpty()) {
      index = new KeyIndex(join, this, concurrent, schedule);
    } else {
      index = new RangeIndex(join, this, query, schedule);
    }
    if (join.type.tracksRightMatches()) {
      matchedRows.scheduleAllocation(schedule, rowCount / Long.SIZE + 1);
    }
    if (hasAllRows) {
      for (RuntimeFilter filter : join.runtimeFilters) {
        keyFilters.add(new KeyFilter(join.keys.get(filter.index()), this, concurrent, schedule));
      }
    }
  }

  /** Adds the phase after which {@link #getNextRows} has an entry for each row. */
  void scheduleChainAllocation(BuildSchedule schedule) {
    schedule.addSerialPhase(
        rowCount, WordIndex.ALLOCATION_STEP_SIZE, (_, end) -> nextRows.ensureLength(end));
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

  /** Returns each row's successor in its chain, or {@link WordIndex#NO_ROW}. */
  PagedInts getNextRows() {
    return nextRows;
  }

  /** Returns the rows that have matched, if the join type tracks them. */
  PagedBits getMatchedRows() {
    return matchedRows;
  }

  JoinIndex getIndex() {
    return Objects.requireNonNull(index);
  }

  /** Returns one filter for each of the join's runtime filters. */
  List<KeyFilter> getKeyFilters() {
    return keyFilters;
  }

  /** Returns the arena, which only serial phases of the schedule may use. */
  StateArena getArena() {
    return arena;
  }

  void close() {
    arena.releaseAll();
    memory.releaseAll();
  }

  static Batch createNullRow(List<DataType> types) {
    BatchBuilder builder = new BatchBuilder(types);
    builder.appendValues(Collections.nCopies(types.size(), Values.NULL));
    return builder.viewBatch();
  }
}
