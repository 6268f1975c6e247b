package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.RowSelector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.state.ArrayCopier;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A column of strings that stores each distinct value once and returns dictionary vectors, so that
 * the operators above work on codes. If the values turn out nearly unique, every further row gets
 * an entry of its own. If the entries are too many or too long for a dictionary, the column returns
 * flat vectors.
 */
final class InternedColumn implements StoredColumn {
  private static final int MAX_ENTRY_COUNT = 1 << 17;
  private static final int MAX_DICTIONARY_BYTES = 2 << 20;

  /** Once there are this many entries, interning ends if nearly every row has added one. */
  private static final int SAMPLE_ENTRY_COUNT = Batch.MAX_ROW_COUNT;

  private final StateArena arena;
  private final PagedInts codes;
  private final BytesColumn entries;
  private @Nullable StringCodes stringCodes = new StringCodes();
  private StringCodes.@Nullable Lookup lookup;
  private @Nullable Dictionary dictionary;
  private int[] newRows = {};
  private int rowCount;
  private long entryBytes;

  InternedColumn(StateArena arena) {
    this.arena = arena;
    this.codes = PagedInts.createUninitialized(arena);
    this.entries = new BytesColumn(arena, true);
  }

  /** Returns null once interning has ended. */
  @Nullable StringCodes getStringCodes() {
    return stringCodes;
  }

  @Override
  public void appendVector(ColumnVector source, int count, ArrayCopier copier) {
    appendVector(source, count, null, copier);
  }

  /** {@code foundCodes} is the result of a lookup of {@code source}, if the caller has done one. */
  void appendVector(
      ColumnVector source, int count, int @Nullable [] foundCodes, ArrayCopier copier) {
    codes.ensureLength(rowCount + count);
    StringCodes known = stringCodes;
    if (known == null) {
      for (int row = 0; row < count; row++) {
        codes.setInt(rowCount + row, entries.rowCount + row);
      }
      entries.appendVector(source, count, copier);
      for (int row = entries.rowCount - count; row < entries.rowCount && fitsDictionary(); row++) {
        entryBytes += entries.getLength(row);
      }
    } else {
      if (lookup == null) {
        lookup = known.new Lookup(arena);
      }
      int[] rowCodes = foundCodes != null ? foundCodes : lookup.findCodes(source, count);
      addMissingEntries(known, source, count, rowCodes);
      codes.writeRange(rowCount, count, rowCodes);
    }
    rowCount += count;
    int entryCount = entries.rowCount;
    if (!fitsDictionary()
        || (entryCount >= SAMPLE_ENTRY_COUNT && entryCount > rowCount - rowCount / 16)) {
      stringCodes = null;
      lookup = null;
    }
  }

  @Override
  public void finishAppends() {
    boolean isDistinct = stringCodes != null;
    stringCodes = null;
    lookup = null;
    int entryCount = entries.rowCount;
    if (dictionary == null && fitsDictionary()) {
      arena.reserveBytes(entryBytes + (Integer.BYTES + 1L) * entryCount);
      BytesVector values = entries.createOutputVector();
      int[] rows =
          entryCount <= Batch.MAX_ROW_COUNT
              ? VectorRows.getIdentity()
              : IntStream.range(0, entryCount).toArray();
      entries.gatherRows(rows, entryCount, values);
      dictionary = new Dictionary(values.shareRows(), isDistinct);
    }
  }

  @Override
  public boolean mayHaveNulls() {
    return entries.mayHaveNulls();
  }

  @Override
  public int getMaxLength() {
    return dictionary != null ? 0 : entries.getMaxLength();
  }

  @Override
  public int getLength(int row) {
    return dictionary != null ? 0 : entries.getLength(codes.getInt(row));
  }

  @Override
  public ColumnVector createOutputVector() {
    return dictionary != null ? new DictionaryVector() : entries.createOutputVector();
  }

  @Override
  public void gatherRows(int[] rows, int count, ColumnVector target) {
    if (dictionary != null) {
      codes.gatherElements(rows, count, ((DictionaryVector) target).resetRows(dictionary, count));
    } else {
      int[] entryRows = new int[count];
      codes.gatherElements(rows, count, entryRows);
      entries.gatherRows(entryRows, count, target);
    }
  }

  private boolean fitsDictionary() {
    return entries.rowCount <= MAX_ENTRY_COUNT && entryBytes <= MAX_DICTIONARY_BYTES;
  }

  private void addMissingEntries(
      StringCodes known, ColumnVector source, int count, int[] rowCodes) {
    newRows = arena.ensureBuffer(newRows, count);
    BytesVector values = (BytesVector) VectorRows.getValues(source);
    int[] indexes = VectorRows.getIndexes(source);
    int missingCount = RowKernels.listNegativeRows(rowCodes, count, newRows);
    int newCount = 0;
    for (int index = 0; index < missingCount; index++) {
      int row = newRows[index];
      rowCodes[row] = known.findCode(values, indexes[row]);
      if (rowCodes[row] == StringCodes.NO_CODE) {
        int length = values.getLength(indexes[row]);
        arena.reserveBytes(StringCodes.ENTRY_BYTES + 2L * length);
        entryBytes += length;
        rowCodes[row] = entries.rowCount + newCount;
        known.addCode(values, indexes[row], rowCodes[row]);
        newRows[newCount++] = row;
      }
    }
    if (newCount > 0) {
      entries.appendVector(new RowSelector().selectRows(source, newRows, 0, newCount), newCount);
    }
  }
}
