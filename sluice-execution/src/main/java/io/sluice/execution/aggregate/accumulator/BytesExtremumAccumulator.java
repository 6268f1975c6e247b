package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedObjects;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.HeapRegions;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code min} and {@code max} of byte strings.
 *
 * <p>Each group has a prefix word: the first seven bytes, big-endian, and then the length capped at
 * eight. Prefixes order like their strings, and a string of up to seven bytes needs nothing else.
 */
public final class BytesExtremumAccumulator extends ResultStateAccumulator {
  private static final int LONG_STRING = Long.BYTES;
  private static final int ARRAY_HEADER_BYTES = 24;

  /** The key of no string, since the length byte is at most eight. */
  private static final long EMPTY_KEY = Long.MIN_VALUE;

  private final DataType type;
  private final boolean maximum;

  /** Turns a prefix plus one into a key, which is greater for the string that is to be kept. */
  private final long keyMask;

  private final GroupWords keys;
  private final PagedObjects<byte[]> longStrings;
  private int maxStringBytes;
  private long[] rowKeys = {};

  /** The last dictionary that had no more entries than a batch has rows, and the key of each. */
  private @Nullable Dictionary keyedDictionary;

  private long[] codeKeys = {};
  private boolean dictionaryHasLongStrings;

  public BytesExtremumAccumulator(boolean maximum, DataType type, StateArena arena) {
    super(arena);
    this.type = type;
    this.maximum = maximum;
    this.keyMask = maximum ? Long.MIN_VALUE : Long.MAX_VALUE;
    this.keys = new GroupWords(arena, EMPTY_KEY);
    this.longStrings = new PagedObjects<>(arena);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    keys.ensureLength(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    keys.resetPrefix(groupCount);
    for (int group = 0; maxStringBytes > 0 && group < groupCount; group++) {
      releaseString(group);
    }
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    BytesVector strings = (BytesVector) VectorRows.getValues(inputs[0]);
    int[] indexes = VectorRows.getIndexes(inputs[0]);
    int rowCount = groups.getRowCount();
    int[] ids = groups.getGroupIds();
    boolean hasLongStrings = loadRowKeys(inputs[0], strings, indexes, rowCount);
    long[] candidates = rowKeys;
    long[] flatKeys = keys.findFlatArray();
    if (!hasLongStrings && flatKeys != null) {
      for (int row = 0; row < rowCount; row++) {
        flatKeys[ids[row]] = Math.max(flatKeys[ids[row]], candidates[row]);
      }
      return;
    }
    byte[] data = strings.getData();
    int[] offsets = strings.getOffsets();
    for (int row = 0; row < rowCount; row++) {
      long key = candidates[row];
      long currentKey = keys.getLong(ids[row]);
      keys.setLong(ids[row], Math.max(key, currentKey));
      if (key >= currentKey && isLongString(key)) {
        int start = offsets[indexes[row]];
        int end = offsets[indexes[row] + 1];
        if (key > currentKey || supersedesString(ids[row], data, start, end)) {
          storeString(ids[row], data, start, end);
        }
      }
    }
  }

  /** Computes the key of each row, and returns whether any of them may be a long string's. */
  private boolean loadRowKeys(
      ColumnVector input, BytesVector strings, int[] indexes, int rowCount) {
    rowKeys = arena.ensureBuffer(rowKeys, rowCount);
    if (!(input instanceof DictionaryVector encoded)
        || (encoded.getDictionary() != keyedDictionary && strings.getRowCount() > rowCount)) {
      return computeKeys(strings, indexes, rowCount, rowKeys);
    }
    if (encoded.getDictionary() != keyedDictionary) {
      keyedDictionary = encoded.getDictionary();
      codeKeys = arena.ensureBuffer(codeKeys, strings.getRowCount());
      dictionaryHasLongStrings =
          computeKeys(strings, VectorRows.getIdentity(), strings.getRowCount(), codeKeys);
    }
    long[] source = codeKeys;
    long[] target = rowKeys;
    for (int row = 0; row < rowCount; row++) {
      target[row] = source[indexes[row]];
    }
    return dictionaryHasLongStrings;
  }

  private boolean computeKeys(BytesVector strings, int[] indexes, int count, long[] target) {
    byte[] data = strings.getData();
    int[] offsets = strings.getOffsets();
    // Arrays and jsonb do not order like their bytes, so they all get the same prefix.
    boolean hasPrefixes = !type.hasStructuralOrder();
    long prefixBits = 0;
    for (int index = 0; index < count; index++) {
      int start = offsets[indexes[index]];
      long prefix =
          hasPrefixes ? readPrefix(data, start, offsets[indexes[index] + 1] - start) : LONG_STRING;
      target[index] = (prefix + 1) ^ keyMask;
      prefixBits |= prefix;
    }
    return (prefixBits & LONG_STRING) != 0;
  }

  private boolean isLongString(long key) {
    return (byte) ((key ^ keyMask) - 1) == LONG_STRING;
  }

  @Override
  public int limitGroupCount(int startGroup, int count) {
    return limitRowCount(count, maxStringBytes);
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    BytesVector strings = (BytesVector) target;
    for (int group = startGroup; group < startGroup + count; group++) {
      long key = keys.getLong(group);
      long prefix = (key ^ keyMask) - 1;
      if (key == EMPTY_KEY) {
        strings.appendNull();
      } else if (isLongString(key)) {
        byte[] string = Objects.requireNonNull(longStrings.getElement(group));
        strings.appendBytes(string, 0, string.length);
      } else {
        byte[] data = strings.reserveData(Long.BYTES);
        LittleEndian.writeLong(data, strings.getDataLength(), Long.reverseBytes(prefix));
        strings.appendReserved((byte) prefix);
      }
    }
  }

  private static long readPrefix(byte[] data, int start, int length) {
    long word = LittleEndian.readPrefix(data, start, Math.min(length, LONG_STRING - 1));
    return Long.reverseBytes(word) | Math.min(length, LONG_STRING);
  }

  private boolean supersedesString(int group, byte[] data, int start, int end) {
    byte[] current = Objects.requireNonNull(longStrings.getElement(group));
    // Each row has this value if it represents a normalized key.
    if (Arrays.equals(data, start, end, current, 0, current.length)) {
      return false;
    }
    int order = TotalOrder.compareBytes(type, data, start, end, current);
    return maximum ? order > 0 : order < 0;
  }

  private void storeString(int group, byte[] data, int start, int end) {
    byte[] current = longStrings.getElement(group);
    if (current != null && current.length == end - start) {
      System.arraycopy(data, start, current, 0, current.length);
      return;
    }
    releaseString(group);
    arena.reserveBytes(HeapRegions.measureArray(end - start) + ARRAY_HEADER_BYTES);
    longStrings.setElement(group, Arrays.copyOfRange(data, start, end));
    maxStringBytes = Math.max(maxStringBytes, end - start);
  }

  private void releaseString(int group) {
    byte[] string = longStrings.getElement(group);
    if (string != null) {
      arena.reserveBytes(-(HeapRegions.measureArray(string.length) + ARRAY_HEADER_BYTES));
      longStrings.setElement(group, null);
    }
  }
}
