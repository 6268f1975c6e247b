package io.sluice.execution.sort;

import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.rows.StoredColumn;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;

/**
 * Sorts the row numbers of a {@link RowStore} in bounded steps, from the first position to the
 * last.
 *
 * <p>A stack holds the ranges of positions that are still unsorted, the lowest on top, each with
 * the {@link SortWord} at which its rows may first differ. A large range is split by a radix pass
 * on the highest bits in which its words differ. A small range is sorted as plain longs that
 * combine the word with a position. Rows that tie return to the stack.
 */
public final class RowSorter {
  /** The memory that sorting a large input needs for each row. */
  public static final int BYTES_PER_ROW = 2 * (Integer.BYTES + Long.BYTES);

  private static final int POSITION_BITS = 12;
  private static final int STEP_ROW_COUNT = 1 << POSITION_BITS;
  private static final int MAX_RADIX_BITS = 10;

  /** The cost of taking a range from the stack, in rows. */
  private static final int RANGE_COST = 4;

  private static final int RANGE_FIELD_COUNT = 5;
  private static final int[] NO_BUCKETS = {};

  /** The passes of a radix step over a large range. */
  private enum Pass {
    NUMBER_ROWS,
    LOAD_WORDS,
    COUNT_BUCKETS,
    SCATTER_ROWS,
    COPY_ROWS,
    NONE
  }

  private final SortWord[] sortWords;
  private final RowStore store;
  private final StateArena arena;
  private final int limit;
  private final PagedInts sortedRows;
  private final PagedInts scatteredRows;
  private final PagedLongs rangeWords;

  /** By position, the words that a radix pass has moved with their rows. */
  private final PagedLongs scatteredWords;

  private final int[] rows;
  private final int[] permutedRows;
  private final long[] words;
  private final long[] packedWords;
  private int[] stack = new int[8 * RANGE_FIELD_COUNT];
  private int stackSize;

  // The range in progress.
  private int start;
  private int end;
  private int wordIndex;
  private int depth;
  private boolean hasScatteredWords;
  private Pass pass = Pass.NUMBER_ROWS;
  private int position;
  private long minWord;
  private long maxWord;
  private int shift;
  private int[] bucketOffsets = NO_BUCKETS;

  /** Prepares to sort the first {@code limit} positions, at most the row count of {@code store}. */
  public RowSorter(SortOrder order, RowStore store, int limit, StateArena arena) {
    this(order.getWords(), store, limit, arena);
  }

  RowSorter(SortWord[] sortWords, RowStore store, int limit, StateArena arena) {
    this.sortWords = sortWords;
    this.store = store;
    this.arena = arena;
    this.limit = limit;
    this.sortedRows = new PagedInts(arena, 0);
    this.scatteredRows = new PagedInts(arena, 0);
    this.rangeWords = new PagedLongs(arena, 0);
    this.scatteredWords = new PagedLongs(arena, 0);
    this.end = store.getRowCount();
    int bufferLength = Math.min(end, STEP_ROW_COUNT);
    arena.reserveBytes(2L * (Integer.BYTES + Long.BYTES) * bufferLength);
    this.rows = new int[bufferLength];
    this.permutedRows = new int[bufferLength];
    this.words = new long[bufferLength];
    this.packedWords = new long[bufferLength];
  }

  /** Returns the row at each position, which is final before {@link #getSortedCount}. */
  public PagedInts getSortedRows() {
    return sortedRows;
  }

  public int getSortedCount() {
    if (pass != Pass.NONE) {
      return start;
    }
    return stackSize == 0 ? limit : stack[stackSize - RANGE_FIELD_COUNT];
  }

  /** Does a bounded part of the remaining work. */
  public void sortStep() {
    int cost = 0;
    while (cost < STEP_ROW_COUNT && (pass != Pass.NONE || stackSize > 0)) {
      if (pass != Pass.NONE) {
        cost += continuePass();
        continue;
      }
      stackSize -= RANGE_FIELD_COUNT;
      start = stack[stackSize];
      end = stack[stackSize + 1];
      wordIndex = stack[stackSize + 2];
      depth = stack[stackSize + 3];
      hasScatteredWords = stack[stackSize + 4] != 0;
      if (end - start <= STEP_ROW_COUNT) {
        sortSmallRange();
        cost += end - start + RANGE_COST;
      } else {
        minWord = Long.MAX_VALUE;
        maxWord = Long.MIN_VALUE;
        startPass(Pass.LOAD_WORDS);
      }
    }
  }

