package io.sluice.storage.source;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Finds the rows that Iceberg delete files remove from the data files of one manifest. A delete
 * file that applies to several of them is read once. Calls block. What it reads is reserved from
 * the node's pool until it is closed, and SQLSTATE 53200 reports delete files that do not fit.
 */
final class DeleteResolver implements MemoryBudget, AutoCloseable {
  /** A position in a compressed bitmap, with its share of the containers. */
  private static final int POSITION_BYTES = 4;

  /** A hash table entry with its list, or with an empty bitmap. */
  private static final int ENTRY_BYTES = 160;

  /** A boxed value, apart from the bytes of a string. */
  private static final int VALUE_BYTES = 40;

  /** A deletion vector has a length and a magic number before its bitmap, and a CRC after it. */
  private static final int VECTOR_HEADER_BYTES = 2 * Integer.BYTES;

  private final FileBinder binder;
  private final FooterCache footers;
  private final MemoryAccount memory;
  private final Map<StoredObject, Map<Value, Roaring64NavigableMap>> positionsByFile =
      new HashMap<>();
  private final Map<StoredObject, Set<List<Value>>> keysByFile = new HashMap<>();

  DeleteResolver(FileBinder binder, FooterCache footers) {
    this.binder = binder;
    this.footers = footers;
    this.memory = footers.getPool().createQueryMemory().createAccount();
  }

  @Override
  public void reserve(long bytes) {
    memory.reserve(bytes);
  }

  @Override
  public void release(long bytes) {
    memory.release(bytes);
  }

  @Override
  public void close() {
    memory.releaseAll();
  }

  /** Returns the deleted rows of {@code slice}, counted from its first row. */
  RoaringBitmap findDeletedRows(FileSlice slice, ParquetFooter footer) {
    ColumnBinding[] bindings = binder.bindColumns(slice.object(), footer, slice.overlay());
    Roaring64NavigableMap positions = new Roaring64NavigableMap();
    List<RowGroup> rowGroups =
        footer.rowGroups().subList(slice.firstRowGroup(), slice.endRowGroup());
    long firstPosition =
        footer.rowGroups().stream()
            .limit(slice.firstRowGroup())
            .mapToLong(RowGroup::rowCount)
            .sum();
    Map<List<Integer>, List<Set<List<Value>>>> keysByColumns = new HashMap<>();
    for (FileOverlay.DeleteFile file : slice.overlay().deletes()) {
      switch (file) {
        case FileOverlay.DeletionVector vector -> positions.or(readVector(vector));
        case FileOverlay.PositionDeletes(StoredObject object) ->
            positions.or(
                positionsByFile
                    .computeIfAbsent(object, this::readPositions)
                    .getOrDefault(
                        Value.fromText(slice.object().location()), new Roaring64NavigableMap()));
        case FileOverlay.EqualityDeletes(StoredObject object, List<Integer> columns) ->
            keysByColumns
                .computeIfAbsent(columns, _ -> new ArrayList<>())
                .add(keysByFile.computeIfAbsent(object, _ -> readKeys(object, columns)));
      }
    }
    keysByColumns.forEach((columns, keySets) -> {
      long[] position = {firstPosition};
      readRows(
          slice.object(),
          rowGroups,
          columns.stream().map(column -> bindings[column]).toList(),
          key -> {
            if (keySets.stream().anyMatch(keys -> keys.contains(key))) {
              reserve(POSITION_BYTES);
              positions.addLong(position[0]);
            }
            position[0]++;
          });
    });
    long rowCount = rowGroups.stream().mapToLong(RowGroup::rowCount).sum();
    RoaringBitmap deletedRows = new RoaringBitmap();
    positions.forEach(position -> {
      if (position >= firstPosition && position - firstPosition < rowCount) {
        deletedRows.add((int) (position - firstPosition));
      }
    });
    return deletedRows;
  }

