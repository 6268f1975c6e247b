package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The index of a join with keys: rows with the same word form a chain. */
final class KeyIndex implements JoinIndex {
  /** A direct index may have this many possible words for each row, and a few more in all. */
  private static final int DIRECT_WORDS_PER_ROW = 4;

  private static final int EXTRA_DIRECT_WORDS = 1 << 11;

  /** A dense index may have this many possible words for each row: 16 bytes, like a hash table. */
  private static final int DENSE_WORDS_PER_ROW = 64;

  /** Beyond that, a dense index may have this many words, because it is cheap to clear. */
  private static final int EXTRA_DENSE_WORDS = 1 << 16;

  // A cached index outlives its query, so it references neither the table nor the plan.
  private final int[] leftKeyIndexes;
  private final RowStore storedRows;

  /** Null if the join returns left columns. */
  private final @Nullable PagedBits matchedRows;

  private final ReadableColumn[] keyColumns;
  private final boolean indexesCodes;
  private final PagedInts nextRows;
  private final KeyEncoder encoder;
  private WordIndex wordIndex;
  private final boolean hasRows;
  private final ConcurrentLinkedQueue<Buffers> idleBuffers = new ConcurrentLinkedQueue<>();
  private volatile boolean unique = true;
  private volatile boolean keyCollisions;

  /** What one thread needs for one step of the build. */
  private record Buffers(RightColumns keys, long[] words, int[] rows, int[] replacedRows) {}

  private interface WordTask {
    void processWords(Buffers buffers, Batch keys, int startRow);
  }

  /**
   * Creates the index of {@code keyColumns}, which is complete once {@code schedule} has run.
   *
   * @param indexesCodes whether the only key column is a view of dictionary codes
   */
  KeyIndex(
      JoinFactory join,
      JoinTable table,
      ReadableColumn[] keyColumns,
      boolean indexesCodes,
      BuildSchedule schedule) {
    this.leftKeyIndexes = join.leftKeyIndexes;
    this.storedRows = table.getRows();
    this.matchedRows = join.type.outputsLeftColumns() ? null : table.getMatchedRows();
    this.keyColumns = keyColumns;
    this.indexesCodes = indexesCodes;
    this.nextRows = PagedInts.createUninitialized(table.getArena());
    int rowCount = table.getRowCount();
    encoder = new KeyEncoder(join.keys, keyColumns, HashedWordIndex.getExactWordLimit(rowCount));
    long wordCount = encoder.isExact() ? encoder.getWordCount() : Long.MAX_VALUE;
    boolean isDense = wordCount <= (long) DENSE_WORDS_PER_ROW * rowCount + EXTRA_DENSE_WORDS;
    hasRows = !(isDense && join.testsOnlyKeys());
    InlineWordIndex inline =
        isDense ? InlineWordIndex.tryCreate(join, table, wordCount, schedule) : null;
    if (inline == null) {
      wordIndex = scheduleRowIndex(table, wordCount, isDense, schedule);
      return;
    }
    wordIndex = inline;
    scheduleWords(table, schedule, this::insertRows);
    schedule.addAction(() -> {
      idleBuffers.clear();
      if (!unique) {
        wordIndex = scheduleRowIndex(table, wordCount, true, schedule);
      }
    });
  }

  /** Returns the best index that leads to the table's own rows. */
  private WordIndex scheduleRowIndex(
      JoinTable table, long wordCount, boolean isDense, BuildSchedule schedule) {
    int rowCount = table.getRowCount();
    WordIndex index;
    if (hasRows && wordCount <= (long) DIRECT_WORDS_PER_ROW * rowCount + EXTRA_DIRECT_WORDS) {
      DirectWordIndex direct = new DirectWordIndex(table.getArena(), table.isConcurrent());
      direct.scheduleAllocation(schedule, (int) wordCount);
      index = direct;
    } else if (isDense) {
      DenseWordIndex dense = new DenseWordIndex(wordCount, table.isConcurrent(), table.getArena());
      dense.scheduleAllocation(schedule);
      scheduleWords(
          table,
          schedule,
          (buffers, keys, _) -> dense.addWords(buffers.words(), keys.getRowCount()));
      if (hasRows) {
        dense.scheduleRanking(schedule, rowCount);
      }
      index = dense;
    } else {
      HashedWordIndex hashed =
          new HashedWordIndex(rowCount, table.isConcurrent(), table.getArena());
      hashed.scheduleAllocation(schedule);
      index = hashed;
    }
    if (hasRows) {
      schedule.addSerialPhase(
          rowCount, WordIndex.ALLOCATION_STEP_SIZE, (_, end) -> nextRows.ensureLength(end));
      scheduleWords(table, schedule, this::insertRows);
    }
    schedule.addAction(idleBuffers::clear);
    return index;
  }

  @Override
  public Finder createFinder(QueryContext query, StateArena arena) {
    return indexesCodes
        ? new CodeFinder(arena)
        : new KeyFinder(leftKeyIndexes, this, new RightColumns(keyColumns), arena);
  }

