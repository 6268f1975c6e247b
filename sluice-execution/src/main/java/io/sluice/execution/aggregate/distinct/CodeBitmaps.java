package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** One bitmap of codes per group, for as long as they are small relative to the input. */
public final class CodeBitmaps extends CodePairs {
  /** The words that the bitmaps may have: these, more for the first batch, and one per row. */
  private static final int INITIAL_WORD_COUNT = 8192;

  private static final int WORDS_PER_INITIAL_ROW = 16;
  private static final int COUNTED_WORDS_PER_STEP = 1 << 15;

  private final StateArena arena;
  private final GroupWords bitmaps;

  private int[] positions = {};
  private int wordsPerGroup;
  private int wordCount;
  private long maxWordCount;

  /** The words before this one have been read, and so have its {@link #readBits}. */
  private int cursor;

  private long readBits;

  public CodeBitmaps(StateArena arena) {
    this.arena = arena;
    this.bitmaps = new GroupWords(arena, 0);
  }

  @Override
  void rewindCursor() {
    cursor = 0;
    readBits = 0;
  }

  @Override
  boolean tryAddCodes(
      DictionaryVector encoded, GroupAssignment groups, int groupCount, boolean isFirstBatch) {
    int rowCount = groups.getRowCount();
    if (isFirstBatch) {
      wordsPerGroup = Math.ceilDiv(encoded.getDictionary().getEntryCount(), Long.SIZE);
      maxWordCount = INITIAL_WORD_COUNT + (long) WORDS_PER_INITIAL_ROW * rowCount;
    }
    maxWordCount = Math.min(maxWordCount + rowCount, arena.getMaxArrayBytes() / Long.BYTES);
    long requiredWordCount = (long) wordsPerGroup * groupCount;
    if (requiredWordCount > maxWordCount) {
      return false;
    }
    wordCount = (int) requiredWordCount;
    bitmaps.ensureLength(wordCount);
    long[] words = bitmaps.findFlatArray();
    if (words == null) {
      return false;
    }
    int[] rowCodes = encoded.getCodes();
    setBits(words, groupCount == 1 ? rowCodes : computePositions(rowCodes, groups), rowCount);
    return true;
  }