  private Roaring64NavigableMap readVector(FileOverlay.DeletionVector vector) {
    // The blob, its bitmap, and the union with the other deletes.
    reserve(3L * vector.length());
    byte[] blob = new byte[vector.length()];
    try (ReadableObject input = footers.getStore().openObject(vector.object())) {
      input.readFully(vector.offset(), blob, 0, blob.length);
      CRC32 checksum = new CRC32();
      checksum.update(blob, Integer.BYTES, blob.length - 2 * Integer.BYTES);
      if ((int) checksum.getValue() != ByteBuffer.wrap(blob).getInt(blob.length - Integer.BYTES)) {
        throw new IOException("checksum mismatch at offset=" + vector.offset());
      }
      Roaring64NavigableMap positions = new Roaring64NavigableMap();
      positions.deserializePortable(
          new DataInputStream(new ByteArrayInputStream(blob, VECTOR_HEADER_BYTES, blob.length)));
      return positions;
    } catch (IOException | IndexOutOfBoundsException failure) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "deletion vector in file \"%s\" is corrupt: %s"
              .formatted(vector.object().location(), failure),
          failure);
    }
  }

  private Map<Value, Roaring64NavigableMap> readPositions(StoredObject object) {
    ParquetFooter footer = footers.getFooter(object);
    List<Column> columns =
        List.of(new Column("file_path", DataType.TEXT), new Column("pos", DataType.BIGINT));
    FileBinder byName =
        new FileBinder(TableLayout.createLayout(columns, -1), object.location(), List.of());
    Map<Value, Roaring64NavigableMap> positions = new HashMap<>();
    readRows(
        object,
        footer.rowGroups(),
        requireStored(object, List.of(byName.bindColumns(object, footer, FileOverlay.NONE))),
        row -> {
          boolean isNewFile = !positions.containsKey(row.getFirst());
          reserve(2 * POSITION_BYTES + (isNewFile ? estimateEntryBytes(row) : 0));
          positions
              .computeIfAbsent(row.getFirst(), _ -> new Roaring64NavigableMap())
              .addLong(row.getLast().toLong());
        });
    return positions;
  }

  private Set<List<Value>> readKeys(StoredObject object, List<Integer> columns) {
    ParquetFooter footer = footers.getFooter(object);
    ColumnBinding[] bindings = binder.bindColumns(object, footer, FileOverlay.NONE);
    Set<List<Value>> keys = new HashSet<>();
    readRows(
        object,
        footer.rowGroups(),
        requireStored(object, columns.stream().map(column -> bindings[column]).toList()),
        key -> {
          reserve(estimateEntryBytes(key));
          keys.add(key);
        });
    return keys;
  }

  private static long estimateEntryBytes(List<Value> row) {
    long byteCount = ENTRY_BYTES;
    for (Value value : row) {
      byteCount += VALUE_BYTES + (value instanceof Value.Bytes ? value.toBytes().length : 0);
    }
    return byteCount;
  }

  private static List<ColumnBinding> requireStored(
      StoredObject object, List<ColumnBinding> bindings) {
    if (bindings.stream().anyMatch(ColumnBinding.Constant.class::isInstance)) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "delete file \"%s\" lacks a required column".formatted(object.location()));
    }
    return bindings;
  }

  private void readRows(
      StoredObject object,
      List<RowGroup> rowGroups,
      List<ColumnBinding> bindings,
      Consumer<List<Value>> consumer) {
    try (ParquetFile file = new ParquetFile(object, footers.getStore().openObject(object));
        ScopedBudget readerBudget = new ScopedBudget(this)) {
      List<ColumnReader> readers =
          bindings.stream().map(binding -> binding.createReader(file, readerBudget)).toList();
      for (RowGroup rowGroup : rowGroups) {
        readers.forEach(reader -> reader.openRowGroup(rowGroup));
        for (int remaining = rowGroup.rowCount();
            remaining > 0;
            remaining -= ColumnCursor.MAX_ROW_COUNT) {
          Value[][] rows =
              new Value[Math.min(remaining, ColumnCursor.MAX_ROW_COUNT)][readers.size()];
          for (int column = 0; column < readers.size(); column++) {
            for (int row = 0; row < rows.length; ) {
              ColumnVector values = readers.get(column).readRows(rows.length - row);
              for (int index = 0; index < values.getRowCount(); index++) {
                rows[row++][column] = values.getValue(index);
              }
            }
          }
          Arrays.stream(rows).map(Arrays::asList).forEach(consumer);
        }
      }
    }
  }
}
