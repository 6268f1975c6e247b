package io.sluice.execution.sort;

import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the row numbers of a {@link RowStore} in bounded steps, from the first position to the
 * last.
 *
 * <p>A stack holds the ranges of positions that are still unsorted, the lowest on top, each with
 * the {@link SortWord} at which its rows may first differ. A large range is split by a radix pass
 * on the highest bits in which its words differ. Small ranges load their words together, so that
 * the cache misses overlap, and go to a {@link WordSorter}. Rows that tie return to the stack.
 */
public final class RowSorter {
  /** The memory that sorting a large input needs for each row. */
  public static final int BYTES_PER_ROW = 2 * (Integer.BYTES + Long.BYTES);

  private static final int STEP_ROW_COUNT = 4096;

  /** The bytes that the comparisons with a pivot may scan in one step. */
  private static final int STEP_PIVOT_BYTES = 2 << 20;

  private static final int MAX_RADIX_BITS = 10;

  /** The fixed cost of sorting some small ranges together, in rows. */
  private static final int GROUP_COST = 4;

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

  private SortWord[] sortWords;
  private final @Nullable WordPacker packer;
  private final RowStore store;
  private final StateArena arena;
  private final int limit;
  private final PagedInts sortedRows;
  private final PagedInts scatteredRows;
  private final PagedLongs rangeWords;

  /** By position, the words that a radix pass has moved with their rows. */
  private final PagedLongs scatteredWords;

  private final int[] rows;

  private final long[] words;
  private final WordSorter wordSorter;
  private final int[] pivotRows;

