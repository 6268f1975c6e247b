package io.sluice.execution.aggregate.holistic;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.sort.SortOrder;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies of rows of any types. An element is the number of a chunk and of a row in it. */
public final class RowElements implements ElementStore {
  private static final int CHUNK_BYTES = 32 << 10;

  private static final int MIN_ROWS_PER_SHARED_ENTRY = 2;

  private final SortOrder order;
  private final StateArena arena;
  private final BatchBuilder builder;

  /** The last chunk is a view of {@link #builder}. */
  private final List<Batch> chunks = new ArrayList<>();

  /** For each chunk, the sort prefix of each row, which decides most comparisons. */
  private long[][] prefixes = {{}};

  private long totalRowCount;
  private long totalBytes;

  /** The latest small dictionary, whose entries are stored once for all rows. */
  private @Nullable Dictionary storedDictionary;

  private long firstEntryElement;

  public RowElements(SortOrder order, StateArena arena) {
    this.order = order;
    this.arena = arena;
    this.builder = new BatchBuilder(order.getTypes(), arena::createVector);
    chunks.add(builder.viewBatch());
  }

  @Override
  public List<DataType> getColumnTypes() {
    return order.getTypes();
  }

  @Override
  public void encodeRows(ColumnVector[] columns, int rowCount, long[] elements) {
    if (columns.length > 1
        || !(columns[0] instanceof DictionaryVector column)
        || column.getDictionary().getEntryCount() > rowCount / MIN_ROWS_PER_SHARED_ENTRY) {
      storeRows(columns, rowCount, elements);
      return;
    }
    if (column.getDictionary() != storedDictionary) {
      FastPath.SHARED_ELEMENTS.recordUse();
      Dictionary dictionary = column.getDictionary();
      storeRows(new ColumnVector[] {dictionary.getValues()}, dictionary.getEntryCount(), elements);
      storedDictionary = dictionary;
      firstEntryElement = elements[0];
    }
    PackedKernels.decodeIntegers(column.getCodes(), rowCount, firstEntryElement, 1, elements);
  }

  private void storeRows(ColumnVector[] columns, int rowCount, long[] elements) {
    if (builder.getUsedBytes() >= CHUNK_BYTES) {
      chunks.set(chunks.size() - 1, builder.takeBatch());
      chunks.add(builder.viewBatch());
      prefixes =
          chunks.size() > prefixes.length ? Arrays.copyOf(prefixes, 2 * prefixes.length) : prefixes;
      prefixes[chunks.size() - 1] = new long[0];
    }
    long firstElement = (long) (chunks.size() - 1) << 32 | builder.getRowCount();
    totalBytes += appendRows(new Batch(rowCount, columns), elements);
    totalRowCount += rowCount;
    for (int row = 0; row < rowCount; row++) {
      elements[row] = firstElement + row;
    }
  }

  @Override
  public int compareElements(long left, long right) {
    if (left == right) {
      return 0;
    }
    long leftPrefix = getPrefix(left);
    long rightPrefix = getPrefix(right);
    return leftPrefix != rightPrefix
        ? Long.compare(leftPrefix, rightPrefix)
        : order.compareRows(getChunk(left), (int) left, getChunk(right), (int) right);
  }

  @Override
  public long getPrefix(long element) {
    return prefixes[(int) (element >>> 32)][(int) element];
  }

  @Override
  public boolean matchesValue(long left, long right) {
    DataType type = order.getTypes().getFirst();
    FlatVector leftValues = (FlatVector) getChunk(left).getColumn(0);
    FlatVector rightValues = (FlatVector) getChunk(right).getColumn(0);
    return ValueOrder.compareRows(type, leftValues, (int) left, rightValues, (int) right) == 0;
  }

  @Override
  public void appendValue(long element, int column, FlatVector target) {
    ColumnVector source = getChunk(element).getColumn(column);
    int row = (int) element;
    if (source instanceof Int64Vector longs && !longs.isNull(row)) {
      ((Int64Vector) target).appendLong(longs.getLong(row));
    } else {
      target.appendRow(source, row);
    }
  }

  @Override
  public long getMeanRowBytes() {
    return totalBytes / Math.max(totalRowCount, 1);
  }

  @Override
  public long countStringBytes(long element) {
    Batch chunk = getChunk(element);
    long byteCount = 0;
    for (int column = 0; column < chunk.getColumnCount(); column++) {
      byteCount +=
          chunk.getColumn(column) instanceof BytesVector strings
              ? strings.getLength((int) element)
              : 0;
    }
    return byteCount;
  }

  @Override
  public SortOrder getSpillOrder() {
    return order;
  }

  @Override
  public void appendSpilledValue(long element, int column, FlatVector target) {
    appendValue(element, column, target);
  }

  @Override
  public void loadSpilledRows(Batch rows, long[] elements) {
    builder.clear();
    storedDictionary = null;
    appendRows(rows, elements);
    for (int row = 0; row < rows.getRowCount(); row++) {
      elements[row] = row;
    }
  }

  /**
   * Adds {@code rows} to the last chunk, and returns its growth. {@code buffer} has an element for
   * each of them.
   */
  private long appendRows(Batch rows, long[] buffer) {
    int chunk = chunks.size() - 1;
    int firstRow = builder.getRowCount();
    int endRow = firstRow + rows.getRowCount();
    if (endRow > prefixes[chunk].length) {
      int length = Math.max(endRow, 2 * prefixes[chunk].length);
      arena.reserveBytes((long) Long.BYTES * (length - prefixes[chunk].length));
      prefixes[chunk] = Arrays.copyOf(prefixes[chunk], length);
    }
    order.computePrefixes(rows, buffer);
    System.arraycopy(buffer, 0, prefixes[chunk], firstRow, rows.getRowCount());
    long retainedBytes = builder.getRetainedBytes();
    long reservedBytes = arena.getReservedBytes();
    builder.appendBatch(rows);
    long addedBytes = builder.getRetainedBytes() - retainedBytes;
    // The strings were reserved before they were copied.
    arena.reserveBytes(addedBytes - (arena.getReservedBytes() - reservedBytes));
    return addedBytes;
  }

  private Batch getChunk(long element) {
    return chunks.get((int) (element >>> 32));
  }
}
