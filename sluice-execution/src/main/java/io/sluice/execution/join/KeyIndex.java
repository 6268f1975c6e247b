package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The index of a join with keys: rows with the same word form a chain. */
final class KeyIndex implements JoinIndex {
  /** A dense index may have this many possible words for each row: 16 bytes, like a hash table. */
  private static final int DENSE_WORDS_PER_ROW = 64;

  /** Beyond that, a dense index may have this many words, because it is cheap to clear. */
  private static final int EXTRA_DENSE_WORDS = 1 << 16;

  private final JoinFactory join;
  private final JoinTable table;
  private final KeyEncoder encoder;
  private final WordIndex wordIndex;
  private final boolean hasRows;
  private final ConcurrentLinkedQueue<Buffers> idleBuffers = new ConcurrentLinkedQueue<>();
  private volatile boolean unique = true;
  private volatile boolean keyCollisions;

  /** What one thread needs for one step of the build. */
  private record Buffers(RightColumns keys, long[] words, int[] rows, int[] replacedRows) {}

  private interface WordTask {
    void processWords(Buffers buffers, Batch keys, int startRow);
  }

  /** Creates the index of {@code table}, which is complete once {@code schedule} has run. */
  KeyIndex(JoinFactory join, JoinTable table, boolean concurrent, BuildSchedule schedule) {
    this.join = join;
    this.table = table;
    int rowCount = table.getRowCount();
    encoder =
        new KeyEncoder(join.keys, table.getRows(), HashedWordIndex.getExactWordLimit(rowCount));
    if (encoder.isExact()
        && encoder.getWordCount() <= (long) DENSE_WORDS_PER_ROW * rowCount + EXTRA_DENSE_WORDS) {
      DenseWordIndex dense =
          new DenseWordIndex(encoder.getWordCount(), concurrent, table.getArena());
      dense.scheduleAllocation(schedule);
      scheduleWords(
          schedule, (buffers, keys, _) -> dense.addWords(buffers.words(), keys.getRowCount()));
      hasRows = !join.testsOnlyKeys();
      if (hasRows) {
        dense.scheduleRanking(schedule);
      }
      wordIndex = dense;
    } else {
      HashedWordIndex hashed = new HashedWordIndex(rowCount, concurrent, table.getArena());
      hashed.scheduleAllocation(schedule);
      hasRows = true;
      wordIndex = hashed;
    }
    if (hasRows) {
      table.scheduleChainAllocation(schedule);
      scheduleWords(schedule, this::insertRows);
    }
    schedule.addLoopPhase(() -> {
      idleBuffers.clear();
      return true;
    });
  }

  @Override
  public Finder createFinder(QueryContext query, StateArena arena) {
    return new KeyFinder(
        join, this, new RightColumns(table.getRows(), join.rightKeyIndexes), arena);
  }

  @Override
  public boolean isUnique() {
    return unique;
  }

  @Override
  public boolean hasKeyCollisions() {
    return keyCollisions;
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

  /** Adds a phase that passes the words of all rows to {@code task}. */
  private void scheduleWords(BuildSchedule schedule, WordTask task) {
    int stepSize = Math.min(table.getRowCount(), table.getStepRowCount());
    schedule.addParallelPhase(
        table.getRowCount(),
        stepSize,
        (start, end) -> {
          Buffers buffers = idleBuffers.poll();
          if (buffers == null) {
            RightColumns keys = new RightColumns(table.getRows(), join.rightKeyIndexes);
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
    int signs = -1;
    for (int index = 0; index < count; index++) {
      signs &= replacedRows[index];
    }
    if (signs < 0) {
      return;
    }
    unique = false;
    table.getNextRows().writeRange(startRow, count, replacedRows);
    if (!encoder.isExact() && !keyCollisions) {
      int[] rows = buffers.rows();
      int pairCount = RowPairs.listPairs(replacedRows, count, rows, replacedRows);
      RightColumns replacedKeys = new RightColumns(table.getRows(), join.rightKeyIndexes);
      if (replacedKeys.retainEqualPairs(keys, rows, replacedRows, pairCount) < pairCount) {
        keyCollisions = true;
      }
    }
  }
}
