package io.sluice.storage.source;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.JsonMemberFinder;
import io.sluice.columnar.text.JsonScanner;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;

/** Reads the part at a path of each document of another reader. */
public final class JsonPartReader implements ColumnReader {
  private final ColumnCursor documents;
  private final List<JsonMemberFinder> finders;
  private final boolean isTyped;
  private final boolean keepsOnlyKeys;
  private final JsonScanner scanner = new JsonScanner();
  private final DataType type;
  private final ScopedBudget budget;
  private final FlatVector parts;
  private final int[] starts = new int[MAX_ROW_COUNT];
  private final int[] ends = new int[MAX_ROW_COUNT];

  /** The rows of {@code pending} from {@code pendingRow} on have not been returned yet. */
  private ColumnVector pending = new BytesVector();

  private int pendingRow;
  private byte[] keyBuffer = {};

  JsonPartReader(ColumnCursor documents, ColumnPath path, DataType type, MemoryBudget budget) {
    budget.reserve(2L * Integer.BYTES * MAX_ROW_COUNT);
    this.documents = documents;
    this.finders =
        path.keys().stream()
            .filter(key -> !key.equals(ColumnPath.ONLY_KEYS))
            .map(key -> new JsonMemberFinder(key.getBytes(StandardCharsets.UTF_8)))
            .toList();
    this.isTyped = path.isTyped();
    this.keepsOnlyKeys = path.keys().contains(ColumnPath.ONLY_KEYS);
    this.type = type;
    this.budget = new ScopedBudget(budget);
    this.parts = type.createVector();
  }

  /** Returns a cursor of the derived {@code column}, given one of its base column. */
  public static ColumnCursor createCursor(
      ColumnCursor documents, Column column, MemoryBudget budget) {
    return new JsonPartReader(
        documents, Objects.requireNonNull(column.path()), column.type(), budget);
  }

  @Override
  public void openRowGroup(RowGroup rowGroup) {
    pendingRow = pending.getRowCount();
    ((ColumnReader) documents).openRowGroup(rowGroup);
  }

  @Override
  public ColumnVector readRows(int maxRowCount) {
    if (pendingRow == pending.getRowCount()) {
      pending = documents.readRows(maxRowCount);
      pendingRow = 0;
    }
    int rowCount = Math.min(maxRowCount, pending.getRowCount() - pendingRow);
    parts.clear();
    if (!tryAppendParts(rowCount)) {
      while (parts.getRowCount() < rowCount && parts.getUsedBytes() < Batch.TARGET_BYTE_COUNT) {
        if (!tryAppendParts(1)) {
          parts.appendValue(Value.fromText(ColumnPath.INVALID_JSON));
          pendingRow++;
        }
      }
    }
    return parts;
  }

  @Override
  public void skipRows(int rowCount) {
    int pendingCount = Math.min(rowCount, pending.getRowCount() - pendingRow);
    pendingRow += pendingCount;
    if (rowCount > pendingCount) {
      // Skipping may overwrite the vector that the other reader last returned.
      pending = new BytesVector();
      pendingRow = 0;
      documents.skipRows(rowCount - pendingCount);
    }
  }

  /** Consumes up to {@code maxRowCount} documents, or none if one of them is invalid. */
  private boolean tryAppendParts(int maxRowCount) {
    BytesVector texts =
        (BytesVector)
            (pending instanceof DictionaryVector encoded
                ? encoded.getDictionary().getValues()
                : pending);
    int rowCount = 0;
    long byteCount = 0;
    for (; rowCount < maxRowCount && byteCount < Batch.TARGET_BYTE_COUNT; rowCount++) {
      int row = pendingRow + rowCount;
      int entry = pending instanceof DictionaryVector encoded ? encoded.getCodes()[row] : row;
      starts[rowCount] = texts.isNull(entry) ? -1 : texts.getOffset(entry);
      ends[rowCount] = texts.getOffset(entry + 1);
      byteCount += ends[rowCount] - texts.getOffset(entry);
    }
    budget.reserveAtLeast(2 * (byteCount + parts.getUsedBytes()) + (keepsOnlyKeys ? byteCount : 0));
    try {
      for (JsonMemberFinder finder : finders) {
        finder.selectMembers(texts.getData(), starts, ends, rowCount);
      }
    } catch (QueryException invalidDocument) {
      if (isTyped) {
        throw invalidDocument;
      }
      return false;
    }
    for (int row = 0; row < rowCount; row++) {
      appendPart(texts.getData(), starts[row], ends[row] - starts[row]);
    }
    pendingRow += rowCount;
    return true;
  }

  private void appendPart(byte[] data, int start, int length) {
    boolean isDocument = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
    if (start < 0
        || (isTyped && (isDocument ? NestedType.isNullPart(data, start) : data[start] == 'n'))) {
      parts.appendNull();
    } else if (isTyped && !isDocument) {
      String text =
          data[start] == '"'
              ? JsonTree.parseStoredString(data, start, length)
              : new String(data, start, length, StandardCharsets.UTF_8);
      parts.appendValue(TextParser.parseValue(type, text, ZoneOffset.UTC));
    } else if (!keepsOnlyKeys || !tryAppendKeys(data, start, length)) {
      ((BytesVector) parts).appendBytes(data, start, length);
    }
  }

  /**
   * Returns false unless the text is a valid object. The query raises any error for its own rows.
   */
  private boolean tryAppendKeys(byte[] data, int start, int length) {
    // No value is shorter than the 0 that replaces it.
    keyBuffer = keyBuffer.length < length ? new byte[length] : keyBuffer;
    int end = 1;
    try {
      if (scanner.openDocument(data, start, start + length) != '{') {
        return false;
      }
      while (scanner.advanceItem()) {
        if (end > 1) {
          keyBuffer[end++] = ',';
        }
        int keyLength = scanner.getKeyEnd() - scanner.getKeyStart();
        System.arraycopy(data, scanner.getKeyStart(), keyBuffer, end, keyLength);
        end += keyLength;
        keyBuffer[end++] = ':';
        keyBuffer[end++] = '0';
      }
    } catch (QueryException invalidDocument) {
      return false;
    }
    keyBuffer[0] = '{';
    keyBuffer[end] = '}';
    ((BytesVector) parts).appendBytes(keyBuffer, 0, end + 1);
    return true;
  }
}