  /** The start and the end of each small range in progress. */
  private final int[] smallRanges;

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
    this(order.getWords(), false, store, limit, arena);
  }

  /** {@code packsWords} suits rows of which many tie on the first word. */
  RowSorter(SortWord[] sortWords, boolean packsWords, RowStore store, int limit, StateArena arena) {
    this.sortWords =
        Arrays.stream(sortWords)
            .filter(word ->
                word.kind() != SortWord.Kind.NULL_FLAG
                    || store.getColumn(word.columnIndex()).mayHaveNulls())
            .toArray(SortWord[]::new);
    this.store = store;
    this.arena = arena;
    this.limit = limit;
    this.sortedRows = PagedInts.createUninitialized(arena);
    this.scatteredRows = PagedInts.createUninitialized(arena);
    this.rangeWords = PagedLongs.createUninitialized(arena);
    this.scatteredWords = PagedLongs.createUninitialized(arena);
    this.end = store.getRowCount();
    int bufferLength = Math.min(end, STEP_ROW_COUNT);
    arena.reserveBytes((3L * Integer.BYTES + Long.BYTES + WordSorter.BYTES_PER_ROW) * bufferLength);
    this.rows = new int[bufferLength];
    this.smallRanges = new int[bufferLength];
    this.pivotRows =
        new int[Arrays.stream(sortWords).anyMatch(SortWord::needsPivot) ? bufferLength : 0];
    this.words = new long[bufferLength];
    this.wordSorter = new WordSorter(words, rows);
    boolean hasPacker = packsWords && WordPacker.countPackableWords(this.sortWords, store) > 1;
    arena.reserveBytes(hasPacker ? (long) Long.BYTES * bufferLength : 0);
    this.packer = hasPacker ? new WordPacker(this.sortWords, store, bufferLength) : null;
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
        int rowCost = pass == Pass.LOAD_WORDS ? getPivotCost() : 1;
        cost += rowCost * continuePass(STEP_ROW_COUNT / rowCost);
        continue;
      }
      stackSize -= RANGE_FIELD_COUNT;
      start = stack[stackSize];
      end = stack[stackSize + 1];
      wordIndex = stack[stackSize + 2];
      depth = stack[stackSize + 3];
      hasScatteredWords = stack[stackSize + 4] != 0;
      int rowCost = getPivotCost();
      if (end - start <= STEP_ROW_COUNT / rowCost) {
        cost += rowCost * sortSmallRanges(STEP_ROW_COUNT / rowCost) + GROUP_COST;
      } else {
        minWord = Long.MAX_VALUE;
        maxWord = Long.MIN_VALUE;
        startPass(Pass.LOAD_WORDS);
      }
    }
  }

  /** Returns the cost of loading one row's current word, at most half of a step. */
  private int getPivotCost() {
    SortWord word = sortWords[wordIndex];
    if (!word.needsPivot() || !word.type().hasStructuralOrder() || hasScatteredWords) {
      return 1;
    }
    int maxLength = store.getColumn(word.columnIndex()).getMaxLength();
    return Math.clamp(maxLength / (STEP_PIVOT_BYTES / STEP_ROW_COUNT), 1, STEP_ROW_COUNT / 2);
  }

  /** Sorts the current range and the next ones at the same word, and returns their row count. */
  private int sortSmallRanges(int maxRowCount) {
    int boundCount = takeSmallRanges(maxRowCount);
    int count = 0;
    for (int bound = 0; bound < boundCount; bound += 2) {
      start = smallRanges[bound];
      end = smallRanges[bound + 1];
      loadRows(start, end - start, count);
      count += end - start;
    }
    loadWords(count);
    for (int bound = boundCount - 2, offset = count; bound >= 0; bound -= 2) {
      int length = smallRanges[bound + 1] - smallRanges[bound];
      offset -= length;
      wordSorter.sortRange(offset, offset + length);
      sortedRows.writeRange(smallRanges[bound], length, rows, offset);
      if (wordIndex + 1 < sortWords.length || sortWords[wordIndex].mayRepeat()) {
        pushRuns(offset, offset + length, smallRanges[bound] - offset);
      }
    }
    return count;
  }

  /** Fills {@link #smallRanges}, and returns the number of its entries. */
  private int takeSmallRanges(int maxRowCount) {
    smallRanges[0] = start;
    smallRanges[1] = end;
    int boundCount = 2;
    int rowCount = end - start;
    for (int top = stackSize - RANGE_FIELD_COUNT; top >= 0; top -= RANGE_FIELD_COUNT) {
      rowCount += stack[top + 1] - stack[top];
      if (rowCount > maxRowCount
          || stack[top + 2] != wordIndex
          || stack[top + 3] != depth
          || (stack[top + 4] != 0) != hasScatteredWords) {
        break;
      }
      smallRanges[boundCount++] = stack[top];
      smallRanges[boundCount++] = stack[top + 1];
      stackSize = top;
    }
    return boundCount;
  }

  /** Pushes the runs of equal {@code words[from, to)}. Adding {@code bias} gives a position. */
  private void pushRuns(int from, int to, int bias) {
    for (int runEnd = to, index = to - 1; index >= from; index--) {
      if (index > from && words[index] == words[index - 1]) {
        continue;
      }
      if (runEnd - index > 1) {
        if (sortWords[wordIndex].isRepeated(words[index])
            && store.getColumn(sortWords[wordIndex].columnIndex()) instanceof CodedColumn coded
            && coded.areEqual(rows, index, runEnd)) {
          pushRange(index + bias, runEnd + bias, wordIndex + 1, 0);
        } else {
          pushTies(index + bias, runEnd + bias, words[index]);
        }
      }
      runEnd = index;
    }
  }

  /** Applies the current pass to the next positions of a large range, and returns their count. */
  private int continuePass(int maxRowCount) {
    int count = Math.min(end - position, maxRowCount);
    switch (pass) {
      case NUMBER_ROWS -> {
        for (int index = 0; index < count; index++) {
          rows[index] = position + index;
        }
        sortedRows.ensureLength(position + count);
        sortedRows.writeRange(position, count, rows);
        if (packer != null) {
          packer.measureRows(rows, count);
        }
      }
      case LOAD_WORDS -> {
        loadRows(position, count, 0);
        loadWords(count);
        minWord = Math.min(minWord, ~RowKernels.findGreatest(words, 0, count, -1));
        maxWord = Math.max(maxWord, RowKernels.findGreatest(words, 0, count, 0));
        rangeWords.ensureLength(position - start + count);
        scatteredRows.ensureLength(position - start + count);
        rangeWords.writeRange(position - start, count, words);
      }
      case COUNT_BUCKETS -> {
        scatteredWords.ensureLength(shift > 0 ? position + count : 0);
        rangeWords.copyRange(position - start, count, words, 0);
        countBuckets(count);
      }
      case SCATTER_ROWS -> {
        rangeWords.copyRange(position - start, count, words, 0);
        sortedRows.copyRange(position, count, rows, 0);
        scatterRows(count);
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

  private void countBuckets(int count) {
    int ascendingCount = countAscendingWords(count);
    for (int index = 0, runEnd; index < ascendingCount; index = runEnd) {
      runEnd = findBucketEnd(index, ascendingCount);
      bucketOffsets[getBucket(words[index])] += runEnd - index;
    }
    for (int index = ascendingCount; index < count; index++) {
      bucketOffsets[getBucket(words[index])]++;
    }
  }

  /** Moves ascending words, such as the times of events in arrival order, a bucket at a time. */
  private void scatterRows(int count) {
    int ascendingCount = countAscendingWords(count);
    if (ascendingCount == STEP_ROW_COUNT) {
      FastPath.ASCENDING_SCATTER.recordUse();
    }
    for (int index = 0, runEnd; index < ascendingCount; index = runEnd) {
      runEnd = findBucketEnd(index, ascendingCount);
      int offset = bucketOffsets[getBucket(words[index])];
      bucketOffsets[getBucket(words[index])] += runEnd - index;
      scatteredRows.writeRange(offset, runEnd - index, rows, index);
      if (shift > 0) {
        scatteredWords.writeRange(start + offset, runEnd - index, words, index);
      }
    }
    for (int index = ascendingCount; index < count; index++) {
      int offset = bucketOffsets[getBucket(words[index])]++;
      scatteredRows.setInt(offset, rows[index]);
      if (shift > 0) {
        scatteredWords.setLong(start + offset, words[index]);
      }
    }
  }

  private int countAscendingWords(int count) {
    int index = 1;
    while (index < count && words[index - 1] <= words[index]) {
      index++;
    }
    return Math.min(index, count);
  }

  /**
   * Returns the end of the bucket of {@code words[from]} in the ascending words up to {@code to}.
   */
  private int findBucketEnd(int from, int to) {
    int bucket = getBucket(words[from]);
    int low = from + 1;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getBucket(words[middle]) == bucket) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void finishPass() {
    Pass finishedPass = pass;
    pass = Pass.NONE;
    switch (finishedPass) {
      case NUMBER_ROWS -> {
        sortWords = packer == null ? sortWords : packer.packWords();
        pushRange(start, end, 0, 0);
      }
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
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros((end - start) / STEP_ROW_COUNT);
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

  /** Reads {@code count} positions of the current range into the buffers, from {@code offset}. */
  private void loadRows(int firstPosition, int count, int offset) {
    sortedRows.copyRange(firstPosition, count, rows, offset);
    if (hasScatteredWords) {
      scatteredWords.copyRange(firstPosition, count, words, offset);
    } else if (sortWords[wordIndex].needsPivot()) {
      // A fixed position, such as the middle of two ascending runs, could be an extreme in each
      // pass.
      int pivot = start + Math.floorMod(VectorHasher.hashWords(start, end), end - start);
      Arrays.fill(pivotRows, offset, offset + count, sortedRows.getInt(pivot));
    }
  }

  private void loadWords(int count) {
    if (hasScatteredWords) {
      return;
    }
    SortWord sortWord = sortWords[wordIndex];
    if (packer != null && sortWord.kind() == SortWord.Kind.PACKED) {
      packer.loadWords(rows, count, words);
    } else {
      sortWord.loadWords(
          store.getColumn(sortWord.columnIndex()), rows, count, depth, pivotRows, words);
    }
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
    if (rangeEnd - rangeStart < 2 || rangeStart >= limit || firstWordIndex == sortWords.length) {
      return;
    }
    if (stackSize == stack.length) {
      arena.reserveBytes((long) Integer.BYTES * stackSize);
      stack = Arrays.copyOf(stack, 2 * stackSize);
    }
    stack[stackSize++] = rangeStart;
    stack[stackSize++] = rangeEnd;
    stack[stackSize++] = firstWordIndex;
    stack[stackSize++] = rangeDepth;
    stack[stackSize++] = isScattered ? 1 : 0;
  }
}