  @Override
  public ReadableColumn getColumn(int rightIndex) {
    return wordIndex instanceof InlineWordIndex inline
        ? inline.getColumn(rightIndex)
        : storedRows.getColumn(rightIndex);
  }

  @Override
  public PairCursor createCursor(Finder finder, StateArena arena) {
    return unique || matchedRows == null
        ? new ChainCursors(nextRows, unique, arena)
        : new UnmatchedRowCursor(nextRows, matchedRows, arena);
  }

  @Override
  public boolean isUnique() {
    return unique;
  }

  @Override
  public boolean hasKeyCollisions() {
    return keyCollisions;
  }

  /** Returns the row after {@code row} in its chain, or {@link WordIndex#NO_ROW}. */
  int getNextRow(int row) {
    return nextRows.getInt(row);
  }

  /** Returns whether the rows that {@link #findRows} writes have the requested keys. */
  boolean isExact() {
    return encoder.isExact();
  }

  /** Writes the first row with the word of each row of {@code keys}, using two buffers. */
  void findRows(Batch keys, int[] rows, long[] words, long[] scratch) {
    encoder.encodeKeys(keys, words);
    if (hasRows) {
      wordIndex.findRows(words, keys.getRowCount(), rows, scratch);
    } else {
      ((DenseWordIndex) wordIndex).findWords(words, keys.getRowCount(), rows);
    }
  }

  /** Returns the first row of the chain of each table row in {@code [start, end)}. */
  Int64Vector findChains(int start, int end) {
    int count = end - start;
    int[] rows = new int[count];
    Batch keys = new RightColumns(keyColumns).gatherRange(start, end, rows);
    findRows(keys, rows, new long[count], new long[count]);
    Int64Vector chains = new Int64Vector();
    long[] firstRows = chains.resetRows(count);
    for (int index = 0; index < count; index++) {
      firstRows[index] = rows[index];
    }
    return chains;
  }

  /** Adds a phase that passes the words of all rows to {@code task}. */
  private void scheduleWords(JoinTable table, BuildSchedule schedule, WordTask task) {
    int stepSize = Math.min(table.getRowCount(), table.getStepRowCount());
    schedule.addParallelPhase(
        table.getRowCount(),
        stepSize,
        (start, end) -> {
          if (!unique && wordIndex instanceof InlineWordIndex) {
            return;
          }
          Buffers buffers = idleBuffers.poll();
          if (buffers == null) {
            RightColumns keys = new RightColumns(keyColumns);
            buffers = new Buffers(keys, new long[stepSize], new int[stepSize], new int[stepSize]);
          }
          Batch keys = buffers.keys().gatherRange(start, end, buffers.rows());
          encoder.encodeKeys(keys, buffers.words());
          task.processWords(buffers, keys, start);
          idleBuffers.add(buffers);
        });
  }

  private void insertRows(Buffers buffers, Batch keys, int startRow) {
    int count = keys.getRowCount();
    int[] replacedRows = buffers.replacedRows();
    wordIndex.insertRows(buffers.words(), count, startRow, replacedRows);
    if (!(wordIndex instanceof InlineWordIndex)) {
      nextRows.writeRange(startRow, count, replacedRows);
    }
    if (RowKernels.countEqualRows(replacedRows, count, WordIndex.NO_ROW) == count) {
      return;
    }
    unique = false;

    if (!encoder.isExact() && !keyCollisions) {
      int[] rows = buffers.rows();
      int pairCount = RowPairs.listPairs(replacedRows, count, rows, replacedRows);
      RightColumns replacedKeys = new RightColumns(keyColumns);
      if (replacedKeys.retainEqualPairs(keys, rows, replacedRows, pairCount) < pairCount) {
        keyCollisions = true;
      }
    }
  }

  /** Looks up left keys that are codes of the indexed dictionary. */
  private final class CodeFinder implements Finder {
    private final StateArena arena;
    private final UsedPaths usedPaths = new UsedPaths();
    private final Int64Vector codes = new Int64Vector();
    private final Batch keys = new Batch(0, new ColumnVector[] {codes});
    private long[] words = {};
    private long[] scratch = {};

    CodeFinder(StateArena arena) {
      this.arena = arena;
    }

    @Override
    public void findFirstRows(Batch left, int[] firstRows) {
      int rowCount = left.getRowCount();
      DictionaryVector column = (DictionaryVector) left.getColumn(leftKeyIndexes[0]);
      if (wordIndex instanceof SlotIndex slots && !column.mayHaveNulls()) {
        usedPaths.recordUse(FastPath.JOIN_CODE_SLOTS);
        encoder.encodeSlots(column.getCodes(), rowCount, firstRows);
        slots.convertSlots(firstRows, rowCount);
        return;
      }
      CodedColumn.convertCodes(column, rowCount, codes);
      keys.setRowCount(rowCount);
      words = arena.ensureBuffer(words, rowCount);
      if (wordIndex instanceof HashedWordIndex) {
        scratch = arena.ensureBuffer(scratch, rowCount);
      }
      findRows(keys, firstRows, words, scratch);
    }
  }
}
