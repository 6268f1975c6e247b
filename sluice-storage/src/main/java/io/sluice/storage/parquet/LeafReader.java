package io.sluice.storage.parquet;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/**
 * Reads one leaf column. It returns one row for each pair of levels, NULL where the value is not
 * defined; for a column outside any list those are the rows of the table. Dictionary pages yield
 * dictionary vectors.
 */
final class LeafReader implements ColumnReader {
  /** Bounds the decoded bytes of one call if a dictionary or prefixes hide the values' lengths. */
  private static final int MAX_EXPANDED_BYTES = 2 << 20;

  private final ParquetField.Primitive leaf;
  private final PageReader pages;
  private final ValueDecoder values;
  private final StatisticsValidator validator;
  private final HybridDecoder codeDecoder;
  private final HybridDecoder repetitionDecoder;
  private final HybridDecoder definitionDecoder;
  private final ScopedBudget dictionaryBudget;
  private final int[] repetitionLevels;

  private final FlatVector physicalValues;
  private final FlatVector expandedValues;
  private DictionaryVector encodedValues = new DictionaryVector();

  /** The chunk's dictionary. For an optional column its last entry is NULL. */
  private @Nullable Dictionary dictionary;

  /** Both arrays are allocated at the first NULL. A table of small files opens many readers. */
  private int[] definitionLevels = {};

  private int[] valueIndexes = {};
  private boolean isDictionaryEncoded;
  private boolean isFullyDefined;
  private int pageValueCount;
  private long chunkValueCount;

  /** Limits a call to about {@link Batch#TARGET_BYTE_COUNT} bytes when values are long. */
  private int rowLimit;

  LeafReader(
      ReadableObject object,
      ParquetField.Primitive leaf,
      PageBuffers buffers,
      MemoryBudget budget) {
    budget.reserve(6L * Integer.BYTES * MAX_ROW_COUNT);
    this.leaf = leaf;
    this.pages = new PageReader(object, leaf, buffers, budget);
    this.values = new ValueDecoder(leaf.type(), pages.getValueInput(), budget);
    this.validator = new StatisticsValidator(leaf);
    this.codeDecoder = new HybridDecoder(pages.getValueInput());
    this.repetitionDecoder = new HybridDecoder(pages.getRepetitionInput());
    this.definitionDecoder = new HybridDecoder(pages.getDefinitionInput());
    this.dictionaryBudget = new ScopedBudget(budget);
    this.repetitionLevels = new int[leaf.repetitionLevel() > 0 ? MAX_ROW_COUNT : 0];
    this.physicalValues = leaf.type().createPhysicalVector();
    budget.reserveGrowth(physicalValues);
    this.expandedValues = budget.createGrowingVector(leaf.getDataType().getLayout());
  }

  @Override
  public void openRowGroup(RowGroup rowGroup) {
    ColumnChunk chunk = rowGroup.chunks()[leaf.leafIndex()];
    pages.openChunk(chunk);
    validator.openChunk(chunk);
    if (dictionary != null) {
      // Only one dictionary is reserved, and the vector would keep the previous one reachable.
      encodedValues = new DictionaryVector();
    }
    dictionary = null;
    pageValueCount = 0;
    chunkValueCount = chunk.valueCount();
  }

  /** Returns whether the row group has further values. */
  boolean hasRemainingValues() {
    return chunkValueCount > 0;
  }

  @Override
  public ColumnVector readRows(int maxRowCount) {
    try {
      return decodeRows(maxRowCount);
    } catch (QueryException failure) {
      if (failure.getSqlState() == SqlState.INDEX_CORRUPTED) {
        checkRemainingPages();
      }
      throw failure;
    }
  }

  /**
   * Fails if the rest of the chunk is damaged. Damage without a checksum can decode to any value,
   * so a row that contradicts the statistics of such a chunk shows nothing about their writer.
   */
  private void checkRemainingPages() {
    validator.disableChecks();
    try {
      while (hasRemainingValues()) {
        var _ = decodeRows(MAX_ROW_COUNT);
      }
    } catch (QueryException failure) {
      if (failure.getSqlState() == SqlState.DATA_CORRUPTED) {
        throw failure;
      }
    }
  }

