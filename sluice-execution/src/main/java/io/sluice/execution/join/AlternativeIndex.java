package io.sluice.execution.join;

import static io.sluice.execution.join.AlternativeHasher.NO_HASH;
import static io.sluice.execution.join.WordIndex.NO_ROW;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.List;

/**
 * The index of a join such as {@code a = b OR c = d}: one hash table for each {@link
 * JoinAlternative}. A left batch visits them in turn, and skips the pairs that an earlier one has
 * proposed, which are those with equal hashes there.
 */
final class AlternativeIndex implements JoinIndex {
  /** A hash, a successor and at most two buckets. */
  static final int BYTES_PER_ROW_AND_ALTERNATIVE = 16;

  private final JoinFactory join;
  private final JoinTable table;

  /** The tables of the alternatives that some right row can satisfy. */
  private final List<HashChains> tables = new ArrayList<>();

  /** Creates the index of {@code table}, which is complete once {@code schedule} has run. */
  AlternativeIndex(JoinFactory join, JoinTable table, QueryContext query, BuildSchedule schedule) {
    this.join = join;
    this.table = table;
    for (JoinAlternative alternative : join.alternatives) {
      HashChains chains = new HashChains(alternative);
      AlternativeHasher hasher =
          new AlternativeHasher(alternative.right(), query, table.getArena());
      schedule.addResumablePhase(
          table.getRowCount(),
          table.getStepRowCount(),
          (start, end) -> chains.tryHashRows(hasher, start, end));
    }
    schedule.addAction(() -> tables.forEach(chains -> chains.scheduleLinks(schedule)));
  }

  @Override
  public Finder createFinder(QueryContext query, StateArena arena) {
    return new AlternativeCursor(query, arena);
  }

  @Override
  public PairCursor createCursor(Finder finder, StateArena arena) {
    return (AlternativeCursor) finder;
  }

  @Override
  public ReadableColumn getColumn(int rightIndex) {
    return table.getRows().getColumn(rightIndex);
  }

  @Override
  public boolean isUnique() {
    return false;
  }

  @Override
  public boolean hasKeyCollisions() {
    return !join.keys.isEmpty();
  }

  private final class HashChains {
    final JoinAlternative alternative;
    final PagedInts hashes = new PagedInts(table.getArena(), NO_HASH);
    final PagedInts firstRows = new PagedInts(table.getArena(), NO_ROW);
    final PagedInts nextRows = new PagedInts(table.getArena(), NO_ROW);
    final int bucketMask = 2 * Integer.highestOneBit(table.getRowCount()) - 1;

    /** No row from this one on has a hash. */
    int endRow;

    HashChains(JoinAlternative alternative) {
      this.alternative = alternative;
    }

    PairCursor createCursor(StateArena arena) {
      return join.type.outputsLeftColumns()
          ? new ChainCursors(nextRows, false, arena)
          : new UnmatchedRowCursor(nextRows, table.getMatchedRows(), arena);
    }

    boolean tryHashRows(AlternativeHasher hasher, int start, int end) {
      if (!hasher.tryEvaluateRows(
          index -> RightColumns.gatherColumn(getColumn(index - join.leftTypes.size()), start, end),
          end - start)) {
        return false;
      }
      int[] rowHashes = new int[end - start];
      if (hasher.writeHashes(end - start, rowHashes)) {
        if (endRow == 0) {
          tables.add(this);
        }
        endRow = end;
        hashes.ensureLength(end);
        hashes.writeRange(start, end - start, rowHashes);
      }
      return true;
    }

    void scheduleLinks(BuildSchedule schedule) {
      schedule.addSerialPhase(
          bucketMask + 1, WordIndex.ALLOCATION_STEP_SIZE, (_, end) -> firstRows.ensureLength(end));
      schedule.addSerialPhase(endRow, Batch.MAX_ROW_COUNT, this::linkRows);
    }

