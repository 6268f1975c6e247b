package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.hash.VectorRows;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A column of strings that stores each distinct value once and returns dictionary vectors, so that
 * the operators above work on codes. If the values turn out too many or too long for a dictionary,
 * every further row gets an entry of its own, and the column returns flat vectors.
 */
final class InternedColumn implements StoredColumn {
  private static final int MAX_ENTRY_COUNT = 1 << 17;
  private static final int MAX_DICTIONARY_BYTES = 2 << 20;

  /** Once there are this many entries, interning ends if nearly every row has added one. */
  private static final int SAMPLE_ENTRY_COUNT = 4 * Batch.MAX_ROW_COUNT;

  private final StateArena arena;
  private final PagedInts codes;
  private final BytesColumn entries;
  private final ColumnVector[] keys = new ColumnVector[1];
  private @Nullable KeyTable entryTable;
  private @Nullable Dictionary dictionary;
  private int[] codeBuffer = {};
  private int rowCount;
  private long entryBytes;

  InternedColumn(StateArena arena) {
    this.arena = arena;
    this.codes = new PagedInts(arena, 0);
    this.entries = new BytesColumn(arena);
    this.entryTable = new KeyTable(new Layout[] {Layout.BYTES}, arena);
  }

  @Override
  public void appendVector(ColumnVector source, int count) {
    codeBuffer = arena.ensureBuffer(codeBuffer, count);
    codes.ensureLength(rowCount + count);
    if (entryTable == null) {
      numberNewEntries(count);
      codes.writeRange(rowCount, count, codeBuffer);
      entries.appendVector(source, count);
    } else {
      internValues(entryTable, source, count);
    }
    rowCount += count;
    int entryCount = entries.rowCount;
    if (entryCount > MAX_ENTRY_COUNT
        || entryBytes > MAX_DICTIONARY_BYTES
        || (entryCount >= SAMPLE_ENTRY_COUNT && entryCount > rowCount - rowCount / 16)) {
      entryTable = null;
    }
  }

  @Override
  public void finishAppends() {
    if (entryTable != null) {
      entryTable = null;
      int entryCount = entries.rowCount;
      arena.reserveBytes(entryBytes + (Integer.BYTES + 1L) * entryCount);
      BytesVector values = entries.createOutputVector();
      int[] rows =
          entryCount <= Batch.MAX_ROW_COUNT
              ? VectorRows.getIdentity()
              : IntStream.range(0, entryCount).toArray();
      entries.gatherRows(rows, entryCount, values);
      dictionary = new Dictionary(values, true);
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

  private void internValues(KeyTable table, ColumnVector source, int count) {
    keys[0] = source;
    boolean inserted;
    do {
      // The limit on the number of entries bounds the preparatory work.
      inserted = table.insertKeys(keys, count, codeBuffer);
    } while (!inserted);
    codes.writeRange(rowCount, count, codeBuffer);
    int newCount = table.getKeyCount() - entries.rowCount;
    if (newCount > 0) {
      numberNewEntries(newCount);
      table.readKeys(codeBuffer, newCount, keys);
      entries.appendVector(keys[0], newCount);
      for (int index = 0; index < newCount; index++) {
        entryBytes += entries.getLength(codeBuffer[index]);
      }
    }
  }

  private void numberNewEntries(int count) {
    for (int index = 0; index < count; index++) {
      codeBuffer[index] = entries.rowCount + index;
    }
  }
}
