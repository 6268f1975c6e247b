package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.QueryMemory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the text columns of batches with codes of {@link ExchangeDictionaries}. A string that
 * already has a code of another dictionary is looked up once. One thread uses it at a time.
 */
final class StringEncoder {
  private final ExchangeDictionaries dictionaries;
  private final StateArena arena;
  private final @Nullable CodeCache[] caches;
  private final @Nullable DictionaryVector[] outputs;
  private int[] missingRows = {};
  private int[] sourceCodes = {};
  private int[] missingCodes = {};

  StringEncoder(ExchangeDictionaries dictionaries, int columnCount, QueryMemory memory) {
    this.dictionaries = dictionaries;
    this.arena = new StateArena(memory.createAccount(), memory.getPool().getPagePool());
    this.caches = new CodeCache[columnCount];
    this.outputs = new DictionaryVector[columnCount];
  }

  /** Returns the rows of {@code batch}, which are valid until the next call. */
  Batch encodeBatch(Batch batch) {
    ColumnVector[] columns = new ColumnVector[outputs.length];
    for (int index = 0; index < columns.length; index++) {
      ColumnVector column = batch.getColumn(index);
      columns[index] =
          !isEncoded(index, column) && dictionaries.shouldEncode(batch, index)
              ? encodeColumn(index, column)
              : column;
    }
    Batch encoded = new Batch(batch.getRowCount(), columns);
    encoded.setUniqueKeys(batch.hasUniqueKeys());
    return encoded;
  }

  /** Returns whether {@code column} has the codes of the exchange. */
  boolean isEncoded(int index, ColumnVector column) {
    return column instanceof DictionaryVector codes
        && dictionaries.hasDictionary(index, codes.getDictionary());
  }

  void close() {
    arena.releaseAll();
  }

  /** Returns {@code column} itself if the dictionary is full. */
  private ColumnVector encodeColumn(int index, ColumnVector column) {
    int rowCount = column.getRowCount();
    DictionaryVector output = Objects.requireNonNullElseGet(outputs[index], DictionaryVector::new);
    outputs[index] = output;
    long previousBytes = output.getRetainedBytes();
    int[] codes = output.resetRows(dictionaries.getLatestVersion(index), rowCount);
    arena.reserveBytes(output.getRetainedBytes() - previousBytes);
    BytesVector strings = (BytesVector) VectorRows.getValues(column);
    CodeCache cache = column instanceof DictionaryVector source ? findCache(index, source) : null;
    boolean isEncoded =
        cache != null
            ? tryTranslateCodes(index, (DictionaryVector) column, cache, codes)
            : dictionaries.tryEncodeRows(
                index, strings, VectorRows.getIndexes(column), rowCount, codes);
    output.resetRows(dictionaries.getLatestVersion(index), rowCount);
    return isEncoded ? output : column;
  }

  /** Returns a cache with an entry for each code of {@code source}, unless that costs too much. */
  private @Nullable CodeCache findCache(int index, DictionaryVector source) {
    CodeCache cache = Objects.requireNonNullElseGet(caches[index], () -> new CodeCache(1, arena));
    caches[index] = cache;
    return cache.coverBatch(new ColumnVector[] {source}, source.getRowCount())
            || cache.resetForBatch()
        ? cache
        : null;
  }

  /** An entry of the cache is a code of the exchange plus one. */
  private boolean tryTranslateCodes(
      int index, DictionaryVector source, CodeCache cache, int[] codes) {
    int rowCount = source.getRowCount();
    int[] rowCodes = source.getCodes();
    cache.readEntries(rowCodes, rowCount, -1, codes);
    missingRows = arena.ensureBuffer(missingRows, rowCount);
    int missingCount = RowKernels.listNegativeRows(codes, rowCount, missingRows);
    sourceCodes = arena.ensureBuffer(sourceCodes, missingCount);
    missingCodes = arena.ensureBuffer(missingCodes, missingCount);
    RowKernels.gatherInts(rowCodes, missingRows, 0, missingCount, sourceCodes);
    BytesVector strings = (BytesVector) source.getDictionary().getValues();
    if (!dictionaries.tryEncodeRows(index, strings, sourceCodes, missingCount, missingCodes)) {
      return false;
    }
    int[] entries = cache.getEntries();
    int bias = cache.getSlotBias();
    for (int position = 0; position < missingCount; position++) {
      codes[missingRows[position]] = missingCodes[position];
      entries[sourceCodes[position] - bias] = missingCodes[position] + 1;
    }
    return true;
  }
}