  private ColumnVector decodeRows(int maxRowCount) {
    skipPages(0);
    int count = takeValues(maxRowCount);
    int definedCount = readLevels(count);
    ColumnVector rows =
        isDictionaryEncoded ? readCodes(count, definedCount) : readValues(count, definedCount);
    validator.checkNullCount(count, definedCount);
    return rows;
  }

  @Override
  public void skipRows(int rowCount) {
    for (int remaining = rowCount; remaining > 0; ) {
      remaining -= skipPages(remaining);
      if (remaining > 0) {
        int count = takeValues(remaining);
        if (isDictionaryEncoded) {
          codeDecoder.skipValues(readLevels(count));
        } else {
          values.skipValues(readLevels(count), physicalValues);
        }
        remaining -= count;
      }
    }
  }

  /** Returns the repetition level of a row that the last call of {@link #readRows} returned. */
  int getRepetitionLevel(int row) {
    return leaf.repetitionLevel() > 0 ? repetitionLevels[row] : 0;
  }

  /** Returns the repetition levels of the last call of {@link #readRows}, for a leaf in a list. */
  int[] getRepetitionLevels() {
    return repetitionLevels;
  }

  /** Returns the definition level of a row that the last call of {@link #readRows} returned. */
  int getDefinitionLevel(int row) {
    return isFullyDefined ? leaf.definitionLevel() : definitionLevels[row];
  }

  /** Returns how many values of the open page one call handles, and counts them as read. */
  private int takeValues(int maxCount) {
    int count = Math.min(Math.min(maxCount, rowLimit), pageValueCount);
    pageValueCount -= count;
    chunkValueCount -= count;
    return count;
  }