    private void linkRows(int start, int end) {
      nextRows.ensureLength(end);
      for (int row = start; row < end; row++) {
        int hash = hashes.getInt(row);
        if (hash != NO_HASH) {
          nextRows.setInt(row, firstRows.getInt(hash & bucketMask));
          firstRows.setInt(hash & bucketMask, row);
        }
      }
    }
  }

  private final class AlternativeCursor implements Finder, PairCursor {
    private final StateArena arena;
    private final List<AlternativeHasher> hashers;
    private final List<PairCursor> cursors;
    private final int[][] leftHashes = new int[tables.size()][0];
    private int[] firstRows = {};
    private int leftRowCount;
    private int tableIndex;
    private int hasherIndex;

    AlternativeCursor(QueryContext query, StateArena arena) {
      this.arena = arena;
      this.hashers =
          tables.stream()
              .map(chains -> new AlternativeHasher(chains.alternative.left(), query, arena))
              .toList();
      this.cursors = tables.stream().map(chains -> chains.createCursor(arena)).toList();
    }

    @Override
    public boolean tryEvaluateOperands(Batch left) {
      for (; hasherIndex < hashers.size(); hasherIndex++) {
        if (!hashers.get(hasherIndex).tryEvaluateRows(left::getColumn, left.getRowCount())) {
          return false;
        }
      }
      hasherIndex = 0;
      return true;
    }

    /** A left row has several chains, so {@link #startChains} finds their first rows. */
    @Override
    public void findFirstRows(Batch left, int[] unusedRows) {
      leftRowCount = left.getRowCount();
      for (int index = 0; index < leftHashes.length; index++) {
        leftHashes[index] = arena.ensureBuffer(leftHashes[index], leftRowCount);
        hashers.get(index).writeHashes(leftRowCount, leftHashes[index]);
      }
    }

    @Override
    public void startChains(int[] unusedRows, int rowCount, Finder finder) {
      firstRows = arena.ensureBuffer(firstRows, rowCount);
      startTable(0);
    }

    @Override
    public boolean hasPairs() {
      return tableIndex < tables.size();
    }

    @Override
    public int listPairs(int[] pairLeftRows, int[] pairRightRows, int maxCount) {
      PairCursor cursor = cursors.get(tableIndex);
      int count = cursor.listPairs(pairLeftRows, pairRightRows, maxCount);
      for (int index = tableIndex; index >= 0; index--) {
        count = retainPairs(index, index == tableIndex, pairLeftRows, pairRightRows, count);
      }
      if (!cursor.hasPairs()) {
        startTable(tableIndex + 1);
      }
      return count;
    }

    @Override
    public void dropMatchedChains(int[] matches) {
      if (hasPairs()) {
        cursors.get(tableIndex).dropMatchedChains(matches);
      }
    }

    private void startTable(int index) {
      tableIndex = index;
      if (hasPairs()) {
        HashChains chains = tables.get(index);
        for (int row = 0; row < leftRowCount; row++) {
          int hash = leftHashes[index][row];
          firstRows[row] = chains.firstRows.getInt(hash & chains.bucketMask) | (hash >> 31);
        }
        cursors.get(index).startChains(firstRows, leftRowCount, this);
      }
    }

    /** Keeps the pairs whose hashes in table {@code index} are equal, or those that differ. */
    private int retainPairs(
        int index, boolean keepsEqual, int[] leftRows, int[] rightRows, int count) {
      HashChains chains = tables.get(index);
      int keptCount = 0;
      for (int pair = 0; pair < count; pair++) {
        int hash = leftHashes[index][leftRows[pair]];
        boolean isEqual =
            hash != NO_HASH
                && rightRows[pair] < chains.endRow
                && hash == chains.hashes.getInt(rightRows[pair]);
        leftRows[keptCount] = leftRows[pair];
        rightRows[keptCount] = rightRows[pair];
        keptCount += isEqual == keepsEqual ? 1 : 0;
      }
      return keptCount;
    }
  }
}