  /** A vector pass adds the offsets of the groups faster than the scalar loop would. */
  private int[] computePositions(int[] rowCodes, GroupAssignment groups) {
    int stride = wordsPerGroup * Long.SIZE;
    positions = arena.ensureBuffer(positions, groups.getRowCount());
    int[] target = positions;
    if (!groups.hasRuns()) {
      int[] groupIds = groups.getGroupIds();
      for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
        target[row] = groupIds[row] * stride + rowCodes[row];
      }
    }
    for (int run = 0; run < groups.getRunCount(); run++) {
      int offset = groups.getRunGroup(run) * stride;
      for (int row = groups.getRunStart(run), end = groups.getRunEnd(run); row < end; row++) {
        target[row] = offset + rowCodes[row];
      }
    }
    return target;
  }

  private static void setBits(long[] words, int[] positions, int count) {
    for (int index = 0; index < count; index++) {
      words[positions[index] >>> 6] |= 1L << positions[index];
    }
  }

  /** Returns how many of {@code count} groups, at least one, have the words of one step. */
  public int limitGroupCount(int startGroup, int count) {
    return hasBitmap(startGroup)
        ? Math.clamp(COUNTED_WORDS_PER_STEP / wordsPerGroup, 1, count)
        : count;
  }

  /**
   * Moves the bits of {@code source}'s groups from {@code startGroup} on to {@code groups}, as far
   * as the dictionary and the size of the bitmaps allow. No rows may be added afterwards.
   */
  public void moveBitmaps(CodeBitmaps source, int startGroup, GroupAssignment groups) {
    if (wordCount == 0) {
      codes.resetRows(source.codes.getDictionary(), 0);
      wordsPerGroup = source.wordsPerGroup;
    }
    if (codes.getDictionary() != source.codes.getDictionary()) {
      return;
    }
    for (int row = 0; row < groups.getRowCount() && source.hasBitmap(startGroup + row); row++) {
      long endWord = (groups.getGroupIds()[row] + 1L) * wordsPerGroup;
      if (endWord <= arena.getMaxArrayBytes() / Long.BYTES) {
        wordCount = Math.max(wordCount, (int) endWord);
        bitmaps.ensureLength(wordCount);
        bitmaps.moveBits(
            source.bitmaps,
            (startGroup + row) * wordsPerGroup,
            wordsPerGroup,
            (int) endWord - wordsPerGroup);
      }
    }
  }

  /** Appends the bit counts of a range of groups, in the format of {@link DistinctLists}. */
  public void appendCounts(int startGroup, int count, BytesVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      DistinctLists.appendCount(
          hasBitmap(group) ? countBits(group * wordsPerGroup, (group + 1) * wordsPerGroup) : 0,
          target);
    }
  }

  @Override
  boolean readNextCodes(int maxCount) {
    if (cursor == wordCount) {
      return false;
    }
    int[] target = codes.resetRows(codes.getDictionary(), maxCount);
    int count = 0;
    codeGroups.clearRuns();
    while (cursor < wordCount && count < maxCount) {
      int group = cursor / wordsPerGroup;
      count = readCodes(group * wordsPerGroup, target, count, maxCount);
      codeGroups.appendRun(group, count);
    }
    codes.resetRows(codes.getDictionary(), count);
    return count > 0;
  }

  @Override
  boolean finishInput(
      int groupCount, DistinctSet.Sink sink, DistinctSet.@Nullable CountSink countSink) {
    if (countSink != null && !codes.mayHaveNulls()) {
      countNextCodes(countSink);
    } else if (readNextCodes(Batch.MAX_ROW_COUNT)) {
      sink.addValues(codeColumns, codeGroups);
    }
    return !hasUnreadWords();
  }

  /** Reads a bounded number of words, and passes their bit counts. No entry may be NULL. */
  private void countNextCodes(DistinctSet.CountSink sink) {
    for (int endIndex = Math.min(wordCount, cursor + COUNTED_WORDS_PER_STEP); cursor < endIndex; ) {
      int group = cursor / wordsPerGroup;
      int groupEndIndex = Math.min(endIndex, (group + 1) * wordsPerGroup);
      sink.addCount(group, countBits(cursor, groupEndIndex));
      cursor = groupEndIndex;
    }
  }

  public boolean hasUnreadWords() {
    return cursor < wordCount;
  }

  /**
   * Replaces {@code lists} with the next values, in the format of {@link DistinctLists}. Writes the
   * group of each list to {@code groupIds}, and returns their number, which is 0 at the end.
   */
  public int readNextLists(int[] groupIds, BytesVector lists) {
    int maxCount =
        Accumulator.limitRowCount(
            Math.min(Batch.MAX_ROW_COUNT, (wordsPerGroup + 1) * Long.SIZE),
            DistinctLists.getMaxValueLength(codes));
    int[] buffer = codes.resetRows(codes.getDictionary(), maxCount);
    lists.clear();
    while (hasUnreadWords()
        && lists.getRowCount() < groupIds.length
        && lists.getDataLength() < Batch.TARGET_BYTE_COUNT) {
      int group = cursor / wordsPerGroup;
      int firstWord = group * wordsPerGroup;
      int length = 0;
      while (cursor < firstWord + wordsPerGroup
          && lists.getDataLength() + length < Batch.TARGET_BYTE_COUNT) {
        int count = readCodes(firstWord, buffer, 0, maxCount);
        length = DistinctLists.writeValues(codes, 0, count, lists, length);
      }
      if (length > 0) {
        groupIds[lists.getRowCount()] = group;
        lists.appendReserved(length);
      }
    }
    return lists.getRowCount();
  }

  private boolean hasBitmap(int group) {
    return (long) group * wordsPerGroup < wordCount;
  }

  private long countBits(int startWord, int endWord) {
    long count = 0;
    for (int index = startWord; index < endWord; index++) {
      count += Long.bitCount(bitmaps.getLong(index));
    }
    return count;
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
