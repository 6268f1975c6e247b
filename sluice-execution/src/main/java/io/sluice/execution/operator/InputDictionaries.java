package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the dictionaries of one input of an operator, which may retain them after their producer
 * has closed or the cache has evicted them. Of each column, stored codes retain the first
 * dictionary, and scratch vectors and caches the latest, so those two are pinned or reserved until
 * the attempt ends. A column whose reservation is refused is decoded instead.
 */
public final class InputDictionaries {
  /** A dictionary that is no larger than the codes of one batch needs no reservation. */
  private static final int UNRESERVED_BYTES = Integer.BYTES * Batch.MAX_ROW_COUNT;

  private static final Object[] NO_KEYS = {};

  /** The versions of a domain that have the same size share their arrays. */
  private record DomainKey(long domainId, long retainedBytes) {}

  private final QueryMemory memory;

  // The keys of the retained objects, by column index.
  private @Nullable Object[] firstKeys = NO_KEYS;
  private @Nullable Object[] latestKeys = NO_KEYS;

  /** The decoded columns of the last batch. Null until a column is decoded. */
  private @Nullable MemoryAccount decodedMemory;

  public InputDictionaries(QueryMemory memory) {
    this.memory = memory;
  }

  /** Returns the rows of {@code batch} with only dictionaries that the operator may retain. */
  public Batch reserveOrDecodeColumns(Batch batch) {
    releaseDecodedColumns();
    Batch result = batch;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      if (batch.getColumn(index) instanceof DictionaryVector encoded
          && !tryReserveDictionary(index, encoded.getDictionary())) {
        if (result == batch) {
          if (WideBatchSplitter.isTooWide(batch)) {
            // The decoded values would have no bound, unlike the dictionary.
            continue;
          }
          result = copyColumnReferences(batch);
        }
        result.setColumn(index, decodeColumn(encoded, batch.getRowCount()));
      }
    }
    return result;
  }

  /** Releases the memory of the last batch, which the operator no longer uses. */
  public void releaseDecodedColumns() {
    if (decodedMemory != null) {
      decodedMemory.releaseAll();
    }
  }

  private boolean tryReserveDictionary(int columnIndex, Dictionary dictionary) {
    long bytes = dictionary.getValues().getRetainedBytes();
    // A constant is no larger than one decoded row.
    if (bytes <= UNRESERVED_BYTES || dictionary.getEntryCount() == 1 || dictionary.isGrowing()) {
      return true;
    }
    if (columnIndex >= firstKeys.length) {
      firstKeys = Arrays.copyOf(firstKeys, columnIndex + 1);
      latestKeys = Arrays.copyOf(latestKeys, columnIndex + 1);
    }
    Object key =
        dictionary.getDomainId() == Dictionary.NO_DOMAIN
            ? dictionary
            : new DomainKey(dictionary.getDomainId(), bytes);
    Object previousKey = latestKeys[columnIndex];
    if (key.equals(firstKeys[columnIndex]) || key.equals(previousKey)) {
      return true;
    }
    if (!memory.getRetainedObjects().tryAddReference(key, bytes, dictionary::tryPin)) {
      return false;
    }
    if (firstKeys[columnIndex] == null) {
      firstKeys[columnIndex] = key;
    } else {
      latestKeys[columnIndex] = key;
    }
    if (previousKey != null) {
      memory.getRetainedObjects().removeReference(previousKey);
    }
    return true;
  }

  private FlatVector decodeColumn(DictionaryVector encoded, int rowCount) {
    if (decodedMemory == null) {
      decodedMemory = memory.createAccount();
    }
    MemoryAccount account = decodedMemory;
    long previousBytes = account.getReservedBytes();
    FlatVector values = encoded.getLayout().createVector();
    if (values instanceof BytesVector strings) {
      strings.setGrowthListener((_, addedBytes) -> account.reserve(addedBytes));
    }
    values.appendRange(encoded, 0, rowCount);
    account.resizeReservation(previousBytes + values.getRetainedBytes());
    return values;
  }

  private static Batch copyColumnReferences(Batch batch) {
    ColumnVector[] columns = new ColumnVector[batch.getColumnCount()];
    Arrays.setAll(columns, batch::getColumn);
    Batch copy = new Batch(batch.getRowCount(), columns);
    copy.setUniqueKeys(batch.hasUniqueKeys());
    return copy;
  }
}
