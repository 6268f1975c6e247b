package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.hash.RowKernels;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One bitmap of codes per group, for as long as the values are codes of one dictionary and the
 * bitmaps are small relative to the input. Then their content moves to a {@link HashedDistinctSet}.
 */
final class BitmapDistinctSet implements DistinctSet {
  /** The words that the bitmaps may have: these, more for the first batch, and one per row. */
  private static final int INITIAL_WORD_COUNT = 8192;

  private static final int WORDS_PER_INITIAL_ROW = 16;

  private final HashedDistinctSet fallback;
  private final IntSupplier groupCount;
  private final Sink sink;
  private final StateArena arena;
  private final GroupWords bitmaps;
  private final DictionaryVector codes = new DictionaryVector();
  private final ColumnVector[] codeColumns = {codes};
  private final GroupAssignment codeGroups = new GroupAssignment();
  private @Nullable Dictionary dictionary;
  private int wordsPerGroup;
  private int wordCount;
  private long maxWordCount;
  private boolean abandoned;

  /** Whether {@link #codes} holds pairs that the fallback has yet to accept. */
  private boolean transferPending;

  /** The words before this one have been read, and so have its {@link #readBits}. */
  private int cursor;

  private long readBits;
  private boolean iterationStarted;

  BitmapDistinctSet(
      HashedDistinctSet fallback, IntSupplier groupCount, Sink sink, StateArena arena) {
    this.fallback = fallback;
    this.groupCount = groupCount;
    this.sink = sink;
    this.arena = arena;
    this.bitmaps = new GroupWords(arena, 0);
  }

  @Override
  public boolean addRows(ColumnVector[] columns, GroupAssignment groups) {
    abandoned = abandoned || !trySetBits(columns[0], groups);
    if (!abandoned) {
      return true;
    }
    if (transferPending || readNextCodes(Batch.MAX_ROW_COUNT)) {
      transferPending = !fallback.addRows(codeColumns, codeGroups);
      return false;
    }
    return fallback.addRows(columns, groups);
  }

  @Override
  public boolean finishInput() {
    if (!readNextCodes(Batch.MAX_ROW_COUNT)) {
      return true;
    }
    sink.addValues(codeColumns, codeGroups);
    return false;
  }

  @Override
  public int readNextPairs(int[] groupIds, ColumnVector[] values, int maxCount) {
    if (!iterationStarted && !abandoned) {
      iterationStarted = true;
      cursor = 0;
      readBits = 0;
    }
    if (!readNextCodes(maxCount)) {
      return fallback.readNextPairs(groupIds, values, maxCount);
    }
    values[0] = codes;
    System.arraycopy(codeGroups.getGroupIds(), 0, groupIds, 0, codes.getRowCount());
    return codes.getRowCount();
  }

  @Override
  public int getEntryCount() {
    return fallback.getEntryCount();
  }

  @Override
  public long getMaxValueBytes() {
    return fallback.getMaxValueBytes();
  }

  private boolean trySetBits(ColumnVector column, GroupAssignment groups) {
    if (!(column instanceof DictionaryVector encoded) || !encoded.getDictionary().isDistinct()) {
      return false;
    }
    int rowCount = groups.getRowCount();
    if (dictionary == null) {
      dictionary = encoded.getDictionary();
      wordsPerGroup = Math.ceilDiv(dictionary.getEntryCount(), Long.SIZE);
      maxWordCount = INITIAL_WORD_COUNT + (long) WORDS_PER_INITIAL_ROW * rowCount;
    }
    maxWordCount = Math.min(maxWordCount + rowCount, arena.getMaxArrayBytes() / Long.BYTES);
    long requiredWordCount = (long) wordsPerGroup * groupCount.getAsInt();
    if (dictionary != encoded.getDictionary() || requiredWordCount > maxWordCount) {
      return false;
    }
    wordCount = (int) requiredWordCount;
    bitmaps.ensureLength(wordCount);
    long[] words = bitmaps.findFlatArray();
    if (words == null) {
      return false;
    }
    int[] rowCodes = encoded.getCodes();
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        int firstWord = groups.getRunGroup(run) * wordsPerGroup;
        for (int row = groups.getRunStart(run), end = groups.getRunEnd(run); row < end; row++) {
          words[firstWord + (rowCodes[row] >>> 6)] |= 1L << rowCodes[row];
        }
      }
    } else {
      int[] ids = groups.getGroupIds();
      int stride = wordsPerGroup;
      for (int row = 0; row < rowCount; row++) {
        words[ids[row] * stride + (rowCodes[row] >>> 6)] |= 1L << rowCodes[row];
      }
    }
    return true;
  }

  /** Reads up to {@code maxCount} bits to {@link #codes}, and returns whether there was any. */
  private boolean readNextCodes(int maxCount) {
    if (cursor == wordCount) {
      return false;
    }
    int[] target = codes.resetRows(Objects.requireNonNull(dictionary), maxCount);
    int count = 0;
    codeGroups.clearRuns();
    while (cursor < wordCount && count < maxCount) {
      int group = cursor / wordsPerGroup;
      count = readCodes(group * wordsPerGroup, target, count, maxCount);
      codeGroups.appendRun(group, count);
    }
    codes.resetRows(dictionary, count);
    return count > 0;
  }

  private int readCodes(int firstWord, int[] target, int startCount, int maxCount) {
    int count = startCount;
    for (int endWord = firstWord + wordsPerGroup; cursor < endWord; cursor++) {
      long word = bitmaps.getLong(cursor) & ~readBits;
      readBits = 0;
      int firstCode = (cursor - firstWord) * Long.SIZE;
      if (count <= maxCount - Long.SIZE) {
        count = RowKernels.listSetBits(word, firstCode, target, count);
        continue;
      }
      for (; word != 0 && count < maxCount; word &= word - 1) {
        target[count++] = firstCode + Long.numberOfTrailingZeros(word);
      }
      if (word != 0) {
        readBits = ~word;
        break;
      }
    }
    return count;
  }
}
