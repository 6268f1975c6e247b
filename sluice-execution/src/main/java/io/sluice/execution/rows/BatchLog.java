package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies of batches in pooled pages. Unlike a {@link RowStore}, each keeps its own dictionaries.
 */
public final class BatchLog {
  private static final int VECTOR_BYTES = 64;

  private final int dictionaryHolderCount;
  private final StateArena arena;
  private final PagedInts codes;
  private final List<PlainColumn> flatColumns = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Set<Dictionary> dictionaries = new HashSet<>();
  private int[] storedRows = {};
  private int codeCount;

  private record Entry(int rowCount, List<StoredVector> vectors) {}

  /** The rows from {@code startRow} of the codes or, without a dictionary, of a flat column. */
  private record StoredVector(
      int startRow, @Nullable Dictionary dictionary, int minCode, int maxCode) {}

  /** Reusable vectors for reading the log. */
  public final class Reader {
    private final List<FlatVector> flatVectors = new ArrayList<>();
    private final List<DictionaryVector> codeVectors = new ArrayList<>();

    /** Returns {@code rows[0, count)} of one batch, which are valid until the next call. */
    public Batch readRows(int batchIndex, int[] rows, int count) {
      ColumnVector[] columns = new ColumnVector[flatColumns.size()];
      storedRows = arena.ensureBuffer(storedRows, count);
      for (int index = 0; index < columns.length; index++) {
        if (index == flatVectors.size()) {
          flatVectors.add((FlatVector) flatColumns.get(index).createOutputVector());
          codeVectors.add(new DictionaryVector());
        }
        StoredVector stored = entries.get(batchIndex).vectors().get(index);
        for (int position = 0; position < count; position++) {
          storedRows[position] = stored.startRow() + rows[position];
        }
        columns[index] = readVector(index, stored, count);
      }
      return new Batch(count, columns);
    }

    private ColumnVector readVector(int index, StoredVector stored, int count) {
      Dictionary dictionary = stored.dictionary();
      ColumnVector target = dictionary == null ? flatVectors.get(index) : codeVectors.get(index);
      long previousBytes = target.getRetainedBytes();
      if (dictionary == null) {
        flatColumns.get(index).gatherRows(storedRows, count, target);
      } else {
        codes.gatherElements(
            storedRows, count, codeVectors.get(index).resetRows(dictionary, count));
        codeVectors.get(index).setCodeBounds(stored.minCode(), stored.maxCode());
      }
      arena.reserveBytes(target.getRetainedBytes() - previousBytes);
      return target;
    }
  }

  /**
   * {@code dictionaryHolderCount} logs keep the same dictionaries alive, and each reserves a share.
   */
  public BatchLog(int dictionaryHolderCount, StateArena arena) {
    this.dictionaryHolderCount = dictionaryHolderCount;
    this.arena = arena;
    this.codes = PagedInts.createUninitialized(arena);
  }

  public int getBatchCount() {
    return entries.size();
  }

  public int getRowCount(int batchIndex) {
    return entries.get(batchIndex).rowCount();
  }

  public void appendBatch(Batch batch) {
    List<StoredVector> vectors = new ArrayList<>(batch.getColumnCount());
    for (int index = 0; index < batch.getColumnCount(); index++) {
      ColumnVector vector = batch.getColumn(index);
      if (index == flatColumns.size()) {
        flatColumns.add(PlainColumn.createColumn(vector.getLayout(), arena));
      }
      vectors.add(appendVector(vector, batch.getRowCount(), flatColumns.get(index)));
    }
    arena.reserveBytes((long) VECTOR_BYTES * vectors.size());
    entries.add(new Entry(batch.getRowCount(), vectors));
  }

  private StoredVector appendVector(ColumnVector vector, int count, PlainColumn flatColumn) {
    if (!(vector instanceof DictionaryVector encoded)
        || !CodedColumn.hasShortDistinctValues(vector)
        || codeCount >= RowStore.MAX_ROW_COUNT) {
      flatColumn.appendVector(vector, count);
      return new StoredVector(flatColumn.rowCount - count, null, 0, 0);
    }
    Dictionary dictionary = encoded.getDictionary();
    if (!dictionary.isGrowing() && dictionaries.add(dictionary)) {
      arena.reserveBytes(dictionary.getValues().getRetainedBytes() / dictionaryHolderCount);
    }
    codes.ensureLength(codeCount + count);
    codes.writeRange(codeCount, count, encoded.getCodes());
    codeCount += count;
    return new StoredVector(
        codeCount - count, dictionary, encoded.getMinCode(), encoded.getMaxCode());
  }
}