  /**
   * Skips whole pages of at most {@code maxValueCount} values in all without decompressing them,
   * opens the page that follows unless exactly that many were skipped, and returns their count.
   */
  private int skipPages(int maxValueCount) {
    if (leaf.unsupportedFeature() != null) {
      throw QueryException.createUnsupported(leaf.unsupportedFeature());
    }
    int skippedCount = 0;
    if (pageValueCount <= maxValueCount) {
      skippedCount = pageValueCount;
      pageValueCount = 0;
    }
    try {
      while (pageValueCount == 0 && (maxValueCount == 0 || skippedCount < maxValueCount)) {
        PageHeader header = pages.readHeader();
        if (header.getType() == PageType.DICTIONARY_PAGE) {
          readDictionary(header);
        } else if (header.getType() != PageType.INDEX_PAGE) {
          int valueCount = getValueCount(header);
          if (valueCount <= maxValueCount - skippedCount) {
            skippedCount += valueCount;
          } else {
            openDataPage(header, valueCount);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    chunkValueCount -= skippedCount;
    return skippedCount;
  }

  private int getValueCount(PageHeader header) {
    int valueCount =
        header.getType() == PageType.DATA_PAGE
            ? header.getData_page_header().getNum_values()
            : header.getData_page_header_v2().getNum_values();
    if (valueCount < 0 || valueCount > chunkValueCount) {
      throw new MalformedParquetException(
          "page has num_values=%d in a chunk with %d remaining"
              .formatted(valueCount, chunkValueCount));
    }
    return valueCount;
  }

  private void readDictionary(PageHeader header) throws IOException {
    int entryCount = header.getDictionary_page_header().getNum_values();
    if (entryCount < 0 || entryCount > (long) Byte.SIZE * header.getUncompressed_page_size()) {
      throw new MalformedParquetException("dictionary page has num_values=" + entryCount);
    }
    dictionaryBudget.reserveAtLeast(
        switch (leaf.getDataType().getLayout()) {
          case INT64 -> (1L + Long.BYTES) * entryCount;
          case INT128 -> (1L + 2 * Long.BYTES) * entryCount;
          case BYTES -> header.getUncompressed_page_size() + (1L + Integer.BYTES) * entryCount;
        });
    pages.openPage(header);
    values.startPage(Encoding.PLAIN, entryCount);
    FlatVector entries = leaf.getDataType().createVector();
    entries.ensureCapacity(entryCount + 1);
    if (entries instanceof BytesVector strings) {
      strings.reserveData(header.getUncompressed_page_size());
    }
    while (entries.getRowCount() < entryCount) {
      int count = Math.min(computeRowLimit(header, entryCount), entryCount - entries.getRowCount());
      values.readValues(count, physicalValues);
      entries.appendRange(leaf.type().convertValues(physicalValues), 0, count);
    }
    validator.openDictionary(entries);
    if (leaf.definitionLevel() > 0) {
      entries.appendNull();
    }
    dictionary = new Dictionary(entries, false);
  }

  private void openDataPage(PageHeader header, int valueCount) throws IOException {
    pages.openPage(header);
    repetitionDecoder.reset(getBitWidth(leaf.repetitionLevel()));
    definitionDecoder.reset(getBitWidth(leaf.definitionLevel()));
    Encoding encoding =
        header.getType() == PageType.DATA_PAGE
            ? header.getData_page_header().getEncoding()
            : header.getData_page_header_v2().getEncoding();
    isDictionaryEncoded =
        encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
    if (isDictionaryEncoded) {
      // A page of only NULLs may omit the bit width.
      codeDecoder.reset(Math.max(0, pages.getValueInput().read()));
    } else {
      values.startPage(encoding, valueCount);
    }
    pageValueCount = valueCount;
    int maxExpandedBytes =
        isDictionaryEncoded && dictionary != null
            ? dictionary.getMaxStringBytes()
            : values.getMaxExpandedBytes();
    rowLimit =
        Math.clamp(
            MAX_EXPANDED_BYTES / (1L + maxExpandedBytes), 1, computeRowLimit(header, valueCount));
  }

  private static int computeRowLimit(PageHeader header, int valueCount) {
    long valueBytes = 1L + header.getUncompressed_page_size() / valueCount;
    return Math.clamp(Batch.TARGET_BYTE_COUNT / valueBytes, 1, MAX_ROW_COUNT);
  }

  /** Reads {@code count} pairs of levels and returns how many of them have a value. */
  private int readLevels(int count) {
    if (leaf.repetitionLevel() > 0) {
      repetitionDecoder.readValues(repetitionLevels, count);
    }
    int maxLevel = leaf.definitionLevel();
    isFullyDefined = maxLevel == 0 || definitionDecoder.skipRepeated(maxLevel, count);
    if (isFullyDefined) {
      return count;
    }
    if (definitionLevels.length == 0) {
      definitionLevels = new int[MAX_ROW_COUNT];
      valueIndexes = new int[MAX_ROW_COUNT];
    }
    definitionDecoder.readValues(definitionLevels, count);
    int definedCount = 0;
    for (int row = 0; row < count; row++) {
      valueIndexes[row] = definedCount;
      definedCount += definitionLevels[row] == maxLevel ? 1 : 0;
    }
    return definedCount;
  }

  private ColumnVector readCodes(int count, int definedCount) {
    if (dictionary == null) {
      throw new MalformedParquetException("dictionary-encoded page has no dictionary page");
    }
    int[] codes = encodedValues.resetRows(dictionary, count);
    codeDecoder.readValues(codes, definedCount);
    int maxLevel = leaf.definitionLevel();
    int nullCode = dictionary.getEntryCount() - (maxLevel > 0 ? 1 : 0);
    int violations = 0;
    for (int index = 0; index < definedCount; index++) {
      violations |= codes[index] | (nullCode - 1 - codes[index]);
    }
    if (violations < 0) {
      throw new MalformedParquetException("dictionary code exceeds entry_count=" + nullCode);
    }
    validator.checkCodes(dictionary.getValues(), codes, definedCount);
    if (definedCount < count) {
      for (int row = count - 1; row >= 0; row--) {
        int code = codes[valueIndexes[row]];
        codes[row] = definitionLevels[row] == maxLevel ? code : nullCode;
      }
    } else {
      encodedValues.setCodeBounds(0, nullCode - 1);
    }
    return encodedValues;
  }

  private ColumnVector readValues(int count, int definedCount) {
    values.readValues(definedCount, physicalValues);
    FlatVector defined = leaf.type().convertValues(physicalValues);
    validator.checkValues(defined);
    if (definedCount == count) {
      return defined;
    }
    defined.appendNull();
    int maxLevel = leaf.definitionLevel();
    for (int row = 0; row < count; row++) {
      valueIndexes[row] = definitionLevels[row] == maxLevel ? valueIndexes[row] : definedCount;
    }
    expandedValues.clear();
    expandedValues.appendRows(defined, valueIndexes, 0, count);
    return expandedValues;
  }

  private static int getBitWidth(int maxValue) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
  }
}
