package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.state.StateArena;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A set of codes of one dictionary that hashes nothing, for any number of groups.
 *
 * <p>Each code records the first group in which it occurs, which decides all rows if a value
 * determines its group. Rows of other groups are logged, and after the input they are sorted by
 * group and deduplicated one group at a time. If the dictionary changes or the log grows too long,
 * the content moves to a {@link HashedDistinctSet}.
 */
public final class LoggedDistinctSet implements DistinctSet {
  private static final int MAX_GROUP_COUNT = 1 << 19;
  private static final int MAX_ARRAY_BYTES_PER_PAIR = 4;

  private final HashedDistinctSet fallback;
  private final IntSupplier groupCount;
  private final Sink sink;
  private final StateArena arena;

  /** For each code, its first group plus one; during deduplication, its latest. */
  private final CodeCache stamps;

  private final PairLog firstPairs;
  private final PairLog laterPairs;
  private final DictionaryVector codes = new DictionaryVector();
  private final ColumnVector[] codeColumns = {codes};
  private final GroupAssignment codeGroups = new GroupAssignment();
  private @Nullable Dictionary dictionary;
  private int[] rowBuffer = {};
  private int[] flagBuffer = {};
  private int[] groupIds = {};
  private long[] pairs = {};
  private boolean abandoned;

  /** Whether {@link #codes} holds pairs that the fallback has yet to accept. */
  private boolean transferPending;

  /** The pairs of both logs that the fallback or the iteration has received. */
  private int readCount;

  /** The pairs of both logs that {@link #finishInput} has handled. */
  private int finishedCount;

  public LoggedDistinctSet(
      HashedDistinctSet fallback, IntSupplier groupCount, Sink sink, StateArena arena) {
    this.fallback = fallback;
    this.groupCount = groupCount;
    this.sink = sink;
    this.arena = arena;
    this.stamps = new CodeCache(1, arena);
    this.firstPairs = new PairLog(arena);
    this.laterPairs = new PairLog(arena);
  }

  @Override
  public boolean addRows(ColumnVector[] columns, GroupAssignment groups) {
    abandoned = abandoned || !coverRows(columns, groups.getRowCount());
    if (!abandoned) {
      logRows(((DictionaryVector) columns[0]).getCodes(), groups);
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
    int firstCount = firstPairs.getPairCount();
    if (abandoned || finishedCount == firstCount + laterPairs.getPairCount()) {
      return true;
    }
    if (finishedCount < firstCount) {
      finishedCount += loadPairs(firstPairs, finishedCount, Batch.MAX_ROW_COUNT);
      sink.addValues(codeColumns, codeGroups);
    } else if (laterPairs.sortByGroup(groupCount.getAsInt()) instanceof PairLog sorted) {
      finishedCount += loadPairs(sorted, finishedCount - firstCount, Batch.MAX_ROW_COUNT);
      if (removeRepeatedPairs() > 0) {
        sink.addValues(codeColumns, codeGroups);
      }
    }
    return false;
  }

  @Override
  public int readNextPairs(int[] targetIds, ColumnVector[] values, int maxCount) {
    if (!readNextCodes(maxCount)) {
      return fallback.readNextPairs(targetIds, values, maxCount);
    }
    values[0] = codes;
    System.arraycopy(groupIds, 0, targetIds, 0, codes.getRowCount());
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

  private boolean coverRows(ColumnVector[] columns, int rowCount) {
    if (!(columns[0] instanceof DictionaryVector encoded)
        || !encoded.getDictionary().isDistinct()
        || groupCount.getAsInt() > MAX_GROUP_COUNT
        || firstPairs.getPairCount() + laterPairs.getPairCount()
            > arena.getMaxArrayBytes() / MAX_ARRAY_BYTES_PER_PAIR) {
      return false;
    }
    if (dictionary != null) {
      return dictionary == encoded.getDictionary() && stamps.coverBatch(columns, rowCount);
    }
    dictionary = encoded.getDictionary();
    return stamps.coverBatch(columns, rowCount) || stamps.resetForBatch();
  }

  private void logRows(int[] rowCodes, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    rowBuffer = arena.ensureBuffer(rowBuffer, rowCount);
    flagBuffer = arena.ensureBuffer(flagBuffer, rowCount);
    int[] rows = rowBuffer;
    int[] firstFlags = flagBuffer;
    int[] ids = groups.getGroupIds();
    stamps.readEntries(rowCodes, rowCount, -1, rows);
    for (int row = 0; row < rowCount; row++) {
      int difference = rows[row] ^ ids[row];
      rows[row] = difference | -difference;
    }
    int count = RowKernels.listNegativeRows(rows, rowCount, rows);
    pairs = arena.ensureBuffer(pairs, count);
    long[] words = pairs;
    int[] entries = stamps.getEntries();
    int bias = stamps.getSlotBias();
    int[] laterFlags = rows;
    for (int index = 0; index < count; index++) {
      int code = rowCodes[rows[index]];
      int group = ids[rows[index]];
      int firstMask = (entries[code - bias] - 1) >> 31;
      int firstStamp = entries[code - bias] | ((group + 1) & firstMask);
      entries[code - bias] = firstStamp;
      words[index] = PairLog.packPair(group, code);
      firstFlags[index] = firstMask;
      laterFlags[index] = -(firstStamp ^ (group + 1));
    }
    firstPairs.appendFlaggedPairs(words, firstFlags, count);
    laterPairs.appendFlaggedPairs(words, laterFlags, count);
  }

  /** Loads the next pairs of both logs, duplicates included, and returns whether there was any. */
  private boolean readNextCodes(int maxCount) {
    int laterIndex = readCount - firstPairs.getPairCount();
    if (laterIndex == laterPairs.getPairCount()) {
      return false;
    }
    readCount +=
        laterIndex < 0
            ? loadPairs(firstPairs, readCount, maxCount)
            : loadPairs(laterPairs, laterIndex, maxCount);
    return true;
  }

  /** Reads pairs into {@link #codes} and {@link #codeGroups}, and returns their number. */
  private int loadPairs(PairLog log, int startIndex, int maxCount) {
    int count = Math.min(maxCount, log.getPairCount() - startIndex);
    groupIds = arena.ensureBuffer(groupIds, count);
    log.readPairs(
        startIndex, count, groupIds, codes.resetRows(Objects.requireNonNull(dictionary), count));
    codeGroups.setGroupIds(groupIds, count);
    return count;
  }

  /** Keeps the loaded pairs, which are sorted by group, that are new. Returns their number. */
  private int removeRepeatedPairs() {
    int count = codes.getRowCount();
    rowBuffer = arena.ensureBuffer(rowBuffer, count);
    int[] rows = rowBuffer;
    int[] ids = groupIds;
    int[] rowCodes = codes.getCodes();
    stamps.stampSlots(rowCodes, ids, count, rows);
    int newCount = RowKernels.listNegativeRows(rows, count, rows);
    for (int index = 0; index < newCount; index++) {
      rowCodes[index] = rowCodes[rows[index]];
      ids[index] = ids[rows[index]];
    }
    codes.resetRows(codes.getDictionary(), newCount);
    codeGroups.setGroupIds(ids, newCount);
    return newCount;
  }
}