  private void sortSmallRange() {
    int count = end - start;
    minWord = Long.MAX_VALUE;
    maxWord = Long.MIN_VALUE;
    loadWords(start, count);
    if (minWord == maxWord) {
      if (store.getColumn(sortWords[wordIndex].columnIndex()) instanceof CodedColumn coded
          && coded.areEqual(rows, count)) {
        pushRange(start, end, wordIndex + 1, 0);
      } else {
        pushTies(start, end, minWord);
      }
      return;
    }
    int droppedBits = Math.max(0, getDifferingBitCount() - (Long.SIZE - 1 - POSITION_BITS));
    for (int index = 0; index < count; index++) {
      packedWords[index] = ((words[index] - minWord) >>> droppedBits << POSITION_BITS) | index;
    }
    Arrays.sort(packedWords, 0, count);
    for (int index = 0; index < count; index++) {
      permutedRows[index] = rows[getPackedIndex(index)];
    }
    sortedRows.writeRange(start, count, permutedRows);
    int runEnd = count;
    for (int index = count - 1; index >= 0; index--) {
      if (index == 0 || (packedWords[index] ^ packedWords[index - 1]) >= STEP_ROW_COUNT) {
        if (runEnd - index > 1) {
          pushRun(index, runEnd);
        }
        runEnd = index;
      }
    }
  }

  /** Pushes a run of the sorted small range whose packed words are equal. */
  private void pushRun(int runStart, int runEnd) {
    long word = words[getPackedIndex(runStart)];
    for (int index = runStart + 1; index < runEnd; index++) {
      if (words[getPackedIndex(index)] != word) {
        pushRange(start + runStart, start + runEnd, wordIndex, depth);
        return;
      }
    }
    pushTies(start + runStart, start + runEnd, word);
  }

  private int getPackedIndex(int index) {
    return (int) packedWords[index] & (STEP_ROW_COUNT - 1);
  }

  /** Applies the current pass to the next positions of a large range, and returns their count. */
  private int continuePass() {
    int count = Math.min(end - position, STEP_ROW_COUNT);
    switch (pass) {
      case NUMBER_ROWS -> {
        for (int index = 0; index < count; index++) {
          rows[index] = position + index;
        }
        sortedRows.ensureLength(position + count);
        sortedRows.writeRange(position, count, rows);
      }
      case LOAD_WORDS -> {
        loadWords(position, count);
        rangeWords.ensureLength(position - start + count);
        scatteredRows.ensureLength(position - start + count);
        rangeWords.writeRange(position - start, count, words);
      }
      case COUNT_BUCKETS -> {
        scatteredWords.ensureLength(shift > 0 ? position + count : 0);
        rangeWords.copyRange(position - start, count, words, 0);
        for (int index = 0; index < count; index++) {
          bucketOffsets[getBucket(words[index])]++;
        }
      }
      case SCATTER_ROWS -> {
        rangeWords.copyRange(position - start, count, words, 0);
        sortedRows.copyRange(position, count, rows, 0);
        for (int index = 0; index < count; index++) {
          int offset = bucketOffsets[getBucket(words[index])]++;
          scatteredRows.setInt(offset, rows[index]);
          if (shift > 0) {
            scatteredWords.setLong(start + offset, words[index]);
          }
        }
      }
      case COPY_ROWS -> {
        scatteredRows.copyRange(position - start, count, rows, 0);
        sortedRows.writeRange(position, count, rows);
      }
      case NONE -> throw new IllegalStateException("no pass is in progress");
    }
    position += count;
    if (position == end) {
      finishPass();
    }
    return count;
  }

  private void finishPass() {
    Pass finishedPass = pass;
    pass = Pass.NONE;
    switch (finishedPass) {
      case NUMBER_ROWS -> pushRange(start, end, 0, 0);
      case LOAD_WORDS -> {
        if (minWord == maxWord) {
          pushTies(start, end, minWord);
        } else {
          prepareBuckets();
          startPass(Pass.COUNT_BUCKETS);
        }
      }
      case COUNT_BUCKETS -> {
        for (int bucket = 0, offset = 0; bucket < bucketOffsets.length; bucket++) {
          int count = bucketOffsets[bucket];
          bucketOffsets[bucket] = offset;
          offset += count;
        }
        startPass(Pass.SCATTER_ROWS);
      }
      case SCATTER_ROWS -> startPass(Pass.COPY_ROWS);
      case COPY_ROWS -> pushBuckets();
      case NONE -> throw new IllegalStateException("no pass is in progress");
    }
  }

  private void startPass(Pass nextPass) {
    pass = nextPass;
    position = start;
  }

  /** Chooses the radix digit so that a bucket of uniform words is about 1/8 of a small range. */
  private void prepareBuckets() {
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros((end - start) >>> POSITION_BITS);
    shift = Math.max(0, getDifferingBitCount() - Math.min(MAX_RADIX_BITS, sizeBits + 3));
    if (bucketOffsets.length == 0) {
      bucketOffsets = arena.ensureBuffer(bucketOffsets, 1 << MAX_RADIX_BITS);
    }
    Arrays.fill(bucketOffsets, 0);
  }

  private void pushBuckets() {
    for (int bucket = getBucket(maxWord); bucket >= 0; bucket--) {
      int bucketStart = start + (bucket == 0 ? 0 : bucketOffsets[bucket - 1]);
      int bucketEnd = start + bucketOffsets[bucket];
      if (shift == 0) {
        pushTies(bucketStart, bucketEnd, minWord + bucket);
      } else {
        pushRange(bucketStart, bucketEnd, wordIndex, depth, true);
      }
    }
  }

  private int getBucket(long word) {
    return (int) ((word - minWord) >>> shift);
  }

  private int getDifferingBitCount() {
    return Long.SIZE - Long.numberOfLeadingZeros(maxWord - minWord);
  }

  /** Reads the rows and words of {@code count} positions, and includes the words in the bounds. */
  private void loadWords(int firstPosition, int count) {
    SortWord sortWord = sortWords[wordIndex];
    sortedRows.copyRange(firstPosition, count, rows, 0);
    if (hasScatteredWords) {
      scatteredWords.copyRange(firstPosition, count, words, 0);
    } else {
      StoredColumn column = store.getColumn(sortWord.columnIndex());
      sortWord.loadWords(column, rows, count, depth, sortedRows.getInt((start + end) >>> 1), words);
    }
    long min = minWord;
    long max = maxWord;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, words[index]);
      max = Math.max(max, words[index]);
    }
    minWord = min;
    maxWord = max;
  }

  /** Pushes a range in which the current word of every row is {@code word}. */
  private void pushTies(int rangeStart, int rangeEnd, long word) {
    if (sortWords[wordIndex].isRepeated(word)) {
      pushRange(rangeStart, rangeEnd, wordIndex, depth + 1);
    } else {
      pushRange(rangeStart, rangeEnd, wordIndex + 1, 0);
    }
  }

  private void pushRange(int rangeStart, int rangeEnd, int firstWordIndex, int rangeDepth) {
    pushRange(rangeStart, rangeEnd, firstWordIndex, rangeDepth, false);
  }

  private void pushRange(
      int rangeStart, int rangeEnd, int firstWordIndex, int rangeDepth, boolean isScattered) {
    if (rangeEnd - rangeStart < 2 || rangeStart >= limit) {
      return;
    }
    int index = firstWordIndex;
    while (index < sortWords.length
        && sortWords[index].kind() == SortWord.Kind.NULL_FLAG
        && !store.getColumn(sortWords[index].columnIndex()).mayHaveNulls()) {
      index++;
    }
    if (index == sortWords.length) {
      return;
    }
    if (stackSize == stack.length) {
      arena.reserveBytes((long) Integer.BYTES * stackSize);
      stack = Arrays.copyOf(stack, 2 * stackSize);
    }
    stack[stackSize++] = rangeStart;
    stack[stackSize++] = rangeEnd;
    stack[stackSize++] = index;
    stack[stackSize++] = rangeDepth;
    stack[stackSize++] = isScattered ? 1 : 0;
  }
}
